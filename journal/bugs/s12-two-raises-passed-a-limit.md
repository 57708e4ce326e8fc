# S12: a key passed its limit on partitions by raising a budget twice

Found by an independent check.

**How it showed.** A key with a limit of 40 partitions raised a table's budgets to 4,000, which makes 32, and within half a second to 4,100. It then had 64.

**Cause.** Control counts what the new budgets would make of the partitions in its map, which is a second behind the nodes. One partition would have become 33. But the nodes had 32 by then, and halved each.

**Fix.** For a key with such a limit, control holds back a change of budgets, or of `heatsink:reshape`, until its map shows the splits of the last one. The router tries again by itself.
At first it did so only if those splits would add to the count. Another check got 190 partitions for a limit of 130 with three raises, the second of which added nothing.
Counting those splits in was considered, but control would forget them as soon as it had stored the new budgets.

**Cost.** That change waits a second or two, and gets a 500 after 15 s if the table can't split, even if it lowers the budget.

**Tests.** `TestAKeyCannotPassItsLimitByRaisingABudgetBeforeItsSplitsAreReported` and `TestAKeysRaiseWaitsForItsLastSplitsThoughTheyAddNothingYet`.

## What that left open

A third check passed a limit in two more ways, neither of them new. The map is just as far behind after an operator's split, or during a merge, and control waits for neither.
A raise straight after a split gave 191 partitions for a limit of 130 (`TestAKeyCannotPassItsLimitByARaiseJustAfterASplitByHand`, expected to fail). One 50 to 100 ms into a merge gave 128 for 70, and has no test.

No fix was tried. The count could cut the map's partitions at the splits that are reserved, and a change could wait for a merge that has been ordered.

## The cause was rounding

We had blamed the late map. But one split makes at most 64 equal pieces, so a partition that needed 65 became 64 and then 128. That gives the check's figures exactly: 128 and 63 make 191, and a merged partition that needs 70 makes 128.

**Fix.** The first round now cuts at multiples of the final width, so the rounds together make just the number that is needed. An operator's split then adds at most the one partition that it has reserved, and a merge adds none.
The wait between two raises stays, since the second would still halve the first one's pieces. Neither of the waits that we had thought of is needed.

**Tests.** `TestAKeyCannotPassItsLimitByARaiseJustAfterASplitByHand` expected a refusal, though the raise is within the limit. It now counts what the nodes' own plans would make, for 64 pairs of a split and a budget. `TestAKeyCannotPassItsLimitByARaiseDuringAMerge` is new.
