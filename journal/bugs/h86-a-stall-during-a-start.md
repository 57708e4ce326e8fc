# H86: a node whose disk stalled as it started never exited

An independent tester of disks suspected it, from reading the code behind [H66](h66-a-stop-on-a-stalled-disk.md).

**How it showed.** A node was started while its syncs hung. It stayed at `starting`, so its supervisor learnt nothing.

**Cause.** The watch for stalls began only once the replicas were loaded.

**Fix.** Claiming the folder, opening the store and loading the replicas are watched as a stop is: the node exits if one call to the disk takes 30 s. A long start that is getting on, or that waits for room, is no stall.

At first each caller counted its own calls, and some didn't: locking the folder, emptying `staging`, opening the ring's files, the notes, and the tries of a file that failed to be read. Now one file system under all the others [counts every call](../../internal/node/store/disk/counted.go).

**Cost.** Three atomic additions for each call that was not counted before, such as closing a file.

**Tests.** `TestANodeThatIsStartingGivesUpOnAStalledDisk` and `TestEveryCallOfAStartAndAStopIsCounted`.
