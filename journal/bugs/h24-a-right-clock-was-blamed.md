# H24: a router whose clock was right rejected every signature while the nodes' clocks were ahead

**How it showed.** On real processes, in release 0.2 too. A router's clock jumped 30 days ahead and came back, and two seconds later every node's clock jumped as far. That router rejected 114 sound signatures.

**The cause.** When its clock and the nodes' disagree, a process blames the one that moved. A router that had just moved, even back to the right time, therefore went by the nodes. So did one that had just started.

**The fix.** At first, a clock that was wrong was cleared if it agreed with what the cluster had *last* said (`TestAClockThatHasJustBeenPutRightIsKeptThoughTheClusterJumps`). That left three other orders of events:
the router starts while the nodes are ahead, it jumps with them and comes back, or it comes back after they have gone.
Now a clock is never blamed while it shows [the date that the cluster has carried forward](d8-clocks-jump.md#restarts), which no jump moves.

**The cost.** If all clocks started behind and were then stepped forward, a machine that starts with the old time keeps it. It still accepts signatures with the new one.

**The test.** `TestARouterWhoseClockIsRightKeepsItWhileTheNodesAreAhead`.
