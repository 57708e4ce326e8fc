# The changes for scale and speed, checked from outside

A tester who wrote none of them read each change, and then tried to break it on real processes, with clients that record what was acknowledged.
The machine was overloaded by other work throughout, with a load of 50 to 250 on 32 cores. So this judges answers, and not speed.

**No write was lost, no answer was wrong, and no process crashed or hung.** One bug of service was found, [H680](bugs/h680-a-refused-deletion-holds-up-a-backup.md), and one in the torture.

## What was tried

The first three scripts are in `e2e/scripts`, and run when exploring. The first two have a `--plant`, which their checks caught. The others are in [`experiments/scale-checked`](../experiments/scale-checked).

| change | how | how much |
|---|---|---|
| Hot writes in doubt, and reservations | `retries/refused_write_in_doubt_is_stored.py`: leaders killed, paused and cut off, and routers paused, under SDKs' IDs, own IDs and none | 186 faults and 163,000 calls, of which 3,500 were refused after over 0.3 s. 56 of the faults came while rolling to and from 0.4, and 81 under the race detector |
| Gathered writes, and expiry's calendar | `disks/latest_writes_are_missed.py`: each write is followed by a query, in either order or on a local index, through splits, merges, crashes, empty disks, backups and restores, with a scan and a comparison at the end | 69 rounds and 63,000 queries. 42 rounds rolled to and from 0.4, and 12 had the race detector. Nine only split, merged or turned expiry off and on, and ended in a restore of a set |
| The parallel import | `imports/killed_import_loses_items.py`: empty files, files of two gzip members, blank lines, large items and repeated keys | 14 interruptions, each with a node's crash, in four imports |
| Gathered writes | `power.py`: all three disks lose what wasn't synced | 25 cuts, and 17,497 writes |
| Reservations | `reservations.py`: the partners' table stalls while the pool's splits and merges | 24 stalls. At most 91% of the budget was served in any 10 s |
| The snapshot of maps | `maps.py` | 130 starts of routers, 26 faults of control, 1,596 tables made again, and 380 keys revoked. For 50 of the starts there were 5,000 partitions, which is more than one part holds |
| Proven keepers, and deposits as differences | `catalogs.py`, with 60 access keys, and two or three nodes of nine down | 16 returns to a catalog that was old, empty or its own. A name was called free only when nothing had been missed |
| The cap on logs | `zones.py`, on six nodes | 7 losses of a zone, and 51,000 writes. In the three on small disks, the zone came back by snapshots |
| All of them | `heatsink-lab torture`, at ceilings of 100 and 120 | three whole runs, and one of four faults: 1.1 million operations. No budget was over 103% |

## Why a hot write's lost try can't apply

A router passes a refusal on only once a leader has committed a denial. The lost try is then in one of three places.

- **In a log.** That leader has applied all that its predecessors committed, and looks among its own entries. So it finds the write, or its denial's entry has overwritten it.
- **At that leader.** The inquiry finds it among the unanswered writes.
- **On its way.** It carries the last stamp that its router had heard from that node, which is older than the denial, and than any later leadership. So it is sent back to be confirmed, and its router has dropped it.

## What the torture showed

- **A fault in the test.** `power-cut-and-one-stays-down` came seconds after a node had caught up from an old disk. Control had yet to tell that node so, and it rightly took no operator's word. The fault now waits for `/replicatedz` first. It has since passed straight after `forgetful-majority`.
- **Bystanders were refused as `busy`**, 23 times in the first whole run and once in the second, while the machine's load was 100 to 250. The third had a load of about 50, and broke nothing. We put them down to the load, and did not prove it.

## A false alarm

In one run a node and a router vanished without a word. Both were paused at the moment when the shell that had started the script ended. A stopped `sleep` in the same position died of `SIGHUP`, and 60 more such pauses harmed nothing. The rig now reports a dead process's status.

## What wasn't tried

- Directories as patches, which need 50 nodes. They were only read.
- Keepers whose disks go back with the catalog, on real processes.
- Disks that fill during a repair, and repairs' deadlines.
- Wrong clocks under the calendar.
- A real store with Object Lock. The bucket was the rig's own.
