# H59: a node that its peers can't reach is never replaced, and stops other repairs

**Found by** an independent tester of control, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** broken promise.
**Promises:** P37 (the cluster repairs itself), P39 (`/readyz` gives 200 once a process can do its job), P55.
**It takes:** one fault. One node of six loses its links to the other nodes, but still reaches control.

**Expected:** its replicas can take no write, so they are rebuilt elsewhere after `--grace`, as those of a dead, full or slow node are. New tables avoid it.

**Got:** its partitions stay on two copies, with "0 replicas moving". A table made during the cut gets 6 of its 12 partitions on that node, so they begin with two copies. `status` counts the unhealthy partitions, but shows all six nodes as `up`. The node's `/readyz` gives 200.

**Runs:** 3 of 3, the longest for 5 minutes (`WAIT=300`). If the node is cut from control too, both tables are healthy 32 s after the cut.

**Cause:** a node's condition comes only from its own reports and control's own calls (`internal/control/controller/nodes.go:142`). What its peers see of it doesn't count, and only nodes in a bad condition are emptied (`internal/control/placement/plan.go:161`).

**It is open.** No fix has been tried. `TestANodeThatIsCutFromItsPeersIsReplacedAndAvoided` shows it.
