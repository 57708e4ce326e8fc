# D860: an export without a time lacked acknowledged writes

**Found by** an independent tester, with `e2e/promises/run case-export-now`.

Such an export, and an incremental one without an end, took the second after its call by the elected control process's clock. With only that clock 10 s slow, it was `COMPLETED` without the last 10 s of writes. It also lacked writes that fast nodes had dated ahead.

Reading every use of that clock found three more:

- `DeleteTable` chose the last second to ship in the same way, so a deleted table's history lacked its last writes. Just after an election it didn't wait at all.
- A time that had passed was refused as being in the future.
- Until a new leader had heard the nodes, its own slow clock hid the latest seconds. So the latest restorable time fell, and an export that was waiting could fail. Those calls now get a 503 meanwhile.

Backups and sets only take their labels from it. `UseLatestRestorableTime` and `restore-all --at latest` go by the manifest. No router's clock has a part.

## The fix

No clock can tell which second holds a write, but its partition can. Each answer in a round of shipping now has the partition's latest timestamp, and its earliest lock. The call brings a round forward, and takes the second of the latest timestamp. A transaction is acknowledged while it holds its locks, and its commit time may come from another table. So if there are locks, it goes on to a round that finds none so old.

If that takes over 5 s, the export begins without a time, and later rounds supply one. If the second is among [those that are refused](d781-clocks-that-were-ahead-hide-writes.md), the export says why it waits, and fails after ten minutes.

| option | why not |
|---|---|
| The latest of the nodes' clocks, and a margin | Transactions carry timestamps from clocks that have since been put right, so no margin is sure. And any margin puts later writes in every export. |
| The latest restorable time, two rounds after the call | It needs no extra round. But whoever exports a table and then changes it expects the export to lack that. |

It costs each such call a round for one table, and about a quarter of a second.

**Tests.** `control/backups/shipping_probes_test.go`, and the tester's case, which breaks before the fix and holds after it.
