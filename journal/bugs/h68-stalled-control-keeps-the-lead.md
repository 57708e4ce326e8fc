# H68: a stalled disk under the elected control process can stop control for 32 s or more

**Found by** an independent tester of the libraries that hold data, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** broken promise (service).

**Promises:** P36, P46 (a stalled disk takes a process out of service).

**What it takes:** the syncs of the elected control process, one of three, begin to hang between a change and etcd's commit of it to the database, up to 0.1 s later. A call that only reads must come before the next change. On an idle catalog, none of 14 stalls at random moments fell there (`rig/control-stalls`).

**Expected:** another process takes over in about a second, as it does if the stall begins just before a change.

**Got:** nobody takes over until the stalled process gives up and exits, 32 s later. Meanwhile `ListTables` gets a 503 and `CreateAccessKey` a 500, each after 15 s. If only the database's sync hangs (`--one-file`), nothing notices: control was still down after 90 s, with no warning.

**Runs:** 3 of 3 (32 to 37 s); `--one-file` 2 of 2. Control: 0 of 2 (under 2 s).

**Cause:** `internal/control/catalog/disk.go:26-28` assumes that the leader's "next write will hang and stop its heartbeats". But etcd shuts out readers while bbolt commits (`storage/backend/batch_tx.go:356`). The read by which `Commit` proves its term (`term.go:162`) waits for that lock, whatever its timeout. Control commits on one goroutine, so no next write is ever made. Raft never touches the disk, and its heartbeats go on.

**Fix.** The probe of the disk now also takes the lock that etcd's readers wait for, so a database whose sync hangs counts as a stall. A process that has stalled and still leads hands the lead to another voter, and answers nothing for the term that has ended. The watch now lasts through a stop too, as a node's does.

The first idea was to hand over when a commit outlasts its timeout. That takes 5 s from the first call that suffers, and would not notice a follower's stall at all.

**Cost.** A rewrite of the database that shuts readers out for 2.5 s now causes a handover too. Control is still down for 3 to 5 s.

**Test.** `TestAStalledControlProcessHandsOver`, which is the tester's script in both its forms. Control served again after 4.0 s in each.
