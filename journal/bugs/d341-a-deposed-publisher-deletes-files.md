# D341: a deposed control process can destroy a backup that its successor has written again

**Found by** two independent readers. It was not shown on real processes.

**How it would show.** A control process is paused while it publishes a backup. Its successor finds that the backup has lost a file, or starts from an old catalog, and writes it again. The first then wakes. It puts its own summary over the successor's, and deletes every file that its own manifest doesn't list. The backup is `AVAILABLE`, and can't be restored.

**Cause.** Publishing is safe to repeat only for one manifest, and one ID could get two.

**Fix.** A backup is sealed at most once. One that then loses a file fails, or its set goes on without it. A catalog that has gone back has a new founding, which [writes nothing under an earlier one's IDs](../backup-writers.md).

**What we rejected.** Listing the files before a last check of the term would spare the successor's files, but not its summary. That needs a conditional write, which folders on NFS and some stores lack.

**Cost.** A file that is lost in the moment between sealing and publishing now costs the backup. Before, it was copied again once.

**Tests.** `TestABackupThatLosesAFileOnceSealedIsNotWrittenAgain`, `TestBackupsOutlastAnElectionButNotAFounding` and `TestADeposedPublisherHarmsNothingThatItsSuccessorHasPublished`.
