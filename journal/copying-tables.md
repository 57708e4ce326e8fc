# Copying tables from a running service

Release 0.1's folders are refused, so its users had to write their own copy. A studio that came from DynamoDB needed an export, a bucket, and a table made by hand.
`heatsink import --from` does both through the protocol. All the choices below were reasoned, and only the chosen design was timed.

| question | what we chose | what we rejected |
|---|---|---|
| How to read the source | `net/http` and the AWS signer, with each item passed on as raw JSON. | Our own client has no regions or session tokens, and calls DynamoDB's throttling a wrong answer. The SDK turns each item into a tree and back. |
| Whose key | Only `HEATSINK_FROM_*`. | The `AWS_` variables, from which the target's key is already taken, and the SDK's chain, which may ask a metadata address. |
| Request IDs | One for the whole table, kept in the checkpoint. On another item an ID is another write. | One for each batch, as for an export. A page that is read again may be cut differently, and a late attempt under its old ID could undo the application's writes. |
| Budgets | Raised for the copy, then put back. A table of one page gets just enough for half a second. | Keeping the source's: a million items at 5 units a second take two days. One large budget for all: each tiny table would get dozens of partitions. Going by `TableSizeBytes`, which DynamoDB refreshes every six hours. |
| Verifying | Scan both ends again, and compare counts and sums of hashes of the items' canonical form. | Looking each item up names the keys that differ, but costs a unit for each item instead of one for 4 KiB, and misses extra items. A sum taken while copying saves a scan, but can't notice a source that changed. |
| Items that expire meanwhile | The sums are kept by minute of expiry, and only minutes that are still to come are compared. Expiry is turned on last. | A cut-off chosen beforehand, which is wrong if verifying outlasts it, and leaves a table of short sessions unverified if it is generous. |
| The checkpoint's name | The target's `TableId`, so another cluster or a table that was made again starts afresh. | The table's name, which needed rules for each of those cases in the import of exports. |

FIGURES

**What it can't do.** A mismatch says how many items each end has, but not which differ, and the cure is to copy again. Nothing follows a source that is still being written.
It has not met DynamoDB itself: regions, session tokens and its descriptions were tested only against a mock.
