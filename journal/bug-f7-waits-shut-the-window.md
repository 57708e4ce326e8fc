# F7: one table's wait for tokens shut a node to other tables, if the network was at all late

**How it showed.** A table with a budget of 2 was sent 4 writes a second, on a network that was 0 to 30 ms late. Another table, at a quarter of its budget, had 1,246 of 6,032 requests refused.

**Cause.** On a late link, a router's window goes by the mean age of its unanswered requests. A few that waited 3 s for tokens shrank it to 2, and then filled it.

**Fix.** Full links or cores hold up all requests alike. So once a write or a strong read has been served that began 175 ms later, a request is waiting for something of its own, and is left out of the window.
An eventual read proves too little, since it needs no follower.

Having the node say which requests wait for tokens would be exact. It was not built: everything between a shard and a router expects one reply to a request.

**Cost** (reasoned). A table that a node's fair queue holds back is overtaken too, so each router can add a window of its requests every 175 ms. Their slow answers still shrink the window.
If the other tables send only eventual reads, or so little that nothing overtakes, the waiting requests count as before.

**Test.** `TestOneTablesWaitForTokensShutsNoWindowOnAnother`.

**Other shapes.** It holds for a neighbour at 100 or 300 a second, and a network up to 60 ms late. One at 20 a second still loses 5% to 11% of its requests, and one at 5 a second waits 1.8 s for a tenth of them.
`TestOneTablesWaitForTokensShutsNoWindowOnAQuietOne` is marked as expected to fail.
