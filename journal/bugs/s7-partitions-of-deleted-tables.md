# S7: a key that was limited to 500 partitions could put 39,000 replicas on a node

**How it showed.** A limited key creates a table of 490 partitions and deletes it at once, about 28 times a second. At `8412c88` a node then held 39,034 replicas, and four minutes after the key had stopped, still 10,000 to 18,000.
Another table's writes took up to 4 s, and in three runs of five, 59 to 107 of 1,500 weren't served. The machine's three cores were full, so that part is less sure.

**The cause.** A table that was deleted while it was `CREATING` left its key's count at once, while the orders to create its replicas were still queued for the nodes, up to 20,000 for each.
The order to drop it went to the end of that queue, and could overflow (reasoned).

**The fix.** A deleted table counts until each of its nodes has answered the order to drop it ([`leftovers.go`](../../internal/control/controller/table_leftovers.go)). An order that fails is repeated.
So a key can't order replicas faster than the nodes get rid of them. Taking unsent orders out of the queue, as first planned, wasn't needed: there are now never more of them than the limit.

The name is free at once, as before. A call that would fit but for deleted tables is not rejected: the router tries it again, as it does during an election. So a tool that deletes a table and makes it again sees no error.
A node that falls silent stops counting after 3 s, and one that reports but takes no orders after 30 s. Keys without limits never wait.

**The cost.** A key at its limit waits for one more call to the nodes between a deletion and a creation, and for 3 s if one of them has just died. While a node reports and takes no orders, it gets 503s for those 30 s.
The count is in memory only, so each election can let a key have its limit once more, until the nodes' first reports (reasoned).

**The tests.** `TestAKeyThatCreatesAndDeletesInALoopOrdersNoMoreReplicasThanItsLimit` and `TestADeletedTableCountsOnlyWhileItsNodesMayYetDropIt` are deterministic.
`TestAGuestKeysLimitOnPartitionsHoldsOnTheNodes` uses real processes, and misses the bug when the nodes happen to keep up.
