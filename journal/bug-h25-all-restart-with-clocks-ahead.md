# H25: routers reject every sound signature after a restart of everything with the clocks ahead

This bug is open. Any fix would let captured requests be replayed.

**How it shows.** On real processes, every process was stopped and started again with its clock 30 days ahead. The machines stayed up, and the clients' clocks were right.
No item expired early, but all routers rejected all signatures as expired, 1,008 attempts in one run, until the clocks were put right.

**The cause.** A router accepts a signature that fits its own clock or the time that most nodes agree on. It saw neither jump, and the two agree.
The cluster does know better: nodes [leave the date for their next run](bug-d8-clocks-jump.md#restarts), and routers are handed it. But that date only [clears a clock that shows it](bug-h24-a-right-clock-was-blamed.md), and signatures aren't compared with it.

**What was tried.** On a fake clock, a router took the remembered date as its second opinion whenever the cluster's time differed from it. This bug's test then passed, and no item expired early.
But `TestARouterAcceptsNoOldDateAfterAllMachinesWereFrozen` failed, so the change was undone.

**Why no fix is safe.** Take two clusters whose processes all stop at noon.

- The first starts again at once, with every clock a month ahead. Its clients, whose clocks are right, send requests that are dated noon.
- The second's machines are frozen for a month, as by a hypervisor or by sleep, which their monotonic clocks don't count. Its clocks are then right.
  An eavesdropper has kept the requests that its clients sent from noon on, and now sends them at the same pace.

Their disks, both their clocks and every byte that they receive are the same, so they answer alike. Either the first rejects sound signatures, or the second serves month-old ones, and goes on doing so.
The two tests have the same steps for that reason. A captured read would then give away today's data, and a write that never arrived would take effect a month late. We prefer the rejection, which ends when the clocks are mended.

| narrower fixes (reasoned) | why not |
|---|---|
| Accept the remembered date only for writes, which never apply twice | The second cluster has seen none of those writes, so each would apply once, a month late. |
| Accept it only until a client shows the new date | The eavesdropper can come first. And one tool on a cluster's own machine, with its wrong clock, would end it for everybody. |
| Count the time asleep too, by `CLOCK_BOOTTIME` | It need not count a hypervisor's pause. Nor does it help if all clocks started behind and were then put right. |
| Answer with a 503, so that clients keep trying | Nothing more is served. And it is the rejection's `Date` header by which an SDK corrects its own dates. |

**The test.** `TestARouterKnowsTheDateAfterAllHaveRestartedWithTheirClocksAhead`, on a fake clock, is marked as expected to fail.
