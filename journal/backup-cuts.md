# Backups that hold whole transactions

## The problem

Each leader copied its partitions when its turn came, so a transaction that ran between two copies was in one and not in the other ([K1](bugs/k1-half-a-transaction-in-a-backup.md)).
A set of 30,000 tables is copied 50 at a time and may take hours. Meanwhile leaders die, and partitions split, merge and move. No write may wait for any of it.

## Options

Only the last was built. The others were judged on paper.

| option | why not |
|---|---|
| Stop transactions while all leaders take snapshots. | One partition without a leader stops everybody. The snapshots must then last for hours, and one that dies with its node can't be taken again. |
| Have all three replicas hold a snapshot of Pebble from one log entry on. | A rolling restart or a move loses it, and a whole set must start over. A snapshot also pins every other table's overwritten data on the node. |
| Keep versions of all rows, with timestamps. | Every table would pay all the time, and the row format would change. |
| Copy loosely, and ship a log of the transactions to repair the copy. | The log grows with the traffic, a hot key's most of all. A table could not be published before the whole set had ended. |
| Number the cuts, copy locks and commitments with the items, and settle them at the restore. | This was the first plan. The anchor may be in a table that isn't in the backup, and commitments are forgotten within milliseconds. It also doesn't say how a new leader gets the items as they were. |
| Number the cuts, make each attempt name one, and keep old rows in the partition itself. | Chosen. The format of backups, the restore, commitments and settlement all stay as they were. |

## The design

It is Lai and Yang's distributed snapshot, in which a message carries its sender's colour, with copy-on-write in place of a frozen view.

- Control gives a backup, or a whole set, a **cut**: a number that it commits before any node hears of it.
- A partition's replicated state says which cut it is at. It only moves on, by a log entry that raises its fence.
- A router gives each attempt the latest cut that it knows of. A partition that is behind logs that cut before it evaluates a PREPARE or DECIDE. One that is ahead answers VOID with its own number, and the router tries again, as it does for an epoch.
- A cut has three stages. It is MADE when a backup first asks for the partition, KEPT from the first transaction after that (or from the one that brings the number), and RELEASED when control sees that nothing needs it.
- While a cut is KEPT, each item's first change also stores the old row, and each new request ID stores its name. The leader puts both in the write's own log entry, so applying still reads nothing.
- To copy, a leader logs the cut, waits for the locks that are there by then, and takes a snapshot. It reads old rows in place of new ones, and skips the named IDs.

A table with no transactions never gets past MADE, and stores nothing. Its cut slides: whenever it is copied, no transaction has come since.

Sets and a table's own backups have separate cuts, called scopes. With one sequence of numbers, a partition would need a version of each row for every open backup, and a sweep to collect them.
With two scopes there are at most two, and each is dropped as one span. The price is that a table's own backups take turns. All that have waited share the next cut.

## Why it is safe

Take a backup at cut *n*. Call an attempt *early* if it names a lower number, and *late* otherwise.

1. **An attempt has one side everywhere.** A step takes effect only if the partition is at exactly the number that it names. It was evaluated at that number, and any move since would have raised the fence. An attempt that is all in one entry takes the number of its partition.
2. **The copy has every early attempt that ever commits.** Once a partition has logged *n*, no early PREPARE or DECIDE takes effect in it. So an early attempt that commits has by then been decided there, or holds its lock there. The copy waits for those locks. A lock remembers its number, so its commit leaves no old row and no name. No old row was stored before it either, since the item has been locked since before the cut.
3. **The copy has nothing of a late attempt.** Its steps wait until the cut is KEPT. So its change finds an old row stored, or stores one, and the same entry names its ID.
4. **Each item shows a prefix of its history, with just that prefix's IDs.** Plain writes are hidden too while the cut is KEPT, and none is hidden before. So does each partition key: while it has an early lock, its plain writes aren't hidden, and its late steps and expiry wait (D160). A retry that records its ID again adds no name, so the ID stays on the side of its write.
5. **Faults change none of this.** Cuts, locks and old rows all go through the log, and the last two are filed under their hash. A split copies the state. A merge first moves both sides to the later cut. So every leader of a hash, at any time, gives the same transactions.
6. **Control can't make a backup wrong.** The partition alone judges whether it can still give a cut. If it has released it or gone on, the copy fails. A table's backup then starts over at a new cut, and a set leaves the table out. Numbers begin with the catalog's founding, so an old catalog issues none again.

Every write that was acknowledged before the call is in the backup, since nobody knew *n* until after the call.
VOID is final, as a router that aborts on it needs: numbers never fall, and a released cut still voids earlier attempts.

## Why nothing stays behind

Leaders report their cuts, and control tells them to release any that is KEPT and that no job or set needs. That covers a backup that was deleted, a catalog that has forgotten it, and a transaction that comes a week later to a cut that is still MADE.
A job that has failed for ten minutes no longer counts. A leader also releases its cut when a delete comes to full disks, because deletes must free room.
While control is down nothing is released, so a partition that keeps a cut goes on doing so.

## What it costs

- One log entry for each partition and backup, as before. Where there are transactions, up to two more. Each makes the writes in flight be evaluated again.
- One void attempt for each router, table and cut. It costs no budget, but what it has prepared pays the ceiling twice.
- While a cut is kept: a lookup for each change, the old row once in the log and once on disk, and a name for each write.

In the simulation, with three backups running back to back beside 500 transactions a second on one hot key, 100 between cold keys and 300 plain writes (`TestBackupsWithoutAPauseGetNobodyRefused`), nothing was refused:

| | p99 before | p99 during |
|---|---|---|
| transactions on the hot key | 11.7 ms | 14.2 ms |
| transactions between cold keys | 7.8 ms | 11.8 ms |
| plain writes | 4.2 ms | 4.2 ms |

The medians didn't move. It has not been measured on real disks, nor with 30,000 tables.

## What a set can't hold

A table that is created after the set has listed its tables, is deleted before its turn, or is left out, isn't in the set. The others still agree with each other about every transaction.
