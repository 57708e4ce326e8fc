# D343: a set is still listed as complete once one of its backups has been deleted

**Found by** an independent reader.

**How it showed.** After `DeleteBackup` of a member, `heatsink backup-sets` showed the set as `AVAILABLE`, with every table done. Only `restore-all` found out. The schedule checked its newest set, but counted any other such set among the complete ones that let an older one go.

**Cause.** A set's summary is written once, as it ends.

**Fix.** Listing or describing a set compares its members with the backups that exist. One that is gone counts as missed, and the set as `INCOMPLETE`. The schedule sees the same. A set whose list of tables can't be read is listed as `DAMAGED`.

**What we rejected.** Rewriting the summary at the deletion. Any cluster or release may delete a backup, a full store takes no write, and two deletions would race.

**Cost.** Each such call lists `tables/` once, and reads each set's list. With 10,000 tables and seven sets, that is 70 pages of S3's listing. It was not timed.

**Test.** `TestASetIsIncompleteOnceOneOfItsBackupsHasBeenDeleted`.
