# D1006: after a split, three reused tokens in four committed a second transaction

**Found by** an independent check's random loads. On an idle and healthy table that had been split, 42 to 48 of 60 tokens each committed two different transactions.

**Cause.** A router left out [a token's claim](k21-token-on-other-items-runs-again.md) if it knew no leader for the token's partition, so that one partition's fault wouldn't hold up the others' transactions. But a router learns a split's pieces without their leaders, and looks for one only when a request needs it. A claim never began that search. The same held for a node whose connection had once broken.

**Fix.** A claim waits for its leader like any request. It is left out only if the router has already been looking for 250 ms, which is all that a transaction would wait. Even then it keeps the search going. 0 of 60 tokens now commit twice.

Sending every claim regardless would be simpler. But while a partition was down, each transaction whose token hashed there would then wait 250 ms with its locks held (reasoned).

**Cost.** Those transactions do wait, for the first 250 ms of a fault, and once more whenever a router has had none of them for 4 s.

**Tests.** `TestAClaimLooksForItsLeader` and `TestALeaderlessPartitionHoldsUpTransactionsOfOtherItemsOnlyAtFirst`.
