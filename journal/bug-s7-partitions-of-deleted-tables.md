# S7: a key that is limited to 500 partitions can put 39,000 replicas on a node

This bug is open.

**How it shows.** A limited key creates a table of 490 partitions and deletes it at once, about 28 times a second. At `8412c88` a node then held 39,034 replicas, and four minutes after the key had stopped, still 10,000 to 18,000.
Another table's writes took up to 4 s, and in three runs of five, 59 to 107 of 1,500 weren't served. The machine's three cores were full, so that part is less sure.

**Cause.** A table that is deleted while it is `CREATING` leaves its key's count at once, while the orders to create its replicas are still queued for the nodes, up to 20,000 for each.
The order to drop it goes to the end of that queue, and can overflow (reasoned).

**What was tried.** Nothing yet. The plan is to count a table until the nodes that are up have dropped it, and to take its unsent orders out of the queue. A node that is down must not hold the name or the count for ever.

**Test.** `TestAGuestKeysLimitOnPartitionsHoldsOnTheNodes`, on real processes, marked as expected to fail.
