# H29: a table that lost two disks in the middle of a move could never be deleted

Found by a tester.

**How it showed.** Two of a partition's disks were lost for good while it had four voters. After both were declared lost, its table stayed `DELETING`, so it couldn't be restored under its name either.

**Cause.** A deletion doesn't wait for a partition that has lost a majority of its disks, and two of four didn't count as that. But a joint configuration needs a majority of each half.

**Fix.** Each half is judged by itself. It costs nothing that we know of.

**Test.** `TestAPartitionInTheMiddleOfAMoveIsBeyondRepairIfEitherHalfIs`.
