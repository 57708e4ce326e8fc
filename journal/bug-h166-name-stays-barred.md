# H166: after a lost catalog, a twice-restored table refuses new writes

**Found by** an independent tester of the operator's tools, at `82ef80ec`. It breaks P21 and P36.

**How it showed.** A table was restored from another's backup, and then from its own. Control then lost its catalog. For up to ten minutes a restarted router refused new writes, and the next table of that name stayed `CREATING`.

**Cause.** A table that lacks some request IDs refuses retries of its predecessor's listed writes for ten minutes, and `inherit` passes that on by moving the list's date ahead. A catalog that has lost the list refuses every write until that date.

**It is open.** We had `inherit` leave out a source that records its former names, or is 41 minutes old. The script then passed, in one run. But `TestOnlyATableThatWasRestoredWithoutRequestIDsRefusesRetries` demands that bar for just such a table, so the change was undone. The former names may make the bar needless, but a mistake in that would let a write apply twice, and nobody else has checked it.

Leaving the ten minutes out of the date that the nodes keep has the same risk. They could keep both dates, so that an emptied catalog refuses only retries until the later one. That was not tried.

**Test.** `TestATableThatIsRestoredTwiceLeavesNoFutureDateWithTheNodes` is marked. The script is `experiments/runbooks/name_stays_barred.py`.
