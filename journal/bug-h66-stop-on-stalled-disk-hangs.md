# H66: stopping a node hangs on a stalled disk

**Found by** an independent tester of disks, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** hang. It is minor: the cluster serves on without the node.

**Promises:** P39, P46. `docs/runbooks/disks.md`: a node "exits if the stall lasts 30 s".

**What it takes:** a disk's writes and syncs stall. An operator sends SIGTERM 5 s later, as `systemctl restart` would.

**Expected:** the node exits, at the latest 30 s into the stall.

**Got:** it logs `stopping`, and 60 s later it is still running, with `/healthz` at 200. It never logs that it is exiting.

**Runs:** 2 of 2. Control (no SIGTERM): 0 of 2; the node gave up after 30 s.

**Cause:** `serve` in `internal/node/node.go` ends `life` after the handover, and then waits for all tasks. `watchStalls` (`internal/node/health.go:37`) ends with `life`, while the syncer stays stuck in the disk. So nothing watches `tasks.Wait`, nor the seal and `disk.Close`, which follow it.

**It is open.** No fix has been tried. `TestAStopEndsOnAStalledDisk` shows it.
