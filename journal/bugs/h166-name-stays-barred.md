# H166: after a lost catalog, a twice-restored table refuses new writes

**Found by** an independent tester of the operator's tools, at `82ef80ec`. It breaks P21 and P36.

**How it showed.** A table was restored from another's backup, and then from its own. Control then lost its catalog. For up to ten minutes a restarted router refused new writes, and the next table of that name stayed `CREATING`.

**Cause.** A table that lacks some request IDs refuses retries of its predecessor's listed writes for ten minutes, and `inherit` passes that on by moving the list's date ahead. A catalog that has lost the list refuses every write until that date.

**Fix.** The ten minutes are now a date of their own in the name's record (level 4). While the catalog has the list, a restored table refuses the listed writes for just as long as before. The nodes are left only the list's true date.
A catalog that has lost the list goes by the table's own record, which says whether it holds any write to that name without its ID. Reading that path showed that it [didn't, for any table](d280-lost-catalog-lets-a-retry-apply-again.md).

The record can say so only if the source knew its former names, or is too old for them to matter. For a source that was restored under another name below level 4, in the last 41 minutes, the date is still moved ahead, since it may hold such writes.

**Cost.** One more field in the catalog.

**Wrong turn.** We first had `inherit` leave such a source out altogether. `TestOnlyATableThatWasRestoredWithoutRequestIDsRefusesRetries` demands the bar on its listed writes, so that was undone.

**Tests.** `TestATableThatIsRestoredTwiceLeavesNoFutureDateWithTheNodes` and `TestATableThatIsRestoredTwiceServesAfterItsCatalogIsLost`. The script, `experiments/runbooks/name_stays_barred.py` (at `539f7ade`), now passes.
