# D1002: `found` founded a second cluster beside running nodes that had data

**Found by** an independent check of 0.5, in 3 runs of 3.

Control's machines vanished for 15 s without closing their connections, and came back empty beside three new nodes. `found` succeeded, though the three old nodes were running and the network was whole. It failed, as it should, if the connections had been closed. Outages of 8.5, 15.5 and 16.3 s showed it, and ten other lengths didn't.

## The cause

`found` gave other nodes 3 s from control's election. An old node's report lay on a dead connection, where TCP resends after 0.2, 0.6, 1.4, 3, 6.2 and 12.6 s. Only a resend draws the new machine's reset, and the connection was otherwise given up after 20 s.

Even a node with no dead connection could miss those 3 s (reasoned). A dial that began before the machine returned can have 2 s left, the next follows up to 0.6 s later, and the node may pause for a second between two reports.

## The fix

- Control's clients give up a connection whose packets go unacknowledged for 5 s (`link.GivingUpDeadConnections`). So no gap between tries is over 2 s. The kernel of a paused or busy process still acknowledges, and it keeps its connections.
- `found` waits 6 s, for a worst case of about 4 s. With `--nodes` it waits only for that many, as before.

We didn't dial again whenever calls go unanswered: a control process that is only overloaded would get thousands of handshakes.

**Tests.** `TestADeadConnectionIsReplaced` has a socket filter drop a connection's packets. `TestAFoundingWaitsForANodeThatIsStillDialling`.
