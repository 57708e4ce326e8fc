# Rebuilding a large partition under writes

## The problem

Four partitions of 1 GB, each taking 400 KB a second, and one wiped node: after 500 s and 16 snapshots none was healthy.

A leader kept 512 MB of log while it sent a snapshot, and 32 MB otherwise. So the moment that a snapshot had been sent, it cut off
what had been written meanwhile, and the follower needed another, which took as long. Any partition for which *size × write rate ÷ snapshot rate*
passes 32 MB was caught, and so was the move that it was in. Since a group makes one move at a time, that blocked its repair too.

## Options

Only the last was built. The others were reasoned.

| option | verdict |
|---|---|
| Keep the 512 MB until the follower has caught up | Moves the cliff, to 16 times the size or rate |
| Never cut for a live follower | One that is slower than the writes fills its leader's disk |
| Slow all writers to the follower's pace | Always ends, but one sick disk then throttles bystanders |
| Send what changed since the snapshot, as a second snapshot | A second protocol, and the log already is that difference |
| **Keep the log for as long as the follower gains, and slow only hot keys** | Built ([`rebuild.go`](../internal/node/replica/rebuild.go)) |

A snapshot ends, so the log is kept all through it, unless the disk is full. Hot keys are refused once that log passes 512 MB, or the partition's size if that is more.
Afterwards it is kept unless the follower falls further behind than any follower may. Hot keys may write one entry for every two that it replays,
which no follower notices unless it is less than twice as fast as the writes. If ordinary keys alone outrun it, it could never have kept up as a voter either. Its move is given up after a minute.

That also deleted the second limit. The first now grows with the partition, to a quarter of its size, so a 16 s restart at 600 MB and 2.5 MB a second needs no snapshot at all.

On real processes with the default snapshot rate, one run each, on a machine with a load average of 200. The items compress well, and the disks were in memory.

| | before | after |
|---|---|---|
| 600 MB at 2.5 MB a second, and a follower down for 16 s | unhealthy after 6 minutes and 14 snapshots | healthy in 32 s, with no snapshot |
| Four partitions of 950 MB at 400 KB a second each, and a node wiped | unhealthy after 6 minutes and 9 snapshots | healthy in 148 s, with four snapshots. The rate allows 119 s |

No write was refused in either.

## What else only a slow snapshot shows

- **Control moved leaders in the middle of rebuilds**, and the next leader starts again. A leader now declines, unless it is stopping or its disk is failing.
- **A move that is merely long blocks a repair** as well as one that is stuck. A move from a healthy node now gives way once another voter has been down for 10 s.
- **A learner that was alive but silent** was waited for without end.
- **Raft goes on from where it asked for the snapshot**, not from where the snapshot was taken. After a long wait in the queue that entry is gone, and a heartbeat's answer
  that overtakes the follower's sync would have set off a second snapshot. Found by reading.
- **A follower that replays can log far faster than it applies**, and held all of that in memory. Found by reading; now 32 MB at most.

The simulation found three more, once its snapshots took seconds:

| seed | what | fix |
|---|---|---|
| 7000000187 | Both followers were 100 ms late for a new partition, so its leader queued snapshots for them. They had the data a moment later, but Raft sends nothing to a follower that awaits a snapshot. Behind two long snapshots, a fresh piece of a split would have taken no write for minutes | A leader probes whenever it doubts a follower, and drops a snapshot that isn't needed |
| 7000000003, with the fix half undone | A follower that needed a snapshot counted as healthy, since it lacked under 256 entries | It must be within the log |
| 7000000365 | Only leaders kept the log for a follower that was behind. When the leader died, the next one had to send its only partner a snapshot, and had no majority until that ended. After any restart of a follower, one more failure would have stopped a large partition for minutes | Followers cut their logs no further than their leader has |

## Why no test saw it

The simulation cuts logs hundreds of times sooner than production, just to get snapshots. But they took half a second at most, its whole backlog fitted in one message,
and it stopped the load before it judged recovery. The torture's partitions hold a few hundred kilobytes. Neither had ever run for as long as a request ID lives, which hid [a second bug](request-ids.md#time).

| now | what it does | without the fix |
|---|---|---|
| `TestSeedsWithLargePartitions` | Snapshots take 1 to 4 s, and the load stays on until every replica is back | most of 20 seeds fail |
| `TestSeedsWithALongOutage` | Every node is cut off for 11 to 12 minutes, and writes in doubt are then retried | 16 of 20 fail |
| `TestALargePartitionIsRebuiltUnderWrites` | Real processes: 8 MB at 1 MB a second under 8 MB a second of writes. At full size, 600 MB at the default rate | not rebuilt in 90 s. With the fix the whole test took 26 s, and 66 s at full size (under 6 MB a second) |
| `torture --faults outage-longer-than-an-id` | Real processes: two of three nodes are paused for 11.5 minutes, while 48 clients retry | 18 counters ended at 2. With the fix, none |

The times are of one run each, on a shared machine.

Our first two attempts at these passed without the fix. The simulation's writes are so sparse that a follower soon catches up between two of them, by luck, so it now checks that no snapshot follows straight on another.
And the real test's writer slept between writes, which on a busy machine probably kept it under the 32 MB. It now keeps to a schedule.
