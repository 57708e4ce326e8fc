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

Two of these choices were wrong, and an [independent check](bugs/d70-d71-wrong-copies-verified.md) found them. A copy now writes single conditional puts. The figures below are of batches.

## Figures

From a real 0.1 cluster to one with a ceiling of 10,000. Both had three nodes and shared eight cores with the command, on a busy machine. The times include verifying, and are of one run each, so they are rough.
The partition keys were skewed: about a fifth of the items had one key.

| table | pauses always grow | pauses start again after progress (kept) |
|---|--:|--:|
| 200 items of 250 bytes, with a write budget of 500 | 2.6 s | 0.6 s |
| 300,000 such items | 21.1 s | 19.8 s |
| 1,500 items of 100 KB on average | 5.3 s | 12.3 s |

The second table goes at 32,000 to 45,000 items a second until only its largest key is left, which no split can help. That key then got about 4,200 a second, under half of its ceiling.
We guessed that pauses of up to a second were the reason, and were wrong: shorter ones made its rate steady, but no higher. Nor do we know why the third table got slower, or whether that was chance.

**What it can't do.** A mismatch says how many items each end has, but not which differ, and the cure is to copy again. Nothing follows a source that is still being written.
It has not met DynamoDB itself: regions, session tokens and its descriptions were tested only against a mock.

Request IDs, checkpoints and the target table have [changed since](imports.md).
