# H161: an import goes on being rejected for an index that has been deleted

**Found by** an independent tester of clients and connectors, at `82ef80ec`. It breaks P56 and P97.

**How it showed.** One item didn't fit the target's global index. The operator deleted the index, and every later run got the same rejection, even without its checkpoint.

**Cause.** A leader records a rejection under the request's ID, and every run uses the same IDs, so that a stopped run's late batch is a repeat.

**Fix.** The checkpoint counts rejections, and each gives the next run new IDs. An export's import first sends the rejected window under the last run's IDs, so that no late batch can land. A copy tries only the rejected item under the further IDs.

**Cost.** That window is written twice. Without its checkpoint, an import finds those further IDs by their recorded rejections, and for eight runs at most. A copy finds them in the same way. So neither covers an ID whose predecessor's record has just expired, which would take a late batch as well to matter.

**Tests.** `TestAnImportGoesOnOnceTheCauseOfARejectionIsGone`, and for a copy `TestAResumedCopyRepeatsNoOldRejection`. The script is `e2e/scripts/imports/import_repeats_an_old_rejection.py`.

**Since then** [an import makes its own table](../imports.md), which has replaced this fix. Its test is now `TestARejectedItemIsNamedAndANewTableTakesIt`.
