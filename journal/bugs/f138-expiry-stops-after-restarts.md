# F138: expiry stopped if a partition's nodes restarted while control, or half of the nodes, were down

**Found by** an independent tester of the promises, at `b12e3428`. [D8's page](d8-clocks-jump.md#the-cost) had accepted it as a cost, and no list of bugs had it.

**How it showed.** With control down, two of a partition's nodes were restarted in turn. The partition served, but nothing expired: `e2e/promises/run case-expiry-without-control`, and `case-expiry-beside-the-dead`.

**Cause.** Only control's answer gave a node the date that has surely passed, and a restart forgot it.

**The fix.** The node saves that date beside the agreed one, with the kernel's boot ID and uptime. A restart in the same boot then changes nothing. Both scripts pass.

**Not chosen:** taking the date from a peer's ping, which would cover reboots too. One node's word would then count as a majority's, so two wrong clocks could delete live items where now they can't.

**What it costs.** One more small record in a write that was made anyway, and one more such write as a node first learns the date.

**What is left** belongs to [F97](f97-expiry-is-late-after-a-power-cut.md): after a reboot nothing has timed the gap, so such a node has no date until control gives it one.

**Tests.** `TestItemsExpireThoughEveryNodeRestartsWhileControlIsDown` runs real processes, and fails without the fix. `TestTheDateThatHasPassedOutlivesARestartButNoReboot` uses a fake clock.
