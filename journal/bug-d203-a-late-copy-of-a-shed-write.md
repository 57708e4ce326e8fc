# D203: a late copy of a shed first attempt is stored

**Found by** an independent tester of refusals, at `c780d16c`. The fix of K16 left it.

**How it showed.** A first attempt got `hot-key`. Its other copy, as a proxy might hold one, reached the same router 3 s after the surge, and 9 to 15 of about 32 were stored (P8, P60). It takes one router, and no wrong clock.

**Cause**, from reading. `shedWrite` skips the inquiry if the lot has lost so far, so no denial is logged. The same lot wins once the key cools.

**Script.** `experiments/refusals/late_copy_of_a_shed_write.py`. It showed in 3 runs of 3, and not in its control.
