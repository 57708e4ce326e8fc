# A deletion waits for its history

**The problem.** `DeleteTable` gave the shipper 5 s to catch up, while the table still took writes, and then went ahead whatever had happened. With 30,000 tables a round takes about 15 s, so 8 of 20 deleted tables lost up to a minute (D1027). Another table's dead partition did the same (D1028). And when it did catch up, the table took writes afterwards, which the manifest denied (D1029). The area had been patched twice, for D860 and D882. No longer wait can mend it, since only a table that has stopped has a last write.

**The design.** A table with recovery is `DELETING` at once, and routers drop it. But its partitions are only *closed*. When all have logged that, a probe finds the last commit time, rounds ship up to the end of that second, a manifest ends the history, and only then are the partitions told that the table is deleted.

Invariants:

1. No partition logs the deletion while the manifest has an open, restorable window of the table, unless the owner has turned recovery off.
2. The probe begins after every partition has logged the closing, and waits for the locks that it first saw. So it covers every acknowledged write, and every transaction that commits.
3. Each step is in the catalog or the manifest, so a successor needs nothing else. `Table.closing` is in the description that partitions log, so an old catalog finds it too.

## How to close a partition

| option | verdict |
|---|---|
| Log the deletion, and let a deleted partition still ship | It must also still finish its locks. But "deleted" already means "has no locks" to every anchor, which would then forget outcomes that are needed |
| A new kind of closing in the nodes | A second fence beside the one that imports use |
| **The importer's fence, with a value that nobody knows** | Chosen. It stops writes and expiry, lets locks be settled, and a cutover already relies on it. Nodes don't change at all |

A router that has dropped the table may leave a committed transaction's lock behind. It doesn't tell the anchor to forget that attempt, so the lock's own leader settles it. Global indexes stay until the table is let go, so that nothing which feeds them is held up.

## What doesn't wait

A table whose window has no first copy, or is in a gap, has nothing that could be restored. Only a manifest can show that. So if control has been elected while the store is down, such a table waits too.

## Costs

- A deletion needs the store, and a majority of each partition. Turning recovery off ends the wait.
- It takes about three rounds. Their pauses grow with the wait, up to `--ship-every`, since each writes the whole manifest.
- It needs level 6, since control of 0.5 would never finish such a deletion. Below that, the old 5 s remain, but the manifest no longer claims that the table was gone when its history ends. So `restore-all` fails for a time in between, where it left the table out.
