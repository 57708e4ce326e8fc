# D181: an old disk passes for the latest if plain `cp` puts its mark back

**Found by** an independent tester of lost and old disks, at `6f234acb`. Release 0.3 has it too.

**How it showed.** As [K8](k8-old-disk-with-its-mark-loses-a-write.md), with the mark put back by `cp` and no machine's memory restored. An acknowledged write was lost (P103, P1). With `cp -a` it stayed.

**Cause.** `cp` writes into the existing file, so its number stays and its two times agree, and `isCopy` in `sys/mark` sees nothing. A mark that held the time of its own write could be compared with the file's.

**Script.** `experiments/salvage/mark-copied-in-place` (at `539f7ade`). It showed in 4 runs of 4, and in neither of 2 controls.

**Fix.** The mark now holds that time, and proves nothing if its file was changed over 50 ms later. A process that is paused in between writes it again. `TestACopyOfAMarkProvesNothing` shows it.

**Cost.** One more reading of the clock for each sync, which was not timed.
