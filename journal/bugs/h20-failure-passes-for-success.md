# H20: a failing backup went unseen, the systemd units couldn't write a backup folder, and `trust-disks` exited 0 though it may have missed nodes

## A backup or restore failed for ever, unseen

**How it showed.** A backup that couldn't be written stayed `CREATING`. `status --check` said that all was healthy, and no metric or alert told of it.

**The cause.** A job never gives up, and its problem went only to control's log and to the backup's own description.

**The fix.** Jobs with a problem are part of the cluster's status, so they fail `status --check`, and have a metric and an alert.
A problem used to be cleared whenever the job advanced. That would have hidden a job which copies everything, finds the result wrong and starts over. Such a job now counts as held up until it ends.

**The cost.** One tenant's restore of a damaged backup fails the check for everybody, until it is mended or deleted. A failover during a backup fails it until the next segment is done.
Problems are kept in memory, so after an election one shows only when the job has failed again.

**The tests.** `TestAFailingBackupShowsInStatusAndMetrics`, `TestARestoreThatKeepsStartingOverStaysHeldUp`, and the alert's cases in `alerts_test.yml`.

## Each election of control started it again

**How it showed.** With terms of 8 s, a backup that needs 64 s never ended, and never had a problem to show.

**The fix.** Finished segments are written to the catalog, under `backup-progress/`, by the commit that the job waits for anyway when it asks who leads. A successor copies only the gaps.
If the recorded files turn out to be gone, or the items loaded don't add up, the progress is dropped.

**The cost.** At most four records a second for each job, which together are the size of the backup's manifest. They are deleted when the stage ends.
A term must still outlast one segment: by arithmetic, 16 s for four of 64 MiB at the default rate.

**The tests.** `TestBackupsAndRestoresEndThoughNoTermOfControlIsLongEnough`, `TestABackupWhoseRecordedFilesAreGoneStartsOver`.

## The systemd units

They had `ProtectSystem=strict` and no `ReadWritePaths`, so `file:///mnt/backups` was read-only. Those of control and nodes now name it.
This was found and fixed by reading: the units have never been run. `TestTheSystemdUnitsCanWriteTheDocumentedBackupFolder` reads them too.

## `trust-disks`

**How it showed.** If no control process was elected within 5 s, it printed that it may not have found every node, and exited 0.
With every control process down it didn't even say so, though it then found only the nodes that were linked to the named one by shared partitions.

**The fix.** Failing whenever control is down would have been honest, but the command is meant for just that case. So each node now keeps control's last list of all nodes in its store, and gives it to the command.
The command tells everybody that it finds. It then fails if nobody gave it such a list, or if a node didn't answer which control or a peer still hears from.
At first it failed after the old 5 s. `TestAFounderThatWasDoneWithoutRejoinsWhenItWakes` showed that an election beside a paused process can take longer, so it now keeps asking for 30 s before it fails.

**The cost.** Each node is sent the list, and syncs it, whenever a node joins or is removed.
By reasoning only: with control down, a node is still missed unnoticed if it joined after every node that answers last heard from control, and shares no partition with any of them.
So is one that only the operator's machine can't reach, if it has no peer that answers. A control process that doesn't answer is named, and taken to be down.

**The tests.** `TestTrustDisksFailsIfItMayHaveMissedNodes`, `TestTrustDisksSucceedsOnlyIfEveryRunningNodeWasTold`, `TestTrustDisksWaitsForASlowElectionRatherThanFail`, and on real processes `TestTrustDisksFindsEveryNodeWithControlDown`.

**Attacked, and held.** 300 backups and restores ran against fake nodes, with segments of random length, steps that failed or ended after they were given up, terms of under 8 s, commits that were lost or of unknown outcome,
and a catalog that was rolled back in mid-job. Every backup counted each item once, every restore loaded every item, and none had to start over. The table had one partition, and the segments no files.
