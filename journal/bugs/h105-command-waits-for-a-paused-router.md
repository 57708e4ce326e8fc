# H105: one paused router makes commands fail, though another is up

**Found by** an independent tester of clients, at `27c4f313`. Release 0.3 has it too.

**How it showed.** With one of two routers paused, some runs of `keys revoke` and `tables` failed after 18 s, and blamed control. None failed if that router was killed instead.

**Cause**, from reading. `CallAs` in `cli/client` begins at a random router, and gives that attempt up to 30 s. The command has 18 s in all, so no second router is tried.

**Script.** `experiments/sdks/command_waits_for_a_paused_router.py` (at `539f7ade`). It showed in 3 runs of 3, and in none of 3 controls.

**Fix.** With several routers, an attempt gets half of the time that is left.

**Cost.** A call that takes over 9 s is sent again, under its ID.

**Test.** `TestACallWithADeadlineGetsPastASilentRouter`.
