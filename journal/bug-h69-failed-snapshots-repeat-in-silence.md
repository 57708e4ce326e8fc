# H69: on a file system without hard links, a refill fails again and again in silence

**Found by** an independent tester of the libraries that hold data, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** hang. It is minor: such file systems are rare on servers.

**Promises:** P74, P37, P55.

**What it takes:** a node that needs a snapshot of over 256 KiB is on a file system whose `link` fails with EPERM, which is how Linux reports one without hard links. Only the test's disk was tried.

**Expected:** the node is refilled, or says what it lacks.

**Got:** after 75 s the partition is still unhealthy. The node has received 820 MB for a partition of 10 MB. `/readyz` gives 200, `status` says "1 replicas moving", and no process has logged the error.

**Runs:** 2 of 2. Control (`link` fails with ENOTSUP, and the files are copied): 0 of 2.

**Cause:** `internal/node/store/disk/installs.go:52` counts on Pebble's `LinkOrCopy` to copy, but that doesn't after an error of permission. The receiver only returns the error (`internal/node/snapshots.go`, `receive`). The sender logs it at the debug level (`internal/node/shard/snapshot_sender.go:97`), and sends everything again.

**Elsewhere (by reading):** any other lasting error in creating or writing a staged file, EIO included, is as silent.

**Fix:** log a failed staging on the receiver, and try one link at the start.

**It is open.** No fix has been tried. `TestARefillNeedsNoHardLinks` shows it.
