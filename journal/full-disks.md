# The end of the disk

A store must write in order to delete. So a node that loses its last byte can't make room, whatever its operator deletes.
[bad-disks.md](bad-disks.md#deleting-from-a-full-disk) made deletes work on a full disk. This is about keeping them possible.

The disks here are `tmpfs` of 96 MiB, with memtables of 2 MiB. Nothing here was run on a large disk, or on another file system.

## Where 48 MiB went

`TestDeletingMakesRoomOnFullDisks` failed once (seed 3937818564). A node seemed to go through its whole reserve of 48 MiB in half a second, and never came back.
We suspected the timer, which looked at the disk twice a second, and thought that a ballast file would be the cure. Both were a small part of it.

Listing the folders every 50 ms showed the data growing by about 20 MiB a second, and the free room swinging by up to 35 MiB between two samples. Keys are hashed,
so each flush overlaps every file, and a compaction of a small store rewrites all of it. It holds the old files and the new until it ends.

We logged which write met the full disk. In 36 fillings it happened once, and it was a compaction: 52 MiB of live tables, 15 of logs, and 23 of its own output.
With a reserve of 24 MiB and 32 clients it happened on all three nodes, with 28 to 31 MiB of output each.
**Our rule that a write waits for room had it wait for room that only it could give back.** The rule was made for the log, and applied to every file.

## What a node does now

| with less free than | |
|---|---|
| the reserve | it takes no writes but deletes |
| half of it, 512 MiB at most | it takes no deletes but of whole tables and replicas |
| an eighth of that | compactions are abandoned, which frees their output |
| nothing | the log and flushes wait, and after 2 s get the ballast |

Pebble retries a failed compaction at once, so we pause its scheduler for a second. What was deleted meanwhile is flushed first: a compaction doesn't copy what it
can see to be dead, so each try needs less. Sleeping inside the compaction would have been less code, but it would keep its inputs from the compactions that only delete files (reasoned).

The disk is looked at by bytes written: after half the distance to the reserve, and every 256 KiB from there on. That sees every compaction's peak, so the test's disks
now take about 150 items where they took about 185. It also made nodes go from full to not full and back five times a second, so a disk counts as full for 2 s longer than it is.

## A burst

With that fixed we looked for other ways to the last byte. 200 clients that each send 390 KiB at one moment wedged the cluster in 4 runs of 4. No look at the disk can help:
every write is admitted before the first has taken any room. Three rules were needed.

1. **What a node's leaders have under way is at most a sixteenth of its free room.** It holds three replicas for each that it leads, and stores each write up to three
   times for a while. The rest waits where it can still be refused, in the queue that [overload](overload.md) gave large writes. With 128 MiB free for each shard this changes nothing.
2. **An append says how full its leader believes the follower to be.** One that is fuller drops the entries, and its answer tells the leader. Dropping whenever the disk is full
   would be simpler, but deletes, and a new leader's first entry, must get through. The news also passes the shard's inbox, which can hold 64 MiB.
3. **A follower past half its reserve gets no backlog.** With the first two rules, one small disk among two large ones still wedged in 4 runs of 4. It had stopped in time.
   Then a second disk filled, the leader needed a full follower for its majority, and sent both all that they lacked. That threshold had been a quarter of the reserve, which
   left too little for the memtables that were yet to be flushed. We changed both at once, and don't know whether either would have done.

## Ballast

If somebody else takes the room, only room set aside can help. We had [turned that down](storage.md#faults) for its cost. But the file counts as free, so it is part of the reserve,
and it is made only once fewer than eight reserves are free.

At first it was given up at the first write that failed, and whenever a compaction was abandoned after any delete. `TestDeletingATableMakesRoomAfterOthersTookTheLastByte` then failed 3 times in 30
on a machine that was far short of cores. By the logs, the ballast went while the test was still filling the disk, and the test took that room too. Now a write waits 2 s first, and
a compaction gets it only while a table or a replica is being freed. That passed 24 times in 24.

Nothing helps against a program that takes every byte that comes free. The node waits, as it did before.
We didn't build a last resort that discards the store, since a full disk can strike all three replicas at once.

## Runs

At commit 2677a87, six runs at a time on ten cores that had about four runnable threads each, these passed 42 times in 42: `TestDeletingMakesRoomOnFullDisks`, `TestNodesOutliveDisksWithNoRoomAtAll`,
`TestFullDisksRefuseWritesUntilThereIsRoom`, and the tests in `e2e/wedge_test.go` but for the burst. The first of them had failed so seldom that this proves little. The new ones prove more.

The two tests of a flood and of the last byte, and the two of `store/disk` beside them, all fail on the code before, each in its one run.

The burst's test broke the promise of an answer within 5 s in 3 of 15 runs, with about seven runnable threads to a core. No node had run out of room. In the run that we traced, the router that took the burst
had lost touch with all three nodes before any disk was full. Its clients now make their requests once, and not for each attempt. It has since passed 14 times in 14, on a less busy machine.
The flood's test broke the same promise in its one run under the race detector on two shared cores.

Both were then moved to the long tests, which hid that and mended nothing, so they are back in the plain suite. On two cores of their own each passed 3 runs of 3, and the flood
also passed under the race detector. The burst isn't run under that. A router that gets next to no CPU still can't answer in time, and [the promises](../docs/promises.md#where-the-promises-stop) say so.

## Left open

- A reserve that is smaller than one compaction no longer wedges the node, but that compaction fails every second, and `DeleteItem` frees nothing until enough is deleted for it to fit.
- Rule 3 has a price: if the leader dies while one follower is past half its reserve and behind, the partition serves nothing until one of them is back or has room ([review.md](review.md)).
  It now gets [as much of its backlog as fits](bugs/h8-full-disk-and-a-crash.md).
- Only 256 batches of deleted items can wait to be compacted. The room of the rest is freed only along with a neighbour's, or by later writes.
- A follower that fell behind while its disk was full gets deletes only while its majority needs a full disk. Otherwise it needs `DeleteTable`, more room, or a move.
