# D342: if the store's clock is slow, a backup is deleted under another cluster's restore

**Found by** an independent tester, at `539f7ade`, in 3 runs of 3 on a stand-in for S3 whose clock was 11 minutes slow. S3 serves clients that are up to 15 minutes off, so nothing else showed the skew.

**Cause.** A restore's notice counted while its date, by the store's clock, was within ten minutes of control's. A fast clock on control did the same, and a fast store kept a lost cluster's notice alive.

**Fix.** Nothing compares two clocks. A notice holds random bytes, which change each minute. Whoever would delete remembers what it saw, and takes a restore for lost only once its notice has stood unchanged for ten minutes of that process's monotonic clock. It then removes the notice. Control looks each minute, so that this wait has usually passed before anyone asks. A notice of 0.4 is empty, so its date is compared, only for equality, with its own earlier date.

The schedule's marks were already timed that way. The only other use of a store's date went with [K19](k19-a-retry-can-apply-twice-across.md).

**What we rejected.** Asking the store for its time, by the `Date` of an answer or by writing a file. A folder has no such header, a full store takes no file, and a store whose clock is put right would still age every notice at once.

**Cost.** Control lists `restores/` once a minute. A notice that it hasn't seen before, as in a new cluster or after an election, holds its backup for ten minutes, however old it is.

**Test.** `TestNoStoresClockDecidesWhetherARestoreIsUnderWay`.
