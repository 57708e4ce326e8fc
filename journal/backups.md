# Backups

The only way to copy a table was a `Scan`, which spends the table's budget, competes with its players, and has nowhere to go.
We wanted a copy that nodes write side by side, that survives whatever the cluster does meanwhile, and that a new cluster can read.

One design was built. The alternatives below were reasoned about and not run, except where a figure is given.

## What is copied

| | for | against |
|---|---|---|
| Pebble's checkpoints | No reading: files are linked | A node's files mix all its tables, three times over, and restore only onto the same layout |
| Raft snapshots, as for a rebuild | The code exists | They carry request IDs and expiry entries, and tie the archive to the disk's format, which changed on the day that this was written |
| **Items, in hash order** | Restores into any layout | Everything is read and written once more |

The promise is for each key, not for the table, so no timestamp or barrier across partitions is needed. But a key is a *partition* key, and its items must be of one
moment. So the unit is a *segment*: a range of hashes read from one engine snapshot, ended only between two hashes. It ends after 64 MiB, which bounds both what a failure
costs and how long a snapshot pins old versions. A segment is cut into files of 4 MiB wherever they fall. That makes every transfer a single `PUT` or `GET`,
with no multipart uploads to clean up, and lets a reader check a whole file before any of it reaches a log.

A leader that has been replaced without knowing it would copy stale items. So it first logs an empty entry, and looks once that is applied. A round of heartbeats, as for
a strong read, would save one write for each segment, but would put a second kind of waiter into the path of reads.

## Accounts are kept by hash

The first sketch tracked partitions, and needed a case each for a split, a merge and a move. Tracking the *hashes still to do* needs none: ask whoever leads the first of them,
and subtract what it says that it did. Merges landed after this was written, and it took no change. The same loop drives restores.

A paused node never answers, and the connection's keepalive takes 50 s to say so. So a call is cancelled once its partition has another leader.

## Where the state lives

A finished backup is known only to the bucket, since it must outlive the catalog. A job under way is in the catalog, since that is the only place with fencing.
Keeping jobs in the bucket too was tempting, and fails: a deposed control process could finish its own attempt, and then sweep away the files of its successor's.
So files get random names, each attempt writes its own manifest, and one commit to the catalog picks the manifest that counts. Only then is the summary written, and the rest swept.

Progress is not saved, so an election in control starts the job over. That is the cost of simplicity that we are least sure of: at the default pace, a terabyte on six nodes takes three hours.

No job fails for good, but for [three later exceptions](backup-writers.md): a founding of the catalog, a file that is lost once sealed, and a restore whose backup is deleted. A store that is down, a folder that isn't shared and a damaged file all look alike: the job waits and says why, and deleting it gives up.
DynamoDB makes a table whose restore fails vanish. That would leave an operator nothing to read, and would throw away hours of loading for one file that can be put back.

## Restoring

| | against |
|---|---|
| Ordinary puts | They are bound by the ceiling, so a partition of 1 GiB takes 35 minutes, and each leaves a request ID behind |
| Each replica ingests the files itself | Three downloads, and replicas that agree only if all three read the same bytes |
| **The leader logs the items, 64 KiB at a time** | Everything is written twice, to the log and to the store |

The danger is a late loader: a node that wakes after the table has opened, and puts an old item over a client's write. Loads apply only while the partition's logged settings say
`restoring`, and routers can't find the table until every partition has logged that it no longer is. That reuses the wait that a change of budget already has.

The first version read each item's old row while applying, to keep the counts exact when a piece is loaded twice. Applying then stopped reading the disk altogether, so loads now
write blind, and a census corrects the counts afterwards.

## Speed

All on a shared machine with a load average over 100: 12 cores of its own, six nodes, disks in memory, 400 MB in items of 1 KB, the mean of two copies (`BenchmarkCopying`, at `16a71c4`).

| store | `--backup-rate` | backup, MB/s | restore, MB/s |
|---|---|--:|--:|
| folder | 16, the default | 85 | 79 |
| `gofakes3` | 16 | 68 | 79 |
| folder | no limit | 702 | 122 |

Beside a tournament, backups ran at 37 to 62 MB/s. At the default pace a node spends 0.11 of a core: a third on compression, and an eighth each on reading, summing and writing.
`heatsink import` wrote 8,500 items of 1 KB a second on busy cores, was interrupted, resumed, and left exactly its 400,000 items.

## What it costs bystanders

The target is a p99 within 1.1 times. **It is missed here, and we haven't found why.** No bystander was refused in any run.

The first runs, of tournaments with and without a backup, told nothing: their ratios were 1.0 to 2.5 without and 0.6 to 4.5 with. So `heatsink bench tournament` got `--backup`,
which starts backups at a known moment, and we ran it with no surge. Each row is three short runs pooled, with six nodes, the routers and control on eight cores while some 20 others were busy.

| | calm p99, ms | with backups | ratio, and its 90% interval |
|---|--:|--:|---|
| no backup | 3.5 | 2.4 | 1.17 (0.68–2.00) |
| as it is | 4.4 | 11.0 | 2.59 (1.93–3.49) |
| the same, again | 5.5 | 9.2 | 2.16 (1.72–2.70) |
| at `--backup-rate 4` | 2.2 | 3.4 | 1.45 (1.06–2.00) |
| exports take turns | 3.2 | 6.4 | 2.16 (1.81–2.57) |
| and files are written in pieces | 5.5 | 6.3 | 1.79 (1.15–2.78) |
| the same, again | 3.2 | 6.1 | 2.68 (2.08–3.43) |

The slow requests lost their time between processes, and not in a shard's queue or at the disk. Two guesses did not hold:

- *Garbage from the compressor's buffers.* A node collected once in 15 s of backups.
- *Bursts.* A node's four exports share one pace, so they end their files together, and each file is a write of 4 ms. Taking turns, and writing in pieces, left the ratio where it was, though
  the p99 itself was lower. That is too little to keep them for, and they are in `experiments/backups`.

What is left, and was not tested, is that six nodes on eight cores that were already half busy simply wait for a core. A run on separate machines would tell.

## One key took every place

The catalog held at most 100 jobs, whoever had asked. A key for one table took them all, and nobody else could back up or restore.

A limit for each table would not hold a key that may create tables. A fixed limit for each key is either too small for an operator who backs up thousands of tables, or lets a few keys take everything.
(Both reasoned.) Now a key may start a job while it has fewer than there are places free, and may always start its first. So the bound is 100 and one for each key.

That alone let the second key in and left it waiting, because a node serves calls in the order that they come. In `TestOneKeysBackupsDoNotShutOutAnothers` its small backup began behind 50 others, and 48 of
those had ended by the time that it had. Control now keeps at most four calls of one key at a node, as many as the node works on at once.

## The library

The AWS SDK for Go, which the tests already use, finds credentials wherever operators keep them. `gocloud.dev` would have brought folders too, but we need their files and
directories synced, which takes a hundred lines of our own.
Tests run against `gofakes3`, which checks no signature. Nothing has been run against Amazon's own service.

## The exact rules

These details were moved out of [the manual](../docs/backups.md), as they stood in 0.3.

- If a folder hangs, each call on it is given up after 2 minutes and tried again. Only backups and restores wait.
- When a store turns a key down, a process looks for credentials again. Every upload has a `Content-MD5`, which a bucket with a retention period requires.
- Against `--backup-rate`, a request ID counts for about 170 bytes, and a small item for 128 bytes extra. Six nodes backed up and restored about 80 MB a second.
- Splits, merges, moves, failovers and elections of control cost a backup or a restore only the pieces in hand, of about 64 MiB each.
- Access keys share 100 places for that work. A key may start more while it has fewer than are free, so one key gets 50 and the next 25. A key that has none under way may always start one. At each node the keys take turns, so one key's many backups slow another's no more than a single large one would.
- A restored table knows the request IDs of the backup's last 26 to 52 minutes. Under its old name, it refuses late copies of other writes to the deleted table.
- Control works on one set at a time, and on up to 50 of its tables. A second `backup-all` waits for the first.
- A cluster that restores from a set says so by writing to `restoring/` in the store.
- A deleted backup leaves an empty file, `deleted/ID`, so that a control process that was paused while it published the backup can't bring it back. To bring one back on purpose from a copy that still has its files, remove that file there.
- The cause of a hold-up is in the elected control process's log, and in a field `Problem` of `DescribeBackup`'s `BackupDetails` and `DescribeTable`'s `RestoreSummary`. SDKs drop fields that they don't know, which is why `heatsink backups` exists.
  The metric `heatsink_control_backups_held_up` counts such jobs.
