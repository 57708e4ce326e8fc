# D94: a restart deleted files that the manifest on the disk still needed

An independent tester of disks found it.

**How it showed.** One sync of Pebble's manifest failed in a compaction. The node exited, restarted and served. After a reboot 20 s later, its manifest named tables that were gone, and the store was set aside.

**Cause.** After a failed sync, Linux keeps the pages readable and never writes them. The restart read the compaction's edit there, and deleted its inputs.
The code assumed that opening Pebble writes a new manifest. Pebble does that only at its first edit, and since [the ring](../ring.md) took the place of its log, a start has nothing to flush.
The old test passed because its disk in memory kept such pages dirty, so that the next sync wrote them.

**Fix.** After the inspection, and before Pebble may write, a start copies the manifest to a new file, syncs it, renames it over the old one and syncs the folder. That also covers the ring files and staged files that are deleted on the manifest's word.

| option | why not |
|---|---|
| Sync the manifest | The pages are clean, so nothing is written. |
| Write it again in place | It needs no room, but relies on the file system's record of blocks whose first write failed. |
| Hold deletions back until a forced flush | On a full disk, the flush may need the room of those very files. |

None of the three was built.

**Cost.** A start copies one file and makes two more syncs. So that the ballast has room for the copy, Pebble now begins a new manifest at a quarter of a memtable, 8 MiB by default, where it used to wait for 128 MiB.

**Test.** `TestAStartDeletesNothingOnTheWordOfAnUnsyncedManifest`, on a disk that drops pages as Linux does. At first it passed without the fix: a power cut of Pebble's disk in memory brings back every file whose removal wasn't synced.
