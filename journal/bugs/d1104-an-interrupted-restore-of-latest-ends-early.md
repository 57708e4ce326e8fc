# D1104: an interrupted `restore-all --at latest --suffix`, run again, restored its own copies and succeeded

**Found by** an independent check of 0.5.

After a disaster, `restore-all --at latest --suffix=-r` was interrupted and run again. It succeeded with nine tables named `-r-r`, and without 15 of the 24.

**The cause.** The copies had recovery on, and a table that this cluster has means this cluster. It was taken for [D1021](d1021-latest-restores-a-new-clusters-test.md) again, but outlived that fix, which is about tables that have been deleted.

**The fix.** If a chosen table has the name that this very command would give to another cluster's table, and this cluster lacks the original, then either cluster could be meant. The command fails and lists them. With `--from-cluster`, it then says at which time to go on.

**Test.** `TestARestoreOfLatestDoesNotTakeItsOwnCopiesForWhatIsMeant`.
