# D70, D71: `import --from` called wrong copies verified

Both were found by reading [the copy](../copying-tables.md) for ways in which it could end with "verified", and neither was in a release.

## D71: a copy overwrote newer writes

**How it showed.** A copy of 600 items was killed after 32. An application then wrote the other 568 keys in the new cluster, as one would whose operator took the copy for finished.
The same command put the source's items over all of those acknowledged writes, and said "copied and verified 600 items".

**Cause.** The target was checked for items only before the first run. Verifying compares the two ends, so it notices a write that the copy has left alone, but never one that it has overwritten.

**Fix.** Each item is put on the condition that its key has none. A failed condition is no error, since the item may be an earlier run's. Verifying then finds any that isn't, and the command fails with the newer write intact.

| rejected | why |
|---|---|
| A warning in the manual | The writes would still be lost, without a word |
| Reading each page's keys from the target before a batch | A write between the read and the batch is still lost |
| Conditions only in a run that resumes | A first run can last hours too |

**Cost.** A batch takes no condition, so there is now a request for each item instead of one for 25, with 32 under way in each of 16 segments. The units are the same.
Where CPU is the limit, that is slower. With both clusters and the command on two cores, 40,000 small items took 8.2, 8.7 and 9.5 s, and in batches 2.8, 5.9 and 5.7 s. The runs alternated on a busy machine, so they are rough.

**What is left.** Deleting a key that the copy has yet to reach leaves no trace, so the copy then brings its item.

## D70: items that never expire weren't verified

**Cause.** The source goes on deleting expired items during the comparison, so those were left out of it. That took in every date in the past. But DynamoDB and Heatsink keep an item whose date is over five years old,
and applications write 0 or -1 to say "never". In such a table a changed or missing item passed, with the words "verified all but N that have expired or are about to".

**Fix.** Such items are compared like any other.

**Tests.** `TestATableRefusesTheApplicationsWritesUntilItsCopyHasEnded` and `TestItemsWhoseDatesAreTooOldToExpireAreVerified`. Both failed before.
