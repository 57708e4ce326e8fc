# Proof of the latest disk: a mark outside it

## The problem

[Every restart was suspected](old-disks.md), so a restarted replica waited for all the other voters. With one node dead, one ordinary
restart stopped 13 of 48 partitions until an operator acted, and a rolling restart with a zone dark stopped all 48 (both at d4b09e7). Among 600 nodes
one is always dead. [Control](control-recovery.md) stayed down with two of three up in three ways. And `--trust-disk` needed eight restarts after missed
splits, because it covered only the replicas that were on the disk, and each start made one more.

## Why no test saw it

Both the simulation and the torture ended every fault before they asked for service, so a wait for the dead always ended by itself. The torture's one lasting
death began only on a whole cluster, with a comment that explained why. The simulation's check on service ran only with one fault at a time.
Two tests even asserted the wait. We had written the price down as a limit, and so had no check that could object to it.

Now some members stay down until the rest have served: `sim/absence.go` allows 5 s, and `torture/absence.go` does the same on real processes, with a dark zone and with control.
Every other fault of the torture reboots its victim half of the time, so both paths stay in use.

## Options

Only the second was built. The others fail on a case, not on a figure.

1. **A seal left with the others at a clean stop.** It survives a reboot, which the mark doesn't. But `kill -9` leaves none. The seal must also be
   broken at the next start, at every holder, or it would vouch for a copy taken during that stop; and one of the holders is the dead node.
2. **A mark of the last sync, outside `--dir`, in memory.** Each sync writes a stamp, and the mark repeats it before anything is acknowledged.
   A copy that has the mark's stamp has every promise. It needs no peer and no clean stop.
3. **A mark of the run only**, written once at the start. It costs nothing, and passes a copy taken during that run. It is now the planted bug
   `old-copy-passes-for-the-latest`.
4. **The files' identity** (inode and times). An overwrite in place keeps the inode, and a rollback of the file system keeps the times too.

The stamp and the mark add about 5 µs to a sync: 8.1 to 9.1 µs without and 12.7 to 14.3 µs with, on a disk in memory. On a real disk it was lost in 0.8 to 1.1 ms.
(Three runs each. All figures here are from a shared and very busy machine.)

## What the mark alone doesn't prove

It shows that nothing was lost *since the last run began*. That run may have begun on an old copy: start on one, be killed while waiting, start again, and the proof is good.
So runs that are linked by proofs form an *incarnation*, and a replica skips recovery only if it was conceived, or finished a recovery, within this one.
The runs of an incarnation take consecutive boot IDs, so that test is a subtraction, and nothing on the wire had to change. An operator's word is
a flag on the incarnation. It therefore covers replicas that don't exist yet, which is what ends the eight restarts.

The mark is named by the address and not by the folder, so a run on any other disk outdates it. It holds the kernel's boot ID, so one on a real disk is harmless.

## Control

etcd has no hook between a sync and the message that depends on it. A mark taken every few milliseconds would pass a copy from just that window. But etcd writes its log before it
promises anything, and it sends Raft's messages as the *responses* to streams that its peers open. So we serve its peer port ourselves, and read the log's new records before each write to a
stream, and before each commit of ours returns. Messages that it would post instead can't be seen leaving, so their receiver turns them away.
A member that then doesn't know its leader could never hear from it, so it rejoins empty. That needs five processes, and is only reasoned.

**We gave one thing up.** The leader used to drop a dead member, so that the two left could lose their disks in turn. That is also why control stayed down: a member that
was dropped while it restarted no longer counted when the next one died. We looked for a way to keep both, and believe that there is none. If C may return and write with B while A is cut off,
then A can't know, when B comes back empty and C is silent, that they didn't. Promise 8 requires the first, so the second now waits for one command, as a replica does.
The test of the old behaviour was replaced by one that wants the wait, the command, and every table. Dropping members, and founding by a sole survivor, are deleted.

## Results

| on real processes, with the third member dead | serves after |
|---|---|
| 48 partitions on three nodes, control down; one or both of the others restarted, by SIGTERM or `kill -9` | 0.28 to 0.74 s, six restarts |
| the torture's load on six nodes; nodes, control processes and routers restarted, until control and every partition have been probed | 0.4 to 2.8 s, 30 restarts |
| the same after a power cut, from the one command | 3.0 and 3.6 s |

At 2a277fd the simulation's default seeds caught the planted bug `rolled-back-disk-votes` in 31 runs, and `old-copy-passes-for-the-latest` in 12.
The torture caught both with `--faults forgetful-majority --duration 40s`, with 205 and 534 violations. One round of all the faults, on an overloaded machine, did not report the first; we didn't find out why.

At fe8515e, 600 runs with machines that stay down (seeds 6,000,010,001 on) probed 15,842 partitions after 3,792 restarts with proof and 2,581 without, and all served within 5 s.
With the proof switched off, 17 runs of 20 failed. These are not fresh seeds: the check itself was mended on them, three times. It didn't know of a move that only the dead had seen, it could loop
for ever, and its probe retried one key. In a table far over its budget that key was then refused as hot for 5 s, in four runs, by a healthy leader. Each try now reads another key.

## What the wider tests found

- **A router that had just started rejected a valid key**, 18 times in one run of the new power cut. The keys had arrived at the moment that its wait for them ran out, and it looked at the
  old list but the new state. The client would not have retried. Fixed.
- **A replica could wait with nothing to say.** If the voter with the best log answers and then dies, the floor can't be reached. It now says so, and gives the command.
- **A partition can depend on its neighbour's majority.** A node that missed a split still holds the whole range, and can't take the new piece's snapshot until the old partition has a
  leader. If that one has two members dead, the piece stays down with two of three up. Not fixed: the stale replica would have to give up its data and keep its vote, which touches merges too.
  The check excuses just this case.
- **A narrow slice starves while the pool's partition has no majority.** Not fixed, and excused likewise.

## Not covered

All only reasoned.

- **A reboot beside a dead peer** still waits. A planned one [no longer does](seals.md).
- **A mark left behind.** If a member runs on another machine under the same address, the first machine's mark still vouches for the disk as it was when it left. It takes a copy from that
  very moment, brought back before that machine reboots. A machine restored with its memory is the same case. A peer that saw the later run [now voids the mark](bugs/d17-false-witnesses.md).
- **A piece that a node gets only by snapshot** names the node's last run that the splitting leader knew. If that leader never saw the node run, it names an older one, which may be
  from before a reboot. The replica then recovers though it needn't, and waits if a peer is down.

## Ports

`dev --port 0` checked that ports were free, and its members bound them later. With an ephemeral range of 16384 to 32767 and 5,000 open connections, it started 0 times in 6.
It now prefers ports outside that range, and holds each with a socket that is bound but doesn't listen, which Linux keeps from outgoing connections: 6 in 6, also with a range that covers all our ports.
Handing the members open sockets would have broken restarting one by its command line.
