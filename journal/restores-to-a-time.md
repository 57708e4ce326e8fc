# Restores to a time

## The problem

The store has a table's bases, and its changes by the minute. A restore must turn those into the items of one second, in bounded memory, through failures, and in at most 2.5 times what a backup's restore takes. The table must then take writes at once, and apply no retry twice.

## Folding while loading

The first plan was a job that writes an ordinary backup of the second, followed by an ordinary restore. We kept its point, that there is one way to restore, and dropped the backup. The leader that loads a partition reads the base's files through [a fold](../internal/backup/fold/fold.go), which yields what that backup's files would have held. The job, its progress, its count of items and the loading are a backup's.

| | fold while loading | write a backup first |
|---|--:|--:|
| Time over a backup's restore, with `--backup-rate 4` | 1.08, measured | about 2.0 |
| The same without a limit | 1.23, measured | about 1.4 |
| Needs a store that takes writes, with room for every table | no | yes |
| New states of a job, and files to clean up | none | a stage, and a hidden backup |

The second column was not built. It adds the measured time of a backup (6.0 s and 0.6 s) to the first. It would also have failed at each founding of the catalog, as backups do, where a restore goes on.

**Memory.** A fold keeps each item's last change in a map. At 128 MiB it drops the last quarter, by hash *and key*, and reads the sections again later for those. Halving the range of hashes, as planned, has no answer for one partition key with more changes than fit.

**One call takes up to 16 segments.** A quiet table's section has hashes from all over its partition, so with one segment in a call, a full partition would read its changes 16 times. A call that fails after its first segment returns how far it got.

## How long it takes

`BenchmarkRestoringToATime`: 100,000 items of 1 KB, each changed once since the base, in 12 partitions on six nodes and nine cores, with a folder as the store. The restores alternated, and each was compared with what had been written. Other work ran on the machine's other cores.

| `--backup-rate` | to a time, s | from a backup, s |
|---|---|---|
| 4 | 6.65, 6.56, 6.58 | 5.98, 6.23, 6.18 |
| none | 3.52, 2.48, 2.42 | 2.32, 2.20, 2.30 |
| 4, once loads paid for their followers | 6.67, 6.58, 6.65 | 6.19, 6.03, 6.03 |
| none, likewise | 2.18, 1.79, 1.61 | 1.69, 1.44, 1.48 |
| none, with a tenth changed | 1.99, 2.20, 2.38 | 2.06, 2.06, 3.27 |

The worst pair is 1.52. Both columns include the time to create and open a table, which flatters the ratio. A first run reused the table's name, and all six restores took 2.2 to 3.0 s, which looked like a wait for the name.

That table's changes fit in memory. `BenchmarkTheWorstFold` is a partition of 1 GB, all of which has changed over 10,080 rounds. It read its sections 11 times, in 18 s and about 80 s of CPU, with 543 MB resident (one run, its setup included in the last two). A node's allowance is charged a sixteenth for each byte that is read, so a paced restore of it should take 1.7 times a backup's.

It also makes 110,000 ranged reads, 16 at a time. At 30 ms each, that is 210 s. Four such partitions at 13 MB a second take 310 s to load, and reading doesn't overlap with that, so the ratio would be about 2.4 with the charge. That is calculated. With a faster node, a slower store, or the half as many changes again that may come before the next base, **this case would miss 2.5**. The cure would be to spill the first reading to disk, or to take bases sooner.

## Request IDs

Without IDs, [the rule for such tables](restored-tables.md) would refuse writes for 25 minutes, just when a game wants to be back. So a row of the history carries the records of its writes, in the form that combined entries already use. Thinning joins them. The restore loads the base's records, and those of the last 41 minutes before its second. Of the older changes it loads only the dates, which are then barred as in any partition that has forgotten an ID. So no clock of ours decides whether a retry applies.

| option | why not |
|---|---|
| Count the 25 minutes from the restored second, and not from the restore | A bad deploy is noticed within minutes |
| Take the records from the live table | It may be gone, and it would answer "done" for writes that the restore has undone |
| File rows only for changes | We began so, thinking that a write which changed nothing has no effect to repeat. But [its retry can have one](bugs/d780-a-retry-succeeds-after-a-restore.md) |

So every result has a row. That also carries the record which a partition makes again for a retry that is signed over 10 minutes after its first attempt.

## A wrong guess about clocks

The test first allowed 250 ms between a client's clock and a write's date. On one machine there should be none. A leader dated writes by the median of its group's clocks, and knew the other two by their last pings, which are old by however long they waited. So under load a write could be dated before it was sent, and a restore would hold it. We found that by reading, and no run showed it. A leader now takes its own clock if that is up to 2 s ahead of the median, and the test allows 10 ms.

## Which table a name means

A name may have been several tables', in several clusters that share a store. The danger is to restore a staging cluster's `players` because our own has not shipped that second yet. So a cluster that has had the name looks only at its own past, and at the cluster that its table was restored from. Otherwise exactly one other must fit.

`restore-all --at latest` refuses to start if a name is taken. A second run would find a later second, and finish the first's work with transactions split between the two.

The recovery period counts back from a table's latest restorable second. Counted from now, it would hide what the store still has of a cluster that was lost 35 days ago.

## Checks

`TestTablesAreRestoredToAnySecondOfSplitsCrashesAndAnOutageOfTheStore` trades between two tables through splits, a merge, three crashes of nodes, an election and an outage of the store. It restores eight seconds, four of them in a new cluster, and checks every receipt, deletion and balance against the clients' record. It also passed against MinIO (conda-forge's build of 2025-01-20). OpenTofu's AWS provider turns recovery on, changes its period, and then plans nothing.
