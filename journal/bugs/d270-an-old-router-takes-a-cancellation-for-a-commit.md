# D270: a router of 0.3 answered a cancelled transaction's retry with a 200

**Found by** an independent tester of upgrades, at `b12e3428`.

**How it showed.** Transactions were cancelled at level 4, and their table was backed up. That was restored into a cluster at level 3, with nodes of 0.4 and a router of 0.3. All ten retries got a 200, and the table stayed empty.

**Cause.** A node called a cancellation that was on record *replayed*, and left it to the router to read its reasons. A router of 0.3 knows no reasons, and takes every replay for a commit.
We had thought that it could meet no such record, but a restore loads them at any level.

**Fix.** A step that has only the keyed digest is from a router of 0.3, and is told *failed*, as a node of 0.3 would tell it. All ten retries are now cancelled.

**Cost.** None.

**Test.** `TestARouterOfRelease03IsNotToldThatACancellationWasReplayed`. The helper `decide`, in the same package, made steps that no router sends, with reasons and only one digest. It now gives both digests, and its tests are otherwise unchanged.
