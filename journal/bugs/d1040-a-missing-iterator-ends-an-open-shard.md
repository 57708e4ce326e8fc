# D1040: one answer without an iterator ended an open shard

**Found by** an independent check. A stand-in left `NextShardIterator` out once. The shard was never read again, and the cutover succeeded without its later writes.

**Cause.** A missing iterator alone marked the shard as ended, though every listing showed it as open.

**Fix.** A shard ends only on an empty page without an iterator that was asked for *after* a listing had shown it closed. Otherwise the reader asks for a listing, and goes on from its last record. Checking the listing only afterwards would lose what was written between the slip and the closing.

**Test.** `TestAShardThatIsListedAsOpenOutlastsAnAnswerWithoutAnIterator`, in `internal/cli/importer/shard_test.go`.
