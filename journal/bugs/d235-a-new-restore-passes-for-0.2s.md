# D235: a restored table could reject new UUIDv7s for five minutes

**Found by** a reader of the code, before its release. It has not been shown on real processes.

**Cause.** Routers know a restore that 0.2 began by its last unrecorded write being dated exactly at the table's creation. A new restore of 0.2's backup got the same two dates if the store's clock was fast.

**Fix.** Control then dates that write a millisecond later, which only bars more.

**Cost.** None.

**Test.** `TestANewRestoreDoesNotPassForOneOfRelease02`.
