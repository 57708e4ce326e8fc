# H57: one cut link keeps a dead router's lock

**Found by** an independent tester of transactions, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** hang of an item, broken promise.

**Promise:** P69 (a dead router's locks are released within 2 s), P67, P36, P42 (partial cuts leave no useless leader). This isn't K28 or V4: both partitions keep their majorities and their leaders, and serve.

**It takes:** two ordinary faults. One link between two nodes is cut, and all others work. The two nodes lead a transaction's locked partition and its deciding one. Its router is killed before it has released the lock.

**Expected:** the item is free within 2 s.

**Got:** every write and strong read of the item gets `503 busy` after 3 to 4 s, for the whole 27 s that it was watched. Meanwhile other keys of both partitions are written at once, and no leadership moves.

**Runs:** 3 of 3. Without the cut, the item was free after 0.8 s (1 run). The script needs root, and makes its own network namespace.

**Cause:** a lock's leader can learn the outcome only from the anchor's leader, directly. It asks all the anchor's members (`internal/node/shard/settler.go:202-213`). A follower that it can reach answers only `ELSEWHERE` (`settlement.go:42-47`). It doesn't pass the question on, nor answer from a commitment that it has applied. Live routers don't finish locks that they meet. Each leader still has one follower, so neither steps down.

**Elsewhere:** `ASK_RELEASED` takes the same path. By reading, the cut also holds up a backup of the locked partition, and the deletion of the anchor's table.

**Fix.** From its third try on, a question of either kind also goes by way of the last node that answered it. Only the leader gives an outcome, as before, so nothing new has to be safe. [Cut links](../cut-links.md) has the design.

**Cost.** Up to two more questions for each try from the third on, with their answers, each over two hops. It needs level 4.

**Test.** `TestALockIsSettledThoughItsLeaderCannotReachTheAnchors`. In the tester's script, which `TestNoLockOutlivesItsRouterAcrossOneCutLink` runs, the item is free after 1.1 s.
