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
//     also becomes INCOMPLETE if one of its backups is deleted.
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
//   - A lost cluster's unfinished backups have a data/ID/ and no tables/TABLE/ID, and can be deleted by hand.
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
