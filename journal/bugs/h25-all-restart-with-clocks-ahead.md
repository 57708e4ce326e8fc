# H25: routers reject every sound signature after a restart of everything with the clocks ahead

This bug is open. To accept those signatures, a router would have to accept month-old ones in another cluster that it can't tell from its own.

**How it shows.** On real processes, every process was stopped and started again with its clock 30 days ahead. The machines stayed up, and the clients' clocks were right.
No item expired early, but all routers rejected all signatures as expired, 1,008 attempts in one run, until the clocks were put right.

**The cause.** A router accepts a signature that fits its own clock or the time that most nodes agree on. It saw neither jump, and the two agree.
The cluster does know better: nodes [leave the date for their next run](d8-clocks-jump.md#restarts), and routers are handed it. But that date only [clears a clock that shows it](h24-a-right-clock-was-blamed.md), and signatures aren't compared with it.

**What was tried.** On a fake clock, a router took the remembered date as its second opinion whenever the cluster's time differed from it. This bug's test then passed, and no item expired early.
But `TestARouterAcceptsNoOldDateAfterAllMachinesWereFrozen` failed, so the change was undone.

**Why no fix is safe without TLS.** Take two clusters whose processes all stop at noon.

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

**Routers with TLS or `--private-network`.** This file used to say that no fix is safe anywhere. A tester pointed out that the argument needs an eavesdropper, and that these routers have none.
They could accept the remembered date, and the first cluster's signatures would pass. So for them it is a choice. We weighed it, and didn't make the change (all reasoned):

- **A late copy needs no eavesdropper.** A proxy or load balancer that was frozen too still holds requests from noon, and delivers them when it wakes. No write that has an ID would apply twice, since the table knows its ID or bars its date.
  But one that never arrived would apply a month late, over whatever has been written since the thaw. Only the signature's 15 minutes bound that, and [an import that is begun anew](d20-a-late-batch-of-an-import.md) relies on them.
- **It would not end.** The remembered date [never catches up](d8-clocks-jump.md#restarts) until an operator stops the whole cluster, since a late date is the safe one for time to live. For signatures it is the unsafe one.
  After a freeze, or after clocks that began behind have been put right, every signature would be good a second time, a month after it was made. That includes any that a proxy has logged.
- **A signature is good at every router.** One that was captured on its way to a router without TLS could be sent to one with it. No router knows how the others are set up.

So the change would trade a refusal, which is plain to see and ends when the clocks are mended, for a broken promise that a signature lasts 15 minutes, in a cluster whose clocks are right.
Accepting the remembered date only for a while after a start would answer the second point alone: that is just when a proxy's copies come, and the rejections would return afterwards.
An operator can tell the two clusters apart, and could say so with a flag. But one who knows that the clocks are wrong can mend them, which needs no restart.

**The test.** `TestARouterKnowsTheDateAfterAllHaveRestartedWithTheirClocksAhead`, on a fake clock, is marked as expected to fail. It can't pass while the test of frozen machines does.
Both see only the clock, so a fix for some routers would need tests of its own.

## It needs no restart

Another tester stepped every member's clock by an hour, each way, with nothing restarted. Sound signatures were rejected from 1 to 2 s after each step until it was undone.
A step forward looks like a freeze, as above. A step back doesn't, but it looks like clocks that began ahead being put right. A router that then accepted the remembered date would take signatures dated in the future for good,
and each would bar honest writes when its date came. So that wasn't changed either (reasoned, not tried). `TestARouterKnowsTheDateAfterEveryMembersClockHasSteppedBack` is marked for it.
