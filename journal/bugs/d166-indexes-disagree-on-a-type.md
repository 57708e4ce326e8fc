# D166: a slow `UpdateTable` gives an attribute two types, and sound writes are rejected

**Found by** an independent tester of clients, at `27c4f313`. Release 0.3 has it too.

**How it showed.** One router's link to control was delayed by 4 s while it added an index on the number `score`. Another client added one on the string `score`. Both got a 200, `DescribeTable` listed both types, and every put with that attribute was rejected. If the table is instead made again meanwhile, with `score` as its sort key, it takes no put at all.

**Cause**, from reading. Only the router reconciles types, in `attributesOf`, with a description that may be old. `TableUpdate` carries neither the table's ID nor the types that it relied on, and control's `checkIndexes` doesn't compare types.

**Script.** `experiments/sdks/indexes_disagree_on_a_type.py` (at `539f7ade`), also with `--remake`. It showed in 3 runs of 3, and in none of 3 controls.

**Fix.** Control makes D165's check too, against the table as it is. Our first try had the router name the indexes that it saw, which covered only deletions.

**Cost.** None. A table that already has two types for an attribute keeps them until one of the indexes is deleted.

**Test.** `TestControlGivesNoAttributeASecondType`.
