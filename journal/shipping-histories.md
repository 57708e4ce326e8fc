# Shipping histories

To restore a table to any second, its changes must reach the store of backups, and the store must say which seconds are complete. Each partition already [keeps a history](keeping-a-history.md). This page is about getting it out: rounds, cursors, bases and pruning.

The targets were three minutes behind, an hour's backlog in half an hour, 150 objects a second at 30,000 tables on 600 nodes, and bystanders' p99 within 1.1 times.

## A round

Once a minute, control makes one call to each node, with an order for each partition that it leads. The leader logs a command that raises its clock to the date, and ships its rows from a cursor up to that clock. Control then writes one file of links and one manifest.

**Why an idle partition logs anything.** "No change will ever be committed before this time" is a promise that the next leader must keep, whatever its clock says. Only the log can carry it. A promise made ahead, like a lease, would put later writes into the wrong second. Moving a late commit's time would tear a transaction. So an idle partition pays one entry a minute, and reads nothing.

**One cursor for each table, or one for each range of homes.** The first design ticked every partition to a time that control chose, so that one number was the cursor.

| | one for the table | **one for each range** |
|---|---|---|
| Control's clock jumps 50 years | Every table's timestamps follow, for good | Nothing happens: nodes date their own ticks |
| One partition is down, or has a backlog | The round is void for that table, and the others' files are wasted | The others' cursors move |
| A backlog of hours | Must be cut into rounds by time, with no idea of its bytes | A node ships until its time is up, and says where it stopped |
| In the manifest | 8 bytes | About 20 for each partition |

## What is restorable

A partition's answer *closes* a time: the earlier of its clock and its oldest lock's timestamp. A commit time is later than each of its locks, so no change that it has yet to file can be committed by then. Locks now store that timestamp. One from before level 5 has none, and holds the time back until it goes.

The least of a table's closed times is not always complete. The left partition answers. It merges with the right. A lock of the right's commits, and its row is filed under the left's home. The right's hashes then answer, with no lock. So the design waited for a second round, which makes the lag 60 to 120 s, and over 180 after one failed round.

That race needs a change of shape during the round. If every answer has the range and the generation that control knew beforehand, there was none, and the time is restorable at once. Otherwise it is pending until a later round has shipped everything, so a table that never stops splitting still advances. The usual lag is then 0 to 60 s.

Hashes without an answer are asked for again, twice. Between full rounds come small ones, for tables that are new, behind, or about to be deleted. At first a failed round was simply repeated, which would have ticked every partition four times a minute for as long as any one was down.

## The partition proves the cursor

The cursors are only in the manifest, so an old or lost catalog loses nothing. But a cursor can be false in many ways: a salvage, a copy of the cluster, every node on an old disk, rows dropped after a day, a lost manifest, recovery turned off and on between two rounds, a dispute's chosen copy. We began to list a rule in control for each, and found that control can't even see most of them.

So a partition keeps a *mark* of the last command, and checks each cursor against it. Whatever loses rows or changes an item without one drops the mark, and a merge with a side that has none drops it too. One answer, "broken", ends the window, and the next round begins another. A base is linked only by a round in which every partition has shown its mark, so none spans a salvage.

**Lines.** After a power cut, control can't tell whether it is the cluster or a copy of it. So each founding of the catalog writes a *line* of manifests of its own. It asks the partitions which lines their marks name, and goes on from the latest of those. The original carries on with no gap, even if every control folder was lost. A copy finds that the original has shipped beyond its marks, and gets a gap. A gap at every founding would have been simpler, but costs a new base of 45 TB after each power cut.

## The layout

| option for finding a table's sections | what is wrong with it |
|---|---|
| A manifest for each of 64 groups of tables, each round, with everything in it | A fold of one table reads a week of its group's: 10,000 files of 150 KB, even if it is idle. Bases would be listed in each |
| A folder for each table | 500 objects a second |
| **One manifest, and a chain of links for each table** | Chosen. An idle table adds no link. The chain is serial, so every 64th link is a milestone, and 64 stretches are read at once |

Every part is named with its SHA-256 by a later one, so a missing file is never taken for a quiet minute. Old manifests aren't needed, and go within a quarter of an hour. With 30,000 tables of three partitions, a third of them busy, a manifest is 2.4 MB and a round takes control 0.56 s of one core (`BenchmarkARoundOfProduction`, on a busy machine), outside the controller's lock. So the groups went.

Files are 16 MiB and not 4, since reads are of parts. Sections are sorted by hash and end at 1 MiB, so that a fold of a narrow range reads little.

## Bases

A base is a backup with no cut and no summary. The design applied all changes from the least of its segments' clocks. That is wrong if partitions' clocks differ when recovery is turned on: an item's earlier row may be shipped, its later one be from before that home's first cursor, and the earlier then wins. So each segment's own clock says which rows apply.

A new base is due when the changes are 1.5 times the last one's size, counting 16 KiB for each section so that a trickle counts too. At 1.0, bases alone would write 119 objects a second at the peak. Weekly bases let old files go, but for idle tables that would be up to 45 TB a week for nothing, so an unchanged table's base is checked and linked again.

## Pruning

A manifest first lets go of bases and windows that are older than the period, by the date and by measured time. Files are deleted a quarter of an hour later, unless a restore that needs them is announced. Files are filed by period and by round, so pruning lists only folders that it is about to empty, and never 100 million objects.

A line deletes nothing that another line's latest manifest may lead to. It deletes its ancestor's files only after 35 days, and never while that ancestor is still written.

## What the simulation found

Some seeds of six families ship every table, with a store that is often down, orders that come seconds late, shipments that run out of time, and days that pass in 4 s. Each manifest is restored from as it is written, and judged at the end against every row that any replica filed, to the microsecond.

- **A crash.** Trimming divided by the number of shards, which is zero without a stream. It needs two trims and a merge, so no test on real processes would have lived to see it.
- **A late order broke a window.** It came from the line before a founding, didn't fit, and dropped the mark. Now an order of an earlier round than any mark has no effect.
- **A clock that was ahead kept a day's rows.** Partitions trimmed up to the least cursor of the table, since that is safe under merges. One whose clock was 39 hours ahead never got there. Now each trims by its own cursors, and stale ones are told by their round and not by their time.

| planted bug | seeds that caught it, of 12 |
|---|--:|
| `cursor-passes-a-backlog` | 7 |
| `trim-takes-unshipped-rows` | 6 |
| `pruning-forgets-old-bases` | 5 |
| `restorable-past-a-lock` | 1, of the 4 that have many transactions |
| A change of shape goes unnoticed | **0**: the race is too narrow. A test of package `shipped` has the rule |

The benchmark found that control forgot its manifest when a folder was unmounted, and then described tables as having no restorable time.

## Measured

**Lag and objects** (`bench recovery --preset tables`, one run on a machine with three times more work than cores). Six nodes had 300 tables of three partitions, which is production's share, and rounds of a minute.

| | behind at most | objects | nodes' cores, all six |
|---|--:|--:|--:|
| Idle for a minute, without recovery | | | 0.06 |
| Idle for a minute, with it | 56 s | 4, of the last bases | 0.10 |
| 4,500 writes of 1 KB a second, for two minutes | 67 s | 32, with 375 MB | 3.75 |

That is 27 objects a second for 600 nodes, or 37 if nothing compresses. If such a peak lasted all day, 43 TB of rows would call for 29 TB of bases, in files of 4 MiB: 79 more, and about 3 for the bases' small files. **So about 120 a second, and two thirds are bases.**

**Bystanders** (`--parts shipping` and `--parts down`, nine pairs of openings each, rounds of 4 s). The two ran side by side, each on half of an idle 32-core machine, so the p99 without recovery was already 4 to 6 ms. Intervals are of 90%. The opening without recovery always went first, which the benchmark no longer does. No bystander was refused.

| p99 over that without recovery | calm | surge | worst pair, reads in the surge |
|---|--:|--:|--:|
| Shipping | 1.15 (0.97–1.37) | **1.16** (1.04–1.29) | 1.59 |
| The store is down | 1.01 (0.84–1.22) | 1.10 (1.01–1.18) | 1.39 |

In both, the ratio was 1.4 in the surge's first 2 s, while partitions split. With the store down nothing is shipped or ticked, so that is not the cost of shipping. It may be that of having a history, and we haven't found where it arises.

**Again, alone on an idle machine**, at `ce27a20c`: three runs of `--parts shipping --runs 2 --warm-up 2s --calm 4s --surge 7s --ship-every 4s`, each with a new seed, and so six pairs in both orders. No bystander was refused, and no answer was wrong.

| | first | second | third |
|---|--:|--:|--:|
| p99 over that without recovery, in the calm | **1.53** (1.13–2.04) | **1.18** (0.96–1.45) | 1.10 (0.87–1.37) |
| In the surge | **1.13** (0.88–1.45) | **1.23** (1.01–1.50) | **1.18** (0.96–1.44) |
| Reads' p99 in the surge, without and with, ms | 3.24, 3.60 | 2.66, 3.37 | 2.42, 2.86 |
| Behind at most, s | 9.4 | 9.3 | 4.8 |

So the miss came neither from sharing the machine nor from the order. Rounds of 4 s are fifteen times as frequent as the default, which we didn't time.

**A backlog** (`--preset backlog --outage 40s --rate 4500`, on nine cores of a busy machine). The target is half of the outage, so 20 s. An outage of an hour was not run.

At first it took 13 and **21 s**. Shipping is background work, whose pace falls to 8 MiB a second on a node that is slow, and this table has few partitions, so we took that to be the limit. A leader that takes more writes than that would never catch up. So a table that the last round left behind now pays an eighth. One run, with the seed that had missed, then took 6.9 s. What that haste costs bystanders was not measured.

## What is left

- An election of control restarts the bases that are being copied. For a table of terabytes that is hours.
- Nothing reads the changes back until a restore does, so a file that the store has lost goes unnoticed, and spoils the times from there to the next base.
- An export that is stuck holds up all pruning. A restore did too, and now keeps only its base and the rounds from that to its own beginning.
- A node that hangs holds a round for up to 50 s. The other tables then stay within two minutes.
- A cluster that is gone is never pruned, nor what a copy shares with it.
