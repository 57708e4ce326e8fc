# D161: an emptied catalog gives a live table's name to another

**Found by** an independent tester of the core, who tried what [D91](d91-nodes-that-have-just-joined.md) only presumed. Release 0.3 has it too.

**How it showed.** Three nodes joined while the other three were cut from control, and got a new table. Control's folders were then emptied, while the newcomers were cut from it instead.
Four seconds later, `CreateTable` accepted that table's name. With all nodes back, a strong read of the first table's acknowledged item found nothing.
The first table's data is kept, and `status` says how to get it back: back the second up, and delete it.

**Cause.** D91's: the roll call ends on lists of nodes from before the join. The window lasts as long as the cut, so of D91's two cures only the second would close it.

**Script.** `e2e/promises/run case-two-tables --promise 104`. With `--control` the nodes join before the first cut, and it passes.

**Fix.** A table gets no replica until the keepers of the [escrow](../escrow.md) know of it and its nodes, and new nodes become keepers only once the former ones know of that (level 4).

**Cost.** While most of the earlier nodes are out of control's reach, no table can be created, even on new nodes. `declare-lost` ends that wait.

**Tests.** `TestNoTableIsMadeOnNewNodesThatNoKeeperKnowsOf`. The script waited without end for the creation that is now held back. It now mends the first cut after 20 s, if it is still waiting.
