# H1320: slow batches shut out their table's single items

**Found by** an independent check of the fix of [D1007](d1007-large-answers-are-cut-short.md), which caused it. Beside 128 clients that read batches at 1 MB a second, a third of the `GetItem`s of a 390 KB item got a 503, and up to half of its `PutItem`s with `ALL_OLD` were unknown.

**Cause.** The last eighth of the [room](../room-for-answers.md) was kept for claims of up to 1 MiB. A batch halves its claim until it fits, so batches took that too.

**Fix.** A batch, however small, leaves half of that eighth. That keeps 16 MiB for one key's other calls on one table. Keeping all of it was considered: a late batch would then be refused as soon as the large ones had their share, where now it returns an item or two.

**Cost.** Batches are refused at 240 MiB, not 256. Slow readers of pages or of single items can still fill the rest (reasoned).

**Test.** `TestBatchesThatHaveShrunkStillLeaveRoomForSingleItems`.
