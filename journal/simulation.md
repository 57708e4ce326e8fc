# Simulation: the real shards, from a seed

## Why

Stories test the faults that somebody thought of. Real processes under torture meet a few dozen
faults a minute, and a failure there seldom repeats. Elections without heartbeats, vetting and moves
are our own ideas, and their bugs need three or four things to coincide.

`internal/lab/sim` runs five nodes' production shards and liveness trackers in one goroutine. A run is
20 s of faults under about 185 requests a second, with splits and moves going on, and takes about half
a second of CPU. Its history goes to the same checker as the torture's. Then, with the faults ended, it looks inside:
every group is whole within 30 s, replicas hold the same bytes, no removed replica lingers, each
request got exactly one reply, idle groups fall silent, and [no token was minted twice](minting.md).

    go test ./internal/lab/sim                                       # 200 seeds
    go test ./internal/lab/sim -run Seeds -seeds 10000 -timeout 3h -v
    go test ./internal/lab/sim -run Seeds -first 4711 -seeds 1 -events

Go's `synctest` with real Pebble would cover more code, but it doesn't replay exactly, and every bug
below was understood by replaying it. So sockets, goroutines, Pebble, the router and control are
**not** simulated. Nor are request IDs expiring, large items, or changes to a table.

## What made it find things

- Each seed draws only two to seven of the 18 kinds of fault, so that those meet often. One seed in
  eight of those with overlapping faults has only old and empty disks.
- Faults overlap without limit, except that only one disk at a time may have lost data.
- Logs are cut after as few as two entries, so snapshots are common.
- A quarter of the seeds have one fault at a time, and then no key may go unwritten for 1.5 s.
  The other checks pass a cluster that is merely useless until the faults end.

## Bugs found

Each now has a story in `internal/node/shard` that fails without the fix, except where noted. That matters,
since any fix changes what a seed does next, so a seed that passes again proves little.

| seen in | what went wrong | fix |
|---|---|---|
| 1 of 10,000 seeds; 2 of 800 with only disk faults | **Acknowledged writes were lost.** An old disk named voters that had all since been replaced, or had forgotten the group. It passed vetting on no evidence, and voted for a lagging member that it had never heard of. | A stranger must testify before it is heeded, and a lost voter's successor is asked too. See [old-disks.md](old-disks.md), which also says what control adds, and what is still not covered. |
| 1 of 4,000 | A group stayed dead. Its deposed leader knew only members that were gone, so it heard of no later term, and as leader it ignored the one candidate. | A leader steps down on a poll from a later term. |
| 2 of 4,000 | A node never became ready. A new replica had saved a term but no descriptor, restarted, and knew nobody to ask. | It learns its descriptor before it writes. |
| 1 of 10,000 | The same, by another way: the message that started the replica was dropped because its sender had restarted. | Such a message starts nothing. |
| 1 of 1,000 | A follower cut off from the *new* leader slept on under the old one, and missed its own removal. It kept its range, which blocked a later move to that node for good. | A leader that steps down says so. |
| 1 of 2,000 | A partition took no writes. Its leader was moving to a node that was stopping, and began the handover again each time that it timed out. | A refusal ends it at once, and that node isn't asked for 2 s. |
| 1 of 10,000 | A million messages in a third of a second. A heartbeat made each of two restarted followers ask for testimony, each asking set off heartbeats to all, and the leader couldn't answer yet. | An inquiry that is already waiting is ignored. |
| 1 of 200, while a planted bug had changed their course | A group stayed dead. Its founder was deposed before its first turn, Raft reported no change, and it went on believing that it led. | The leader is read afresh when the term changes. |
| 38 of 10,000 | After a failover, writes came back too late. In the seeds that we read, empty buckets made a steady key at 10 a second look hot on a table with room to spare. | Fixed and tested in `internal/fairness/budget`: a new leader's levels start full. |
| 1 of 10,000 | A failover took 1.6 s. A node woke from a pause, read its pings, and only then ran its late timer, which added the pause to deadlines that had just been renewed. | The time given back never puts a deadline further off than a fresh echo would. Tested in `internal/node/peers`. |
| 1 of 9,000 | A failover took 1.5 s. The follower with the better log polled three times before the other had given the leader up, and backed off. The other then polled in vain. | A poll from a worse log makes a replica that knows no leader ask again at once. |
| 21 of 9,000, with a probe | A deposed leader made up a lapse in its lease, for time that its successor had minted. | See [liveness.md](liveness.md#old-answers-revived-a-lease). |
| 15 of 2,000, once it was checked | Two nodes minted one slice at once, in three ways. | See [minting.md](minting.md). |
| 1 of 1,000 | A group stayed dead. One voter's disk was lost, and only the replica that was leaving knew that a move had left its joint configuration. It had the longest log, so it refused its vote to the two who thought that they needed it, and as a learner it couldn't campaign. One crash of the leader at that moment is enough, until that leader returns. | An inquiry says what its sender has applied. A replica in a joint configuration, with no leader, commits as much of that as it holds. |
| reading a trace | A follower with a full disk was offered a snapshot for every strong read. | At most five a second. No story. |

Two failures were the test's. A run that was cut short didn't record its open attempts, so their writes
seemed to come from nowhere; it does now, and that run fails all the same. And the test once began a fault 73 ms after the last had ended, between two probes, and
timed two failovers as one. It now waits for a probe to get through first. The limit is unchanged,
and somebody other than its author checked the change.

## Does it catch bugs?

`e2e/planted/run.sh simulation` plants five, one at a time. A seed counts only if it names the promise that the bug should break.
Of the 200 default seeds, at `97a5a0c`:

| planted bug | caught as | by so many seeds | the first five |
|---|---|--:|---|
| an acknowledgement before the sync | a lost write | 24 | 27, 39, 54, 66, 70 |
| a read without confirmation | a history that isn't linearizable | 24 | 1, 6, 7, 9, 10 |
| request IDs left behind by a split | a write applied twice | 102 | 2, 4, 5, 7, 8 |
| a rolled-back disk that votes | a lost write | 23 | 8, 39, 45, 54, 62 |
| a token minted twice | over 110% of the budget | 154 | 1, 2, 3, 4, 5 |

At `55b1910` the counts were 24, 20, 108, 27 and 156. The last is a lender that keeps what it lends. We once tried a subtler one too, a leader that mints with no lease at all. No seed
went over 110%, and 84 failed [the ledger's check](minting.md#the-check-came-first).

At first only 2 seeds caught the early acknowledgement: a power cut rarely falls between a write and
a quick sync. So there is now a fault that slows every disk and then cuts the power. The rolled-back disk
has a scripted fault of its own for the same reason. That bug also sent groups into a livelock, which ran
for ten minutes before we bounded the work that a run may do.

## The long run

We ran seeds 1 to 10,000 to the end four times, with fixes between. It takes six to nine minutes on 10 to 16 cores.

| run | seeds that failed |
|---|---|
| first | 39: the lost write, and 38 slow failovers |
| second | 1: the replica started by a dropped message |
| third | 1: the storm of heartbeats |
| fourth, at `d4a1ca9` | none |

The last held 206,000 faults, 491,000 elections, 59,000 splits, 47,000 moves, 202,000 snapshots and 76 million
attempts. The most that any table used of its budget in 10 s was 105.0%.

After later changes to heat, the pool and the pings, we ran it again:

| commit | seeds | failed |
|---|---|---|
| `9d8137e` | 1 to 10,000 | 1: the pause that was given back twice |
| `87fa36b` | the same, most of them on the same course | none |
| `849adf8` | 30,001 to 39,000 | 2: the laggard's poll, and a key that a new leader doubted and so shut out |
| `7c2b5f5` | 1 to 10,000 | **2**: seeds 2908 and 3735 |
| `f6d0e98` | the same | the same two |
| `1091ebf` | the same | **2**: 2908 at another moment, and 4592. Nothing was aimed at 3735, so its pass proves nothing |
| `8bb383c` | 200,001 to 210,000 | none |
| `21acc4b` | 300,001 to 320,000 | 1: [a token minted twice](minting.md), by a check that was new |
| `28ead10` | 1 to 10,000, and 500,001 to 520,000, which were new | none |

Those up to `1091ebf` broke only the limit of 1.5 s on a failover. The last three of them used at most 106.0% of a budget.

The two of `7c2b5f5` share a cause, and 4592 has it too. The partition lost its leader within three seconds of the table's making, before the probe's key, at 10 writes
a second, had a habit. From then on, retries and further failovers kept the partition near its ceiling, and nothing is learned at a limit. So the key was
called hot, routers told each successor so, and in a later backlog it was refused, and went unwritten for over 1.5 s. Heat did what it was built to do, but a
steady key paid for it. We thought that a cure must let a key earn a habit at a limit. [It needn't](starvation.md), and the test is as it was.

At `1091ebf`, 3735 takes another course, and 4592 fails in its place. There too the probe's key had no habit, and was refused as hot.

One clean run doesn't show that no bugs are left. Every change to the code sends the seeds down new paths, and each of
the three earlier runs met a bug that those before it had missed. Expect more at one seed in 10,000, or rarer.
