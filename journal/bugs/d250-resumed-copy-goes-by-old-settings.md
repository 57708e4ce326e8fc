# D250: a resumed copy leaves out an index, and undoes a change of budget

**Found by** an independent tester of clients and connectors, at `82ef80ec`. It breaks P97.

**How it showed.** An operator stopped `import --from`, deleted the target's own global index, and ran it again. It said "Copied and verified", and the table lacked the source's index. A budget that was raised from 5 to 800 meanwhile was put back to 5.

**Cause.** The checkpoint recorded the target's indexes and budgets once, as the copy began.

**Fix.** The copy lists the target's indexes once the table is full, and adds any of the source's that is missing when its turn comes. It records each budget before it asks for it, and takes any other that it finds for the operator's.

A tester of this fix found three more ways to a wrong budget, which `experiments/imports-and-escrow/copy_ends_with_other_budgets.py` (at `539f7ade`) shows. One that was raised and put back ended raised, since the first still counted as asked for. An index's was undone if it was changed during its backfill. And one that 0.3 had raised passed for the operator's. All three are mended, and what a checkpoint of 0.3 finds counts as the copy's.

**Cost.** Three more `DescribeTable` calls for each table. An operator who sets the very budgets that the copy had set isn't noticed. One who changes only the write budget keeps the raised read budget too.

**Tests.** `TestAResumedCopyAddsAnIndexThatItsTargetHasLost` and `TestAResumedCopyKeepsABudgetThatWasRaisedMeanwhile` play `e2e/scripts/imports/resumed_copy_goes_by_old_settings.py`.
