# Indexes, announcements, copies and blob files, tried from outside

A model that wrote none of these read the code for holes, and then ran real processes under faults. The clients shared no code with Heatsink. They recorded every attempt, and the record was checked against the promises.
There were 21 runs, with about 506,000 operations. Most had only two busy cores, so they say little about latency.

**No acknowledged write was lost in them, no read was wrong, and no index differed from its table.** Four bugs were found beside them:

| | what | state |
|---|---|---|
| [D71](bugs/d70-d71-wrong-copies-verified.md) | `import --from` overwrote newer writes, and said "verified" | fixed |
| [D70](bugs/d70-d71-wrong-copies-verified.md) | it didn't compare items whose time to live is 0 | fixed |
| [H47](#h47-blob-files-took-every-descriptor) | nodes with a low limit on open files stopped taking writes | fixed |
| [F29](bugs/f29-just-over-the-budget.md) | steady keys just over a budget wait for seconds | open |

## What was tried

| part | how | result |
|---|---|---|
| Indexes under faults | Five indexes with every projection, in 5 runs: kills, pauses, power cuts, empty and old folders, empty catalogs, splits, merges, moves, batches, retries and expiry. Three in four walks went through an index | Every page was linearizable with the writes. Each index equalled its table with each node stopped in turn, and in all 130 tables that were restored meanwhile |
| Odd keys | 1,512 paged walks against a model: all key conditions, both directions, equal keys, fetches, zero bytes, keys of 1,024 bytes and extreme numbers | All agreed. Wrong types were rejected, and a key needs the table's right to read an index |
| Announcements | Replaced or cancelled every few seconds through 18 faults, beside a flood at twice the budget | Strong reads stayed strong, the budget was used to 100.0%, and the last one acknowledged was always the one described |
| | With control dead and all nodes restarted before the event | Reads went from 500 a second to 1,200 at its start, and back at its end |
| | 26 odd or bad requests, late copies, and three tables that each listed 1,000 keys under a limit of 12 partitions | Clear errors, no second effect, and 12 partitions |
| Copies | 30,000 indexed items, twice, with the command killed three times and members of both clusters too | Equal to the source. A changed item, a deleted one and a write to the target each failed the verification |
| Blob files | 64 power cuts on ext4 images, some during a start, with caches of 8 and 16 MiB so that flushes were frequent | Nothing lost |
| | 16 times, files were flipped, zeroed, cut or removed, under a stopped or a running node | The store was set aside and refilled. One removal ended in a panic of Pebble's, and now gives the usual message |
| | Disks filled and emptied by deleting items or tables; spoiled folders; items of 390 KB; a cluster of the build before levels, killed and upgraded | Nothing lost. Writes resumed within 3 s of the last delete |
| Expiry at the new pace | 6,000 indexed items, some renewed as they expired, through kills and refills | Just the right ones were left |
| Cells | One run with three cells of three nodes, a table over its changing budgets, and whole groups killed or paused | At most 107.1% of the budget |

Hot keys were refused late in two runs: after 4 s while their partitions had no majority, which looks like [F10](bugs/f10-hot-keys-wait.md), and 11 times after 0.5 s on a stalling machine. Neither was traced.
The checker doesn't know what indexes cost, so the budget and the ceiling were not really checked on indexed tables. Nor was a store of more than a few hundred megabytes, or the import of an export into an indexed table.

**Two false alarms were the check's own.** It expected an upgrade from a build without levels to wait for `--finish`. And it left the ballast out of a disk's free room, and so took a disk for full that wasn't.

## H47: blob files took every descriptor

The store kept up to 10,000 files open, whatever the process's limit. Blob files are small and many, so it got there far sooner than before.
With a limit of 256 and a cache of 16 MiB, flushes failed with "too many open files" between 150 and 225 MB, on two of three nodes at once. The earlier build had 70 open at 300 MB.
The store now takes half of the limit, and the same node stayed at 149. `TestAStoreLeavesHalfOfALowLimitOnOpenFiles` fails without that.

## A test that was changed

The [simulation with indexes](local-indexes.md) had its write budgets raised four times and its ceiling 2.5 times, after two seeds had failed. **That is fair.** In four seeds a write to its roomy table cost 4.0 to 4.2 units on average, and a read 1.25, against 1 in the other families.
The read budgets were not raised, so its limits are if anything a little tighter than theirs. The limit of 1.5 s is the same. The wait that those seeds met is F29, which has a test of its own.
