# H176: a lock was never freed once its anchor's table, and that table's nodes, had gone

**Found by** an independent tester of transactions, who read it in the code. A developer and an independent tester of the core then each showed it on real processes.

**How it showed.** A router died between a transaction's lock and its decision. While the lock's partition was down, the anchor's table was deleted, and its three nodes then went for good.
Strong reads of the item still got a 503 after 40 s (`experiments/large-and-late/waits lock` (at `539f7ade`)).

**Cause.** Only a deleted table's own nodes were told to drop it, so only they could say that it had decided nothing. Control knew too, and nobody asked it.

**Fix.** When no node has taken notice of 16 tries of a question, the leader's next report asks control about that table. If it has been deleted, control orders that node to drop it, which also says whether its outcomes were lost.
The node then answers its own question, as one of the table's would have. That also serves a commitment whose locks were in such a table. The same item is now read after 13.5 s.

The question is put as the tombstone of a partition with no ID, as that about an unfinished split is, so no message changes. A control process of 0.3 ignores it.

**Cost.** The item stays locked for about 14 s. The node keeps a record of a few bytes for the table.

**Test.** `TestALockGoesThoughNoNodeRemembersItsAnchorsTable`.
