# H62: with no inodes left, deletes fail and restarts hang

**Found by** an independent tester of disks, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** hang, and broken promise.

**Promises:** P46 (on a full disk "reads and deletes go on"), P38, P39. `docs/runbooks/disks.md`: `DeleteTable` still works, and frees room.

**What it takes:** plain writes with default flags, on file systems whose inodes run out before their bytes. No other program uses the disks. The script uses tmpfs with 150 inodes, which 450 MiB used up. So these nodes took an inode for every 3 MiB; ext4's `largefile4` gives one for every 4 MiB. Only tmpfs was tried.

**Expected:** writes are refused in time, and deleting the big table brings them back.

**Got:**

- With 1 GiB free, writes and `DeleteItem` get a 503.
- `DeleteTable` succeeds, but frees nothing. Writes and deletes on the other table are still refused 45 s later.
- After a restart the nodes stay at `starting`, "waiting for some" room, so **reads stop too**.

The runbook names no file that an operator may delete.

**Runs:** 3 of 3. Control (the bytes run out): 0 of 2.

**Cause:** `room.look` (`internal/node/store/disk/room.go`) counts only `AvailBytes`, so no reserve is kept. A deletion frees nothing until a flush and a compaction have made new files, and `patiently` waits for that for ever. The ballast gives back one inode, which isn't enough. Opening Pebble needs a new file too.

**Elsewhere (by reading):** a user's quota is also invisible to `statfs`. `isNoRoom` expects its EDQUOT, but then not even a ballast has been taken.

**It is open.** No fix has been tried. `TestADiskWithNoInodesCanBeFreed` shows it.
