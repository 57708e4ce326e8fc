# F831: slow snapshots took a node's whole cache

**How it showed.** While [a lost zone was rebuilt](../cheaper-repairs.md#on-real-processes), the survivors' CPU crept up with the repair at its floor, and requests' p99 reached seconds, nearly all of it in the stage "execute".

**A wrong guess.** We took [F830](f830-flushes-pile-up-behind-one-compaction.md) for the whole cause. With that fixed, a rebuild under 26 s of traffic still had a p99 of 640 ms.
A count of each node's calls to read showed 5,000 a second before the rebuild and 45,000 during it, while the bytes from the disk only doubled. So the same few blocks were being read again and again, from the kernel's cache.

**Cause.** A sender read its snapshot with one iterator for each 4 MiB, and rested for the pace with that iterator open. An iterator pins the memtables that it began with, and Pebble charges those to the block cache even after they have been flushed.
At the floor each of eight senders took 8 s over its 4 MiB, and each pinned different memtables. A memtable is an eighth of the cache. In a small copy, the memtables grew from 5 MiB to 17, and the cache of blocks shrank from 15 MiB to 2.

Every request then read its filters and indexes afresh. The repair took that for harm and gave way, which kept its iterators open for longer still.
It takes memtables that fill within seconds, so a small cache or heavy writes. At production's rate, those of 256 MiB last over half a minute (calculated).

**Fix.** A view copies 512 KiB, closes its iterator, and only then hands the pairs on (`view.Each`). Backups read in the same way, and so get the fix too.

Closing the iterator after a time was rejected without a trial: a receiver that stalls can hold its sender inside one visit for 10 s.

With both fixes, writes' p99 during the rebuild [fell from 630 and 1,168 ms to 21 and 44](f832-a-lost-zone-is-rebuilt-slowly.md#the-runs).

**Cost.** One more copy of each byte, about 1 MiB for each view that is being read, and eight times as many seeks.

**Test.** `TestViewsThatRestKeepNoFlushedMemTableInTheCache`, which fails without the fix.
