# Backups, imports and upgrades, checked from outside

The changes after 0.4 to [levels](oldest-level.md), [restores](restored-tables.md), [backups](backup-writers.md), [imports](imports.md) and the catalog were tried on real processes, by a tester that wrote none of them. It followed the manual, and checked every answer that its clients got. Clusters had three nodes, on four busy cores. Each case ran once unless a count is given, so this shows what can happen, and not how often.

## What broke

| | what happened |
|---|---|
| [H400](bugs/h400-a-killed-follower-must-join-anew.md) | Two fixes met. One had a killed control process take part in a new founding, and the other has every founding fail the backups that are being made. A second kill during that founding left a majority down. |
| [D401](bugs/d401-an-overtaken-copy-says-delete.md) | A copy that woke after another had finished told its operator to delete the table, which was in use. |
| [D402](bugs/d402-any-answer-ends-a-scan.md) | A source's answer that was no page gave "copied and verified 0 items". |

All three are fixed. No write was lost or applied twice.

## What held

**Rolling from 0.4.** The load was counters whose every result was checked, transfers in transactions, and replays of earlier IDs, on one table with a global index and one that was throttled. A schedule made sets throughout.

- Control, nodes and routers were rolled in that order and in reverse, then back to 0.4 in either order, then forward again to `--finish`. In three runs every replay got its first result, and no counter or sum was wrong.
- In one of those, every mix also made a backup and restored it, and the commands of both releases read the history, status and sets.
- A backup, a set and a restore were held up by their store while control changed release in both directions, while everything did, and across `--finish`. All ended whole. The restore was of a table that 0.4 had restored twice, whose record has fields that are now reserved.
- A cluster of 0.4 with no tables counted as founded after a roll, a reboot of control, and the loss of control's folder, with old nodes or new. `heatsink found` refused each time. One whose catalog was lost within about a second of its first start waited for an operator instead, since its nodes had no deposit yet.

**Stopped clusters.** Folders of 0.2, 0.3 and 0.4 opened whole, with and without their marks, and with and without tables. So did their backups, and sets of 0.3 and 0.4 in a new cluster. A retry from before the stop got its first result. Only the tables that the manual names refused writes.

**Restores.** Updates under SDKs' IDs and UUIDv7s, and transactions across two tables, were retried after restores under the same name, in a second cluster, and through another name and a split in a third. Transactions were also retried beside a partner that had been restored from before them, or made anew. Nothing applied twice, and every table took new writes at once.

**Control.** A backup was held up while control processes were killed, stopped or paused: the leader, two, or all at once, with one process or three, for 110 s in each of four runs. Three of the runs slowed the log's writes. A client changed a tag and read it back throughout. No change was lost, and only H400 failed a backup. After its fix, a follower was killed 10 times as it caught up by a snapshot, beside a dead leader, and resumed each time.

**Failed backups.** After a reboot and after a lost catalog, they were listed as `FAILED`, could not be restored, and didn't keep their table from being deleted. Deleting one left only its tombstone. The schedule went on at once.

**A shared store.** A second cluster, of this release or of 0.4, restored a backup while the store's dates were a day behind, a day ahead, or stood still. `DeleteBackup` and `backup-sets delete` were refused, also just after a restart of control, and the schedule let the set outlive its keep. All six restores ended whole, and each backup could then be deleted.

**Imports.** These ended with the right items, tags and budgets:

- two runs at once, from one folder and from two
- a run that was paused while another finished and the application deleted every item. None came back
- a table that was replaced in mid-import by its own backup, and one that was remade while a router was paused
- a catalog that was lost in mid-import, and again just after the end
- a copy of five tables that was killed eight times, in four folders
- a source that orders attributes and sets, and spells numbers, differently in each answer
- items of 400 KB into a table of 5 units, and one key in three spellings

## Left alone

- An import that is resumed with flags for the other billing mode takes the table's mode for an operator's change, and leaves the raised budgets. It prints them.
- An overtaken run goes on sending repeats for up to a minute before it notices.
- `backup-sets delete` is refused while another set is being made, even for one that has failed.

## Not tried

A copy of a running cluster, system call filters and one table's history were only run through the scripts that had first shown their bugs, and read. Nothing waited out the 25 or 41 minutes of a restored table, or the 10 of a notice.
