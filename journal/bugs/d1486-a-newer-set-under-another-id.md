# D1486: `--at latest` passed over a newer set that was made after a power cut

**Found by** an independent check of [D1484](d1484-a-stalled-history-keeps-a-set-out.md)'s fix, on real processes, in 3 runs of 3.

**How it showed.** The store took sets but no history. Every machine rebooted, a write and a set followed, and the cluster was lost. `restore-all --at latest --from-cluster ID` restored the old items and exited 0.

**Cause.** The check took only sets that had the history's ID, or no label at all. A founding begins a line under a new ID, which the catalog records before the store has its first manifest. So the set had an ID that nothing listed. By reading, a founding that fails sooner leaves its sets with a control address and no ID, and those were passed over too.

**Fix.** The burden of proof is reversed. A newer set stops the command if it has that cluster's ID. It also does if it holds a table with one of the names to be restored, unless the store lists its ID as another cluster's. The message gives the time for `--at`.

| option that lost (only reasoned) | why |
|---|---|
| Label a set with the last line that has a manifest | A copy of a cluster would sign its sets as the original |
| Match the set's control address | Control can move, and the lost cluster may have no earlier set to compare with |
| Match tables' IDs | A table can be made again while shipping is stalled, and its old items would take the name |

**Cost.** A drill that has never shipped, and has a newer set of tables with the same names, now stops the command too. The operator must give the time.

**Test.** `TestAStalledHistoryDoesNotKeepANewerSetOut`.
