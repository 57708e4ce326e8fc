# D100: one empty listing from S3 gets a whole backup called damaged

**Found by** an independent tester of the operator's tools, at `abcc0f6f`. Lines of code are of that commit.

This reproduces lead 3 of the review.

**Kind:** wrong answer.

**Promise:** P24, and `docs/backups.md`, where that `ValidationException` means that a file is missing or cut short.

**Takes:** a store, or a proxy before it, that answers one `ListObjectsV2` with a 200 and an empty body.

**Expected:** the listing is tried again, as after a 500.

**Got:**

- `RestoreTableFromBackup` of a whole backup is rejected with a 400, "the backup is damaged: … is missing", which tells the caller not to retry.
- `DeleteBackup` succeeds and the backup leaves the list, but all its files stay in the bucket, where no call reaches them.

**Runs:** 3 of 3, on a mock store. The control, with a 500 instead, passed (1 run).

**Cause:** `s3Bucket.List` (`internal/backup/bucket/s3.go:112`) takes a missing `IsTruncated` for false. `checkWhole` and `deleteData` (`internal/backup/archive/archive.go`) act on what is absent.

**Fix.** A page is a list only if it says whether it is truncated, and an object in it must have a name and a size. Anything else is an error of the store's, which is tried again.

**The other calls.** An object is absent only on the code `NoSuchKey`, and a date must be present. A body that is cut short fails against its length. A file of items whose upload was acknowledged and not stored is missed by the listing before the backup is sealed.
An empty 200 to a `GetObject` is believed only with an `ETag`, or if a listing shows an empty object. That was left out at first, and a tester showed that it passed for a tombstone, which with D101's fix dropped a backup (`TestAnEmptyAnswerIsAnEmptyObjectOnlyIfThatIsListed`).

**Cost.** An empty answer without an `ETag` takes one more listing.

**Test.** `TestAListIsWholeOrAnError` (`internal/backup/bucket`).
