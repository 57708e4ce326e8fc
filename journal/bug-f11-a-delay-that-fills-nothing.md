# F11: a delay that fills nothing gets half to three quarters of all requests refused

This bug is open.

**How it shows.** In the simulation at `8412c88`, all that nodes send took 0 to 200 ms longer, and a table was asked for a quarter of its budget. From 10 s on, 9,965 of 13,000 requests were refused.
That lasted as long as the delay did, and ended at once with it. On real processes [a steady 100 ms](plateau.md#a-steady-delay) cost 30 to 50%.

**Cause.** A router's window takes a delay for part of the path only if it holds within 1.5 ms. Any other passes for a queue, so the window shrinks, though that shortens nothing. It settled at 6 to 28 requests, where about 100 were needed.

**What was tried.** Nothing yet. A window should stay small only if shrinking it has shortened the delay. That is risky with 200 routers, since no one of them can shorten a queue that they all share.

**Test.** `TestAJitteryDelayThatFillsNothingRefusesLittle`, marked as expected to fail.
