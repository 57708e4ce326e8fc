# H61: a node whose disk reads slowly keeps leading, and refuses most requests

**Found by** an independent tester of disks, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** broken promise (service).

**Promises:** P36 (whatever has a majority with intact disks serves), P42, P72. `docs/runbooks/disks.md`: "The cluster works around one bad disk by itself."

**What it takes:** one disk of three takes 1.5 s for each read, as a dying or throttled disk can. Its writes and syncs are quick. Clients make 100 `GetItem`s and `UpdateItem`s a second, on items that don't fit in the cache.

**Expected:** the node hands over to one of the two healthy replicas within seconds.

**Got:** for all 40 s that it was watched, the node went on leading. 93% of requests got a 503 (`busy` or `unreachable`). The node logged no warning, `/readyz` gave 200, and `status` listed it as `up` with no unhealthy partition. So nothing tells the operator which node to stop. With reads of 0.5 s, 15% were refused (one run).

A worse fault does less harm: if the reads hang altogether, the partition fails over, and 99% are served.

**Runs:** 3 of 3. Control (reads hang): 0 of 2.

**Cause:** only a single read that lasts five looks, 2.5 s, counts as a stall (`internal/sys/stall/stall.go`, `Calls.look`; `internal/node/health.go:38`). The handover for a slow disk goes by syncs. The judgement of slowness (`internal/node/peers/slowness.go`) goes by links and shards' turns. But items are read by the executor's jobs (`internal/node/executor.go`), and neither of those sees how long they take.

**Fix.** A node works out how long its reads take, from how many are under way and how many end. If three of its last five seconds averaged 150 ms or more, and that is five times what its peers wait, it counts as [slow](../slow-nodes.md): it hands over, `status` says so, and it is emptied after the grace. A node that leads nothing reads little, and would pass its next probe. So while its reads are in doubt, it reads a random piece of its store up to five times a second.

**Cost.** One more atomic addition for each read of the disk. A leader whose reads are that slow only because of its own load hands over too, as long as over two thirds of its peers are well. A disk is not noticed if so few of its reads are slow that their mean stays under 150 ms.

**Tests.** `TestANodeWithSlowReadsHandsOver`, which is the tester's script, `TestANodeIsSlowIfItsReadsStaySlowAndItsPeersDoNot` and `TestANodeStaysSlowUntilItsReadsAreQuick`. In the script's first run, all 4,000 calls were served.
