# H129: a full S3 bucket can't be freed while a set is under way

**Found by** an independent tester of refusals, at `c780d16c`. The fix of H80 left it.

**How it showed.** A mock of S3 answered puts with a 507 once it was full. The new set then stayed `DELETING` when it was given up, and deleting an old one was refused.

**Cause**, from reading. `PutTombstone` takes only `ENOSPC` and `EDQUOT` for a lack of room, and no S3 error is either.

**Script.** `experiments/refusals/full_bucket_cannot_be_freed.py` (at `539f7ade`). It showed in 2 runs of 2, and not in its control.

**Fix.** An object store's 507 or `QuotaExceeded` now counts as a lack of room.

**Cost.** None that we know of.

**Test.** `TestAFullStoreSaysSoAsAFullDiskDoes`. The bug no longer showed in one run at `1ddea6fe`.
