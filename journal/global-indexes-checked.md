# Global indexes, checked from outside

[Global indexes](global-indexes.md) had met most faults only in the simulation, and none on nodes with [their own log](ring.md) and event loops.
This check ran them on real processes, with clients that share no code with the product. It found one wrong answer (D90) and one gap in the torture, and no lost data.
Everything ran on three cores of a busy machine, so it says nothing about speed. The scripts were not kept.

## The promises, and what was run

In the three *mixed runs*, 16 writers recorded every state of their items, and three readers checked each entry that they got against that record.
The table had three global indexes and a local one, time to live, combined writes and shared reads. Together the runs had 62,534 writes, 672,686 entries read, 643 splits and 50 faults.
Nodes were killed (one, two or all), paused and wiped, routers were killed and paused, and control was killed, sometimes all of it together with a node.
Only the third run had merges, 163 of them, because an announced event forbade them in the first two. A fourth run, after the fix, had 154 merges and 9 faults, and found nothing either.

| promise | how it was tried | result |
|---|---|---|
| An index shows only states that an item had, and never goes back | The mixed runs | held |
| Once writes stop it equals its table, and the table has every confirmed write | The end of each mixed run, where 869 items had expired in all | held |
| An `ACTIVE` index is whole, at every router | 84 backfills in those runs: two indexes in a row, deleted and made again under their names with other keys. About a quarter were first deleted within a second of being added | held |
| A restored table has whole indexes once it is `ACTIVE` | 35 backups and restores in those runs | held |
| Imports keep indexes right | `import --from` of 1,530 items, while each node of the target was killed in turn | held |
| Delivery needs no control | With control down and 6 s of changes waiting, all nodes were restarted, a leader was paused, and one was wiped. No client then touched the table | held |
| An index keeps to its own budget | A budget of 20 took about 20 entries a second in that run | held |
| An old or empty catalog changes no answer | A copy from before an index was made again with other keys, and then an empty folder, each with a restarted router | held |
| 20 indexes, and the largest keys and items | Items of 400 KB in all 20, with keys of 2,048 and 1,024 bytes made of 0 and 255, through kills, paging and expiry | held |
| A key's rights and limits cover indexes | Reading, splitting, resizing, adding and deleting with keys that lack the right or the room | held |
| No client can name a hidden table | 13 calls, by name and by ARN, and `ListTables` | held |
| A write is unknown only after a fault, and a rejected batch has written nothing | Batches with a wrongly typed index key, while the index was added | **broken: D90** |

**Not tried:** that a hot index key costs only its own writers, full disks, importing an export's files, and a cluster of two releases. Links were cut only in the torture.

**The torture** ran once with every fault (seed 4901, ceiling 200). No promise about data was broken, in 1,067 comparisons with indexes.
But the run failed: 167,184 answers took over 5 s, and 7,239 bystanders were refused. Other clusters shared its three cores, and the late answers came in two long stretches.
Two short runs with planted bugs, which also shared the cores, failed in the same way. Overload is the likely cause, but that was not proved.
A later run with six kinds of fault (seed 1) broke no promise.

## D90: a batch was half written, and then rejected

Leaders check items against a new index a moment before routers hear of it. A router that didn't know of the index sent all of a batch's items, and answered 500 when one came back rejected.
That happened for two of four indexes that were added to a healthy cluster. An SDK retries a 500, and by then the router knew, so the retry got a `ValidationException`. That tells the application that nothing was written, which was false.

Now the leader marks such a result, and the router returns the item as unprocessed. That is true: the rejection is logged under the request's ID, so no attempt can write the item. When the client sends it again, it is rejected.
`TestLeadersDecideWhetherABatchFitsAGlobalIndex` fails without the fix.

| option that lost (only reasoned) | why |
|---|---|
| Wait until every router knows of the index | A router that is cut off from control would hold up the index, or still be wrong |
| Ask a leader before each batch | Every batch would pay a round trip, and the index could still come between the question and the writes |
| Write the item, and leave it out of the index | A router that is cut off would go on accepting bad items for an `ACTIVE` index |

That left the case in which the first answer is lost. By the retry the router knew of the index, sent only the item that didn't fit, and passed its rejection on.
A test for that showed two more: the retry was told "throttled" if that item's key was hot, and a first attempt that was overtaken by its rejected retry still wrote the other items.

The rule is now that a rejection, like a success, ends the client's attempts, and so must hold for all of them. Before a batch is rejected, each item that it didn't send is [barred](bugs/d19-a-batch-that-is-delivered-twice.md), as unprocessed items already were.
If a bar finds its item written, the answer is a success with the rest unprocessed. Before the batch is throttled, those items' leaders are asked about the ID.
A rejected batch thus logs up to 24 small entries, for the one item that it has paid for. Only asking would have been cheaper, but a rejected first attempt's copy looks like a new one to an inquiry (reasoned).
`TestARetryOfAHalfWrittenBatchIsNotToldThatItHadNoEffect` failed in all its eight cases before.

## Are the checks strict?

**The simulation's check of backfills** now goes by the states that it has seen written, and no longer by a leader's disk. It is at least as strict.
It no longer skips partitions that are catching up, or items that a slow replica wrote late. It still catches `backfill-does-not-wait` in 10 seeds of 50.

**The torture's check of local indexes** makes the same comparisons as before it shared its helpers. Its clients now wait 200 ms before a retry, in place of 50.

**The torture's check of global indexes** compared an entry only with earlier ones under the same index key. So it missed an item that went back by way of another key. It now checks that too.
Each of these planted bugs had one run of 40 s:

| planted bug | the torture |
|---|---|
| `new-leader-forgets-changes`, which is new. The simulation catches it in 50 seeds of 50 | caught it |
| `entry-moves-before-it-is-removed` | caught it, but only by the new check |
| `backfill-does-not-wait` | missed it, before the new check. Its 100 entries probably arrive before control calls the index ready |
| `snapshots-without-changes` | missed it, before the new check |
