# H20: a failing backup goes unseen, the systemd units can't write a backup folder, and `trust-disks` exits 0 though it may have missed nodes

This bug is open. No fix has been tried yet. Its three tests are marked as expected to fail.

| how it shows | cause | what a fix needs | test |
|---|---|---|---|
| A backup that can't be written stays `CREATING` for ever. `status --check` says that all is healthy, and no metric or alert tells of it. Restores are kept in the same way. | A job never gives up. Its problem goes only to control's log, and to the `Problem` that `heatsink backups` shows. | Jobs that are held up should count in the cluster's health, and have a metric and an alert. | `TestAFailingBackupShowsInStatusAndMetrics`, on real processes |
| Under the units in `deploy/systemd`, `file:///mnt/backups` is read-only. So every backup fails, and as above, unseen. | They have `ProtectSystem=strict` and no `ReadWritePaths`. This was found by reading: the units have never been run. | `ReadWritePaths=-/mnt/backups` for control and nodes. | `TestTheSystemdUnitsCanWriteTheDocumentedBackupFolder`, which reads the units |
| If no control process is elected within 5 s, `trust-disks` prints that it may not have found every node, and exits 0. | It fails only if nobody at all has answered. | A status that a script can tell from success, though the command must still work with control down. | `TestTrustDisksFailsIfItMayHaveMissedNodes` |

Each election of control also starts a backup or restore again, so a long one may never end if elections are frequent (reasoned). That has no test.
