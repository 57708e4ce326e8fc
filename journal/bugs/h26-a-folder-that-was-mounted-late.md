# H26: a backup never ended if control's folder was mounted only after it had begun

Found by a tester.

**How it showed.** The shared folder wasn't mounted on the elected control process's machine when `CreateBackup` came, and was 3 s later. The backup was still `CREATING` after 150 s, and `status --check` failed all the while.

**Cause.** Control writes a marker that nodes must see before they write. It did so once, beneath the mount point, and then retried only the nodes' steps.

**Fix.** It writes the marker again after a step has failed.

**Cost.** One empty file is written for each failed step.

**Test.** `TestABackupEndsThoughItsFolderWasMountedOnlyAfterItBegan`.
