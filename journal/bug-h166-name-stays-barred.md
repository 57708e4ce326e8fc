# H166: after a lost catalog, a twice-restored table refuses new writes

**Found by** an independent tester of the operator's tools, at `82ef80ec`. It breaks P21 and P36.

**How it showed.** A table was restored from another's backup, and then from its own. Control then lost its catalog. For up to ten minutes a restarted router refused new writes, and the next table of that name stayed `CREATING`.

**Cause.** A table that lacks some request IDs refuses retries of its predecessor's listed writes for ten minutes, and `inherit` passes that on by moving the list's date ahead. A catalog that has lost the list refuses every write until that date.

**Fix.** That table needed no such bar. Since level 4 its source records its former names, which say exactly whose IDs it lacks. Nor is one needed once the source is 41 minutes old. `inherit` now leaves both alone.

**What we rejected.** Leaving the ten minutes out of the date that the nodes keep. Where the bar is needed, a retry would then apply twice.

**Cost.** None. The wait remains for a source that was restored below level 4 in the last 41 minutes, since nothing tells what that lacks.

**Test.** `TestATableThatIsRestoredTwiceBarsNoFutureDateWithoutNeed`. The script is `experiments/runbooks/name_stays_barred.py`.
