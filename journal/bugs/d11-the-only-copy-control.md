# D11: control replaced the only copy of the catalog with an empty one

**How it showed.** Two control processes had empty disks, and the third a damaged log beside a sound database. One of the two founded an empty catalog, in which the first access key was valid again. The third joined it, and deleted its folder.

**The cause.** Only the would-be founder asked whether it had a damaged log. And a process that had joined deleted all its other folders, whether or not it could read them.

**The fix.** A waiting process tells the others of a damaged folder, and nobody founds an empty catalog while one does. Each says in its `/readyz` where that folder is.
A folder that can't be read is never deleted: it is renamed `damaged-*`, and `docs/operations.md` gives the way back. A sound log is renamed before it is deleted, so that what a crash leaves of it doesn't pass for a damaged one.

The same fault had another case. A process that the others had done without deleted its sound log when it returned, though after a mistaken `trust-disks` that is the only copy of the latest changes.
A log is now deleted only for one of the same cluster, or of a founding in which its process took part. Any other is renamed `overruled-*`.

**The cost.** A folder that is set aside takes about 130 MB and its database until an operator deletes it. An old log is read once more before it is deleted.
`trust-disks` doesn't end this wait, as it never did with one process: an operator puts back a copy, or removes the folder. No command makes a catalog from a sound database whose log is damaged.

**The tests.** `TestTheOnlyCopyAmongThreeIsNotReplacedByAnEmptyCatalog`, `TestALogThatWasSetAsideCanBePutBack`, `TestALogThatWasDoneWithoutByMistakeCanBePutBack`.

**Attacked afterwards.** A log that had been done without was still deleted if its process returned during a power cut, since it then took part in the next founding. A founder now says which founding its own log is of.
A process that had no part in that one puts a file, `overruled`, in its logs' folders, and sets them aside once it has joined (`TestALogThatWasDoneWithoutIsKeptThoughItReturnsInAPowerCut`).

The fix had also made a new wait. A founder writes its database before its log, and a kill between the two, in a cluster's very first start, left "the only copy" of a catalog that never was:
every process waited until an operator removed the folder. A database with no entry but the first, which holds no data, now counts as an empty disk (`TestACrashDuringTheFirstFoundingLeavesNothingToWaitFor`).
The same kill in a later founding only leaves a needless `damaged-*` beside the sound log.
