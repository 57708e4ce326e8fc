package backups

// These are the rarer rules of backups. docs/backups.md has those that an operator needs.
//
// # Jobs
//
//   - A backup that is asked for while the same table's last one is being copied waits for that. Sets don't wait for single
//     backups, nor those for sets.
//   - One access key may have two backups or restores under way for each node, or 50 if that is more, and fewer if other keys
//     have many. A failed backup counts among them until it is deleted.
//   - A partition that takes a transaction during a backup keeps the old version of each item that changes from then on, at about
//     40 bytes more for each write, until its table has been copied. The old versions are dropped if items are deleted from full
//     disks, or if the backup has been failing for ten minutes. The backup then starts over, or its set leaves the table out.
//   - A backup fails if the store loses one of its files just before it is published. A set then leaves that table out. A set
//     also becomes INCOMPLETE if a cluster deletes one of its backups. One that goes in any other way is missed only by its restore.
//   - Control remembers the last 32 failed sets. If a backup failed because this cluster might be a copy, and the original
//     finishes it, both list it as AVAILABLE. Below level 5 a failed backup is called DAMAGED, and a failed set is only logged.
//   - A cluster whose upgrade isn't finished refuses to restore a backup that uses a feature of a later level.
//
// # Deleting
//
//   - A cluster that can write to the store announces its restores there, and no cluster deletes such a backup. If it dies
//     meanwhile, the backup is held until the deleting cluster has seen it silent for ten minutes. The store's clock never
//     matters.
//   - If the store refuses deletions for ten minutes, as a write-once bucket does, control leaves the rest of the set in place,
//     and a schedule tries again later. Such a try gives way to backup-all.
//   - Failed backups, and a lost cluster's unfinished ones, have a data/ID/ and no tables/TABLE/ID, and can be deleted
//     by hand.
//
// A schedule deletes a set once all of these hold:
//
//   - This cluster's schedule made it. A cluster counts as a new one if it has lost its catalog, if every control process has a
//     new address, or if another cluster makes sets in its name.
//   - It is older than the --backup-keep that it records, so that a copy of the cluster with other flags can't delete it early.
//   - It is older than today's --backup-keep too, and enough later sets are complete to fill that time.
//   - The newest complete set still has all its files. If that would be the only one, control must also have verified their
//     checksums within 30 s. So of larger sets, two are kept.
//   - Each of its tables is in the newest set too, or the catalog remembers that it was deleted.
//   - No cluster has announced a restore from it in the last day.
//
// # Point-in-time recovery
//
// docs/recovery.md has what an operator needs.
//
//   - Each partition keeps its recent changes on disk for about 20 minutes, or until they are shipped. Only an item's last change
//     in each second is shipped. Control then writes a manifest, which leads to every file.
//   - Shipping is background work that --backup-rate doesn't limit. A table that has fallen behind may go eight times as fast. A
//     partition that is down holds back its own table, and no other.
//   - A base is a full copy of a table, from which a restore begins. It is made like a backup, but isn't listed with them, and
//     doesn't keep its table from being deleted. A table that hasn't changed is not copied again. An election of control restarts
//     the bases that are being copied. If a partition's clocks are ahead, the first base can't be restored until the others' have
//     reached that time.
//   - An idle table costs one log entry a minute in each partition, and about 100 bytes in the manifest. A node writes one object
//     a minute, and one for each 16 MiB. A base takes about four, and one for each 4 MiB.
//   - A node loads up to four partitions at once, and each can take about 500 MB of memory if all its items have changed.
//   - A name stands for whichever table had it at that time: the cluster's own if it has one or had one then, and otherwise that
//     of the only cluster that has had one. A cluster that is named gives what was shipped under that ID, and nothing later.
//   - In each round's time, control looks for the oldest and newest bases of four tables, and of one for each earlier ID.
//     It looks at all tables once one lacks files. It doesn't look for the files of changes.
//   - Files are deleted once they are older than the period, both by the date and by the time that control has measured, so a
//     clock that jumps ahead deletes nothing. A deletion that is refused is tried again every 15 minutes. The files that an
//     export needs stay, and so do those of a restore by a cluster that can write to the store.
//   - A copy of a cluster has manifests of its own, and neither deletes what the other needs.
