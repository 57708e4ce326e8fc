# The shard's thread: an item cache, and one search for a request ID

## The problem

In `heatsink bench peak` one table runs on one thread of each node, and that thread was the limit.
A profile of a node (on a busy machine, so only the shares mean anything) put 58% of its CPU on that
thread, and over half of that in point reads of Pebble:

| | share of the node's CPU |
|---|---|
| a write reading its old item, on all three replicas | 17% |
| a write searching for its request ID, on all three replicas, and finding nothing | 14% |
| reads | 5% |

Most of that was the memtable's skip list. Its nodes miss the CPU's caches, and a hot key has
thousands of versions there.

## What was done

**A copy of recent items** (`internal/node/store/cached`). A table's keys have one owner, so a map in front
of the engine needs no lock and can't go stale. Writes go through it. It is two generations of a plain
map, 8 MiB a shard by default.

**The leader searches, and tells the followers.** An established leader has applied every entry but
its own. If an ID is neither on record nor among those, it is nowhere earlier in the log, on any
replica, for good: the log before an entry never changes. The entry says so, and nobody looks again.
A replay is now answered by the leader without an entry.

The risk is that at-most-once now also rests on the leader's count of unapplied IDs. The case that would
break a careless version is a leader that gives a write up as unknown while it is still in its log,
then gets the retry. `TestCopiesOfAWriteInFlightTogetherApplyOnce` tells that story, and fails if the
count is ignored.

## Measured

`heatsink bench peak --runs 1 --parts peak,rate --duration 6s`, both changes together against their parent,
alternately, three times each, on a quiet 32-core AMD EPYC virtual machine.

| | before | after |
|---|---|---|
| served a second at the peak | 65,078, 65,111, 62,142 | 78,719, 76,351, 76,701 |
| nodes' CPU for each, µs | 102, 99, 105 | 88, 89, 89 |
| at 5,000 a second: p99, ms | 4.15, 5.69, 6.28 | 5.36, 4.73, 5.00 |
| at 5,000 a second: nodes' CPU for each, µs | 713, 725, 755 | 727, 732, 738 |

The peak rose 18%. At a low rate nothing changed, since the cost there is in waking threads
([wakeups](wakeups.md)). Both versions refused a third of the requests at the peak, as hot or busy,
which was a separate fault; only served requests are counted. The two changes were not timed apart.
