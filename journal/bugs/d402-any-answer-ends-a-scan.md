# D402: any answer with status 200 passed for the end of a table

**How it showed.** A stand-in for a source answered `Scan` with `{}`, with `null`, or with an error's body under status 200, as a gateway may. The command said "copied and verified 0 items", and exited with 0. It did the same for an empty table that was still `CREATING`, as one is during a restore, or `DELETING`. No real service was seen to answer so.

**Cause.** An answer without `LastEvaluatedKey` ended a scan, whatever else it lacked. Verifying reads the source in the same way, so it agreed.

**The fix.** A page must have `Items` or a `Count`, and those must agree. A table that is being made or deleted is refused before anything is written.

**Rejected.** Comparing with the description's `ItemCount`, which can be six hours old.

**Tests.** `TestOnlyAPageCanEndAScan`, `TestATableThatIsBeingMadeOrDeletedIsNotCopied`.
