# D1485: `promote` gives no warning for a standby whose follower was killed long before

**Found by** reading.

**Cause.** Only the follower changes the tag `heatsink:standby`, and it can't when it is killed. The runbook itself stops the follower before `promote`, so that none is running says nothing.

**No fix was built.** The follower would have to leave the time up to which it has copied, for `promote` to show. Two places were reasoned about. In its run's tag, a paused follower's late renewal would put that tag back, which changes the fence under the run that took over. A tag of its own is a new format, and each renewal is an entry in the log of every partition.

**Test.** `TestPromoteSaysUpToWhenATableWasFollowed`, marked as failing. Its router is a stand-in, so a fix must bring a test with a real follower.
