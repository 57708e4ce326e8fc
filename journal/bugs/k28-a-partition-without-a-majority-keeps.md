# K28: a partition without a majority keeps its transactions' items locked in healthy ones

**Found by** an independent reader of the documents and the journal, at `abcc0f6f`. It has not been shown on real processes.

**One partition without a majority locks items in healthy partitions.** Its transactions' other items get a 503 for writes and strong reads. So do strong queries of their keys, and scans of their partitions. Wholly full disks do the same.

Several faults. Source: `docs/transactions.md`.

## Why the wait stays

Take two histories. In one the anchor commits, and the client gets a 200. In the other the anchor's condition fails, and the client gets a cancellation. In both, the router and a majority of the anchor's replicas then stop before any other process has heard.
The locked item's partition holds the same in both. A strong read must return the new value in the first and the old one in the second, so it can do neither. Nor can a write that depends on the item, or a strong scan that includes it.

Logging the decision in more places only moves the wait. Whatever is last to decide can fail just after it has, and to time it out is safe only if it acts on nothing until the others agree. The hottest item would then be locked too, which is [what the design avoids](../transactions.md#where-to-decide), and would wait for any other partition that failed.

The proof covers only calls that touch the locked item. A strong query or scan now waits for every lock under its key or in the rest of its partition, even one that its page would not reach. Narrowing that was not tried.

An independent tester of old catalogs, who read this, judges that it proves the wait only where no running replica knows the outcome: a surviving follower that has applied the commitment could give it, and only leaders do (`asked.answer`).

That part is fixed: any replica now tells a commitment that it has applied, at the cost of one lookup for each question. `TestALockIsSettledByTheLastReplicaOfItsAnchor` shows it. It was not tried on real processes.

**The rest stays open.** `TestAnItemIsReadThoughItsTransactionsAnchorIsDown` is marked for it. If the anchor never returns, [an operator decides](k4-lost-table-undoes-transactions-elsewhere.md).
