# D204: a stored write's repeat is throttled if its client's clock is fast

**Found by** an independent tester of refusals, at `c780d16c`. The fix of K16 left it.

**How it showed.** A client was 10 s fast. Its writes were stored, a surge began, and they were repeated at the same router 4 s later, as by a proxy. Of 25, 4 to 18 were throttled (P10, P60).

**Cause**, from reading. `shedWrite` takes an attempt's age from its signature. One that is dated ahead counts as a second old, so only that second's hints are looked at.

**Script.** `experiments/refusals/repeat_from_a_fast_clock.py`. It showed in 3 runs of 3, and not in its control.
