# D199: a running router rejects good keys when an empty catalog hears only empty nodes

**Found by** an independent tester of old catalogs, at `c780d16c`.

**It is fixed:** [an operator founds a cluster](../founding.md), once. The patches below are deleted, with the routers' witness, and their tests and scripts are replaced by those of that page. The rest is how it stood in 0.4.

**Promises:** P104 and P13. [The escrow](../escrow.md#what-it-doesnt-reach) calls this a limit.

**How it showed.** One zone, with two of six nodes and the only control process, came back with new disks. The other nodes reached control 6 s later. Meanwhile a router that had never stopped answered a good key with `UnrecognizedClientException`, and said that a live table didn't exist. Without the cut it didn't show, in one run.

**Cause.** `Escrow.heardEnough` takes two nodes that know of no others for a new cluster. The router's `Watch` names an earlier founding, which shows that it isn't one, but control doesn't use that.

**Script.** `e2e/scripts/catalog/running_router_believes_a_new_cluster.py`. With `--control` the zone's nodes keep their disks, and it passes.

**Fix.** A router's call shows that it has known another catalog, with other nodes. While such a router calls, an empty catalog doesn't take empty nodes for a new cluster.
If the empty nodes have reported first, the call takes the conclusion back: control begins its catch-up again, and keeps the keys that were made meanwhile. A node that control knows only from a refilled replica counts as one that the router alone knows. Making every new cluster wait 3 s for routers would have slowed each first start, and missed a router that calls later.

**Cost.** If you wipe a whole cluster and give its nodes new addresses, restart its routers too.

**Tests.** `TestARunningRouterShowsThatAClusterIsNotNew` and `TestARouterThatCallsAfterThreeEmptyNodesStillShowsThatAClusterIsNotNew`.

## After a reboot

**Found by** a tester of that fix. A router that first called after control had rebooted wasn't believed, since it might only have known an earlier founding of the same catalog.

**Fix.** Routers now repeat the escrow's origin, which outlasts foundings. One that has known an earlier origin is believed at any time, until a node has shown that the cluster has a past. One that has known the same is no witness.
Nor is one with a later origin: it has met a false start, and would keep the true catalog waiting for good.

**Wrong turns.** Comparing the numbers of foundings passed on the controller, and did nothing on real processes, since routers name a founding by a random ID.
A list of the catalog's own foundings would be wrong on an old copy, which lacks the later ones (reasoned).

**Cost.** One field in each of a router's polls, and in its answer. Origins are ordered by a clock, so a false start on a clock that is set back to before the cluster's first day is still not undone after a reboot.

**Tests.** `TestAfterARebootOnlyARouterThatHasKnownAnEarlierEscrowIsBelieved`, and on real processes `TestARouterUndoesAFalseStartAfterControlHasRebooted`.

## Two empty nodes

A table needs three nodes, so a new cluster loses nothing if control waits for a third. It now does, with or without a router. That covers the first report, in which one zone of a cluster of six nodes was replaced.

**Cost.** A new cluster's routers aren't ready, and no access key can be made, until its third node has reported. The routers' logs say so.

**Tests.** `TestTwoEmptyNodesDoNotPassForANewClusterThoughNoRouterIsRunning`. The tests and scripts that need a false start now make it with three empty nodes, since with two they would have none. The script of the reboot still fails on the earlier build.

## What is open

Three empty nodes still pass for a new cluster unless an old node has reported first, or a running router polls. `TestThreeEmptyNodesDoNotPassForANewClusterThoughNoRouterIsRunning` is marked for it. Where no router has kept running, no rule for control can mend that. Take two histories:

- **New.** An operator runs `init`, and copies the folder to some new machines. At noon, control, three nodes and a router start there, with empty folders. A client with the first key asks for the table `players`.
- **Old.** The same `init` made a cluster that has `players`. The machines of control, three nodes and the router are replaced by new ones, which get the same copies, addresses and command lines, and start at noon. The other nodes are down or cut off. The client asks the same.

A node names control, and nothing names the nodes, so the command lines are alike. So are the disks, the marks, the clocks and every message, for as long as the other nodes are silent.
In the first history the cluster must say within some time that there is no such table, and let the client create it (`TestANewClusterServesOnceItsThirdNodeHasReported`). In the second it then says the same, which is wrong. A key that it doesn't know is rejected alike.

| what might tell them apart | why it doesn't |
|---|---|
| Waiting for more nodes, or for longer | A cluster of three is allowed, and the other nodes can be silent for longer than any wait |
| A note in the secrets' folder, or a mark, at the first start | The new machines get the copy that `init` wrote, which may also be read-only |
| The age of the certificates | A new cluster may be started from secrets of any age |
| A note in the store of backups | There need be none, and it can be out of reach with the other nodes |
| A step that only a new cluster takes | **This would.** But `init` and the three roles' command lines must start a cluster, and the same lines must restart a process whatever became of its folder. A flag that stays in them says nothing |

So the proof rests on that interface. A command that is run once, after the processes have started, would close the bug, and break every script that starts a cluster today.

**The proof doesn't cover a running router's other calls.** Only its poll says what it has known, so a `DescribeTable` that comes between the third node's report and the next poll is told that the table doesn't exist.
With three empty nodes, and six clusters on three cores, the first script showed that in 3 runs of 12, for 1 to 4 calls. The earlier build showed it in 5 of 12. No key was rejected.
Each of a router's calls could carry the origin, as its poll does. That has not been tried.

**Nor does it cover the time after an old node has reported**, as an independent tester found. Control merged that node's escrow into its own, but didn't begin its roll call again, and no longer waited on a router's word.
On real processes, in 2 runs of 2, and on the earlier build, 4 or 5 of 6 live tables were denied. One was created again, and a strong read then found nothing.

**That part is narrowed for tables.** Meeting an earlier escrow now begins the roll call again, for the nodes that it names (`awaitEarlierNodes`). So no name is denied or given out until all but one of those have reported, or are declared lost, which is its cost. The test is `TestAFalseStartDeniesNoTableOnceOneOldNodeHasReported`.
An independent tester of that fix found that tables are still denied if the first old node has missed the cluster's growth, since its list is short (`e2e/scripts/catalog/empty_catalog_denies_no_table_after_growth.py`, 4 runs of 4). And if its list is too long, [control waits](h190-roll-call-waits-for-removed-nodes.md).

**Keys are still rejected** until a keeper reports, if the first old node is none. Beginning the whole catch-up again would end that, and has not been tried. It would stop all changes until enough old nodes were back, where the tests of [D212](d212-restart-follows-a-stale-escrow.md) now make some.

**Verdict, by an independent tester.** The proof holds for a table that is asked for under the first key while every other node is silent, and for no more. With one old node back, a live table was denied, created again and read as empty (`e2e/scripts/catalog/empty_catalog_hears_one_old_node.py`).
It overlooks two partial fixes, neither tried. A later key is itself a witness if its ID carries a MAC of the escrow's origin, so it need not be rejected. And an optional flag for the least number of nodes could stay in control's command line, would break no script, and would part the two histories for those who set it.
