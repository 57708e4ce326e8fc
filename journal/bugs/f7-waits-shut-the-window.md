# F7: one table's wait for tokens shut a node to other tables, if the network was at all late

**How it showed.** A table with a budget of 2 was sent 4 writes a second, on a network that was 0 to 30 ms late. Another table, at a quarter of its budget, had 1,246 of 6,032 requests refused.

**Cause.** On a late link, a router's window goes by the mean age of its unanswered requests. A few that waited 3 s for tokens shrank it to 2, and then filled it.

**Fix.** Full links or cores hold up all requests alike. So once a write or a strong read has been served that began 175 ms later, a request is waiting for something of its own, and is left out of the window.
An eventual read proves too little, since it needs no follower.

Having the node say which requests wait for tokens would be exact. It was not built: everything between a shard and a router expects one reply to a request.

**Cost** (reasoned). A table that a node's fair queue holds back is overtaken too, so each router can add a window of its requests every 175 ms. Their slow answers still shrink the window.

**Test.** `TestOneTablesWaitForTokensShutsNoWindowOnAnother`.

## A very quiet neighbour

That fix held for a neighbour at 100 or 300 a second. One at 20 a second still lost 5% to 11% of its requests, and one at 5 a second waited up to 3 s.
By the time that its next request came, those that waited had shrunk the window to 2 and filled it. So nothing was sent that could overtake them.

**Fix.** A try is *overdue* after 200 ms and what the network's lateness explains. Overdue tries no longer keep the window's last two places from a table that has none overdue itself.
On full links that allowance is a second or more, so the rule then lets next to nothing through (reasoned). It needs no overtaking, so it serves eventual reads too, two at a time.

We simulated 18 runs: neighbours at 5, 20 and 60 a second, on a network up to 30, 60 or 100 ms late. Nine had refusals before, up to 170, and the longest wait was 3 s. Now none has, and it is 0.8 s.

**Cost** (reasoned). A node whose processors are so short that tries are overdue gets up to two more from each router every 200 ms.

**Tests.** `TestOneTablesWaitForTokensShutsNoWindowOnAQuietOne`, and `TestOneTablesOverdueTriesLeaveAnotherItsSparePlaces` for eventual reads.
