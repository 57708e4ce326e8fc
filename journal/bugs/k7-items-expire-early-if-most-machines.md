# K7: items expire early if most machines reboot with their clocks ahead while the routers are down

**Found by** an independent reader of the documents and the journal, at `abcc0f6f`.

**Items expire early after a reboot with clocks ahead.** All nodes' machines reboot while the routers are down, and most start with their clocks ahead. Time to live then deletes live items. Stopping `heatsink dev` counts as a reboot, so there one wrong clock is enough.

Loss; several faults. Source: `journal/bugs/d8-clocks-jump.md`. Cause: it looks like a long outage.

## The fix

[No cluster can tell](d8-clocks-jump.md#what-no-fix-can-reach) a long outage from clocks that are ahead, so it must choose which mistake to make. It now chooses to be late.

Each node keeps the agreed date in its store, every 15 s, with the kernel's boot ID and uptime. That replaces the date's mark. In the same boot the uptime times the outage exactly, so a stop of `dev` costs nothing.
After a reboot the saved date is only a lower bound. Control uses the latest such bound, and only if no process remembers better, so one surviving router still spares the cluster any delay.
`heatsink trust-clocks` ends the delay. It carries the operator's own date, which must agree with the nodes' and the routers'.

| option (reasoned) | why not |
|---|---|
| Add the new boot's uptime, which has surely passed | The disk may have moved to a machine that has been up for a year. |
| Take clients' signatures as witnesses | A router accepts only those that agree with its own wrong clock, and under `dev` the client shares that clock. |
| Catch up slowly | That is early too, only later. |
| Keep the old remedy: stop everything and delete a file | Every power cut would call for a second outage. |

**What it costs.** After every machine has rebooted, items expire late by the outage and up to 20 s, and such delays add up until an operator acts. An idle node makes one small synced write every 15 s.
A date is saved only once nodes and routers have agreed on one, about 4 s into a new cluster's life. Until then the cluster is new, and believes its clocks.

**Tests.** `TestAfterEveryMachineHasRebootedTheDateWaitsForAnOperator` and `TestARouterThatLivesThroughTheNodesRebootHasTimedIt` use a fake clock.
`TestALossOfEveryMarkWithWrongClocksDeletesOnlyWhatIsDue` runs real processes, but in one boot of the kernel.

**An independent tester's verdict:** the delay is proved only where every machine has rebooted and clients' clocks may be as wrong as the cluster's, since a remote client's signed date is otherwise a safe witness, and the code also delays where one machine has timed the outage ([H112](h112-an-exact-date-is-outvoted.md)).
