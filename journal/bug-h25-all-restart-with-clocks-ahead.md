# H25: routers reject every sound signature after a restart of everything with the clocks ahead

This bug is open.

**How it shows.** On real processes, every process was stopped and started again with its clock 30 days ahead. The machines stayed up, and the clients' clocks were right.
No item expired early, but all routers rejected all signatures as expired, 1,008 attempts in one run, until the clocks were put right.

**The cause.** A router accepts a signature that fits its own clock or the time that most nodes agree on. It saw neither jump, and the two agree.
The cluster does know better: nodes [leave the date for their next run](bug-d8-clocks-jump.md#restarts), and routers are handed it. But that date only [clears a clock that shows it](bug-h24-a-right-clock-was-blamed.md), and signatures aren't compared with it.

**No fix was tried.** A router could also accept what fits the remembered date. But that date stays behind for good if all clocks started behind, or all machines slept, and old captured requests would then be accepted (reasoned).

**The test.** `TestARouterKnowsTheDateAfterAllHaveRestartedWithTheirClocksAhead`, on a fake clock, is marked as expected to fail.
