# D105: control took a folder that it failed to list for an empty one

**Found by** an independent tester of the libraries that hold data, at `abcc0f6f`.

**How it showed.** After one failed listing, control founded an empty catalog, and deleted the intact one. Every access key was lost.

**Cause.** `logDirs` dropped its error, and etcd's `wal.Exist` answers no to any error.

**Fix.** Only `ErrNotExist` means that something is absent. Reading etcd's source for the same mistake found more:

| call | what a failure meant |
|---|---|
| `DBFilePath` | that no snapshot waits to be installed |
| `fileutil.Exist` | that a log was not overruled, and could be deleted |
| our `membersIn` | that a log disproves no mark |
| our `verifiedCopy` | that the leader's database is damaged |
| `wal.Exist` in etcd's own start | that a resuming member may found a cluster. It is now always told that its cluster exists |

**Tests.** `TestAFolderThatCannotBeListedIsNotTakenForEmpty`, and `TestNoFailedCallCostsTheCatalog`, which fails the calls that a real process makes on its folder, in turn. Without the fix it loses keys in one mode, and waits for ever in two. CI fails every fifth call, and the seed picks which. It loses no unsynced page.

The mode `--owner` of the tester's script waited for control to serve from a folder that it may not read, which no right fix can do. It now wants control to wait and to name the error, and then to serve every key once the folder is given back.
