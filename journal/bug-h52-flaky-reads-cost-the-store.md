# H52: a spell of failing reads made nodes give up intact stores

An independent tester of disks found it. This is the nodes' part.

**How it showed.** For 20 s, 2% of reads failed on two nodes. Both set their stores aside, and their partitions had no majority until an operator put the stores back.

**Cause.** A start tries the file that the last run couldn't read eleven times, to tell a bad sector from a bad path. Each try read the whole file, and failed if any call did. Between tries, a probe read five bytes. So rare errors failed every try and passed every probe.

**Fix.** A try goes on from where the last one failed. A sector is bad only if the same place fails every time.

**Test.** `TestReadsThatFailAtRandomDoNotCostTheStore`, with 2%, 10% and 50%.
