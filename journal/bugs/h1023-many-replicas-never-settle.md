# H1023: nodes with tens of thousands of replicas never elect leaders again, even with no load

**Found by** an independent check of 0.5. It is open.

**How it showed.** Three nodes with 49,000 idle partitions were restarted. They shared four cores, a third of what the manual advises. After 85 s every partition was leaderless, none of 200 writes was served, and nodes had sent 14 million messages: 2 runs of 2. With 20,000 partitions, all were healthy in 23 s.

30,000 tables and 9,530 indexes on three nodes collapsed with no fault, under 600 writes a second. They stayed down for two idle minutes, and for 100 s after a restart. 36,000 partitions on nine nodes stayed leaderless for 150 s after everything had restarted with control's folders emptied. After a pause of 3 s, 36,000 recovered in 18 s, and 48,000 took over 70. Control admits 50,000 replicas on a node.

**Cause.** This is from profiles and reading. Nothing paces elections across a node. Each leaderless replica polls every 2 to 4 s at the slowest (`internal/node/replica/search.go`), so once a round outlasts that, every answer comes too late. A peer's outbox holds 65,536 messages (`internal/rpc/outbox/outbox.go`). An overflow changes the epoch (`internal/node/mesh.go`), and then every group sends more (`PeerChanged` in `internal/node/shard`). That took 15% of the CPU, with no peer down. Reports wait behind all this, so control calls the nodes down.

**Ideas for a fix,** none of them tried. Let a shard have only so many elections under way, and begin the next as one ends. Spread the work of a new epoch over many turns. Send reports ahead of both.

**Test.** `TestNodesWithManyReplicasElectLeadersAfterARestart` is marked. It runs [the restart](../../e2e/scripts/limits/many_replicas_never_settle.py) on real processes, and takes minutes.
