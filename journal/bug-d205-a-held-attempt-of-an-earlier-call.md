# D205: an earlier call's held attempt is stored after a later call was throttled

**Found by** an independent tester of refusals, at `c780d16c`. The fix of D52 left it.

**How it showed.** In one second, under an application's own ID or token, a call was throttled, its second attempt was held back, and a new call was throttled. The held attempt then arrived, and 40 to 61 of over 300 were stored (P60). No clock was wrong.

**Cause**, from reading. `unseenIDs.note` keeps the `SDKTry` of the call that was throttled first. The held attempt follows that one, so it is served, though another call has been throttled since.

**Script.** `experiments/refusals/held_attempt_of_an_earlier_call.py`. It showed in 3 runs of 3, one with `--token`, and not in its control.
