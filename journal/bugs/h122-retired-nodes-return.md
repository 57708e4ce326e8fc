# H122: an old catalog waits for nodes that were retired

**Found by** an independent tester of old catalogs, at `017e3059`.

**Promise:** P104, and P41 at its strongest. `27c4f313` has it too.

**How it showed.** Two nodes of six were drained, stopped and removed, as the runbook says. The catalog went back to a copy from before that. With every node of the cluster up, `CreateTable` still failed 40 s later, and asked for the retired nodes or `declare-lost`.

**Cause.** The escrow has the later list of nodes, but `escrowContents.takeNodes` only adds to the catalog's. The roll call then waits for the rest.

**Script.** `experiments/escrow/retired-nodes-return` (at `539f7ade`). With `--control` the copy is from after their removal, and it passes.

**Fix.** A silent node that the escrow no longer names is not waited for, and is removed once no map names it.

**Cost.** None.

**Test.** `TestNodesThatWereRemovedStayRemoved`.
