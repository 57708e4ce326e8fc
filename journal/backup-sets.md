# Backup sets: all tables at once, on a schedule

## The problem

Backing up a cluster took a loop over `CreateBackup`, and restoring it another over `ListBackups`. That lost tags, time to live and deletion protection, as in DynamoDB.
Nothing said whether the loop had reached every table, or which backups were of tables that had since been deleted. Each page of `ListBackups` also lists the whole store, so at 30,000 tables the loop is quadratic.

## The options

These were reasoned about, and only the chosen ones were built.

| question | rejected | chosen |
|---|---|---|
| Who makes a set? | The command: a schedule would need the same logic again in control. | Control, one set at a time, with one access key's share of the jobs. |
| Where is its list? | In the catalog: a record for each table and set, lost with the cluster. | In the store. The catalog has one record with a place in that list, which moves in the commit that starts the jobs. |
| Who gives a restored table its settings? | The command, by later calls: a second run can't tell a time to live that was never set from one that a user turned off. | Control, in the commit that ends the loading. The table records its backup, so the command needs no checkpoint. |
| What if a table is down? | Waiting, as a single backup does: one lost partition would end all backups. | Ten minutes' wait, and then an `INCOMPLETE` set. |
| What has expired? | Age alone: a week of failures, or one jump of the clock, would delete everything. | Age, and enough later complete sets, by a sequence number. The price is that one table that stays down stops all deletion. |
| How is another cluster's restore noticed? | A lease with a date, which compares two clusters' clocks. | A file of random bytes, which must stand unchanged for a day of one control process's monotonic clock. |

## Figures

There were 3,200 tables of one item, in a folder, with three nodes and three control processes on three cores of a busy machine. Each figure is from one run, and rough. Every restored table's item, tag and time to live were checked.

| | time |
|---|---|
| `backup-all` | 16 s, or 18 s with the elected control process killed |
| `restore-all` after a first run was killed at 5 s, with 48 tables in hand | 277 s |
| the same with 512 in hand | 30 s |
| `restore-all` with nothing left to do | 1.3 s |
| deleting the set | 8 s |

The wrong guess was that a restore's time is its job's, so that the command should hold as many tables as it may have jobs. The job took about 70 ms.
A table that keeps its name in a new cluster then waits about 4 s for late copies of old writes to be barred, and holds no job meanwhile.

## What is left

- Each deleted backup leaves an empty file in `deleted/` for good: 30,000 a day on a daily schedule. Nothing lists that folder, but a file system's inodes can run out.
- A job that failed once and then waits ten minutes for its turn at a node counts as making no progress.
- The tables of a set are of different moments, so a set can hold part of a transaction.

## More jobs for a large cluster

A set ran 50 jobs at once, whatever the cluster's size. It now runs two for each node. In `heatsink-lab scale control --trials backup`, with 600 stand-in nodes and 30,000 tables, **208 nodes were busy, against 138**, in one run each. Control took 1.0 cores, against 0.8.

The aim was every node, so that is a miss, and it isn't traced. Our guess is that the jobs collect at the slowest nodes: a job ends only when its last node has served it, and those that wait for a busy node keep their places. Then a job should be started for each idle node, and not by count. [It has since been traced](cheaper-repairs.md#a-backup-of-all-tables).
