# D22: `status` showed a leader for a partition that had lost its majority

Found by a tester.

**How it showed.** Two of a partition's nodes set their stores aside, and one of them had led it. Its requests were refused, but 75 s later `status` counted no partition as leaderless, and the alert for that didn't fire.
The documents allow a `damaged-*` folder to be deleted once every partition shows a leader, and these folders were the only way back to a majority.

**Cause.** Control asked only whether the last leader's *address* was up. It forgets a leader that says that it no longer leads, but a new store knows nothing of the partition, and says nothing.

**Fix.** A leader whose node has come back as another store counts as none.

**Cost.** None known. By reading, `heatsink history` still counts leaderless partitions only while some node is down.

**Test.** `TestALeaderThatHasComeBackAsAnotherStoreLeadsNothing`.
