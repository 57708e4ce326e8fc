# H181: a backup can't be deleted for 10 minutes after release 0.3 has ended its restore

**Found by** an independent tester of the operator's tools, at `b12e3428`.

**How it showed.** During an upgrade, this release's control began a restore, and a process of 0.3 took over and ended it. Once this release led again, `DeleteBackup` said that another cluster was restoring the backup. There was only one.

**Cause.** 0.3 doesn't withdraw [the restore's notice](d124-schedule-deletes-set-being-restored.md), and control knows its own notices only by its running jobs. The notice lapses after 10 minutes.

**How it ended.** [No release runs beside 0.3 any more](../oldest-level.md), and 0.4 withdraws its notices. One that 0.3 has left still lapses after 10 minutes.

No other fix was built. The notice has its table's ID, which the catalog knows. But a copy of the cluster that was made during the restore writes the same notice, and its backup would then be deleted under it.
Such a copy renews the notice each minute, so a notice with a known ID could lapse after two. That would only shorten the wait.
