# Deletion protection

This entry was written afterwards, from the code and its history. No other design was built, and nothing was measured.

## What it is

DynamoDB's `DeletionProtectionEnabled` makes `DeleteTable` fail until an `UpdateTable` turns it off. Heatsink has had it since control's first version (`f4fd6b38`).
It is one field of the table's record, and `Controller.DeleteTable` checks it in the same step that begins the deletion. Routers check nothing, so a stale router can't get round it.

It guards against a mistake, and not against an attacker: the right `admin` allows both calls. It doesn't protect items from `DeleteItem` or time to live.

## How the setting could be lost

The check was the easy part. Each of these faults could undo the setting, and each was fixed for all of a table's settings at once.

| the fault | the fix | test |
|---|---|---|
| A late or captured copy of an earlier `UpdateTable` turned it off again. | A change [takes effect at most once](bugs/d3-a-late-change-takes-effect-again.md) (`14dfdfb4`). | `TestALateCopyOfAChangeUndoesNoLaterOne` |
| Control went back to a catalog from before it was turned on. | Partitions log the table's whole record, and control [catches up](catching-up.md) before it changes or deletes the table (`9cc3e9d1`, `fb24a9dd`). | `TestAnOldCatalogKeepsLaterTablesAndChanges` |
| The call was acknowledged after 2 s though no partition had logged it, so an old catalog still lost it. The table stays `ACTIVE`, so nothing showed that. | The call waits for one partition, and fails if there is none (`86c85876`). | `TestAChangeThatLooksCompleteOutlivesAnOldCatalog` |
| `DescribeTable` denied the protection on a deposed leader's word. | That word is no longer enough (`13f18b99`). | `TestTimeToLiveStaysOffThoughADeposedLeaderIsHeardFirst` |

## Copies of a table

| a copy that is made by | is protected like its source |
|---|---|
| `RestoreTableFromBackup` | never, as in DynamoDB |
| `restore-all` | once all its items are loaded, since deleting the table is how a restore is given up (`42fa76ce`) |
| `import --from` | from its creation (`40863b7d`) |

## What is left

Both of these were read in the code, and not run.

- If an import finds that its copy differs, it advises deleting the table. A protected one must first have its protection turned off. Setting it last, as a restore does, would save that step.
- After going back to an old catalog, control may find only part of a table on the nodes. Once every node that holds a part has answered or been declared lost, `DeleteTable` discards that table even if it is protected (`mayDiscard`).
  Control hasn't taken such a table back, so its protection couldn't be turned off.
