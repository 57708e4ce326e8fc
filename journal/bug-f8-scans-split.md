# F8: scans split a partition again and again, and so put their table over its budget

**How it showed.** A table of 20 small items got 600 `Scan`s a second, at 30% of its budget. It went from 9 partitions to 21, and a `Scan` from 1 unit to 9. Nearly a third were then refused as `table-budget`.

**Cause.** A scan's demand belongs to no key, so the plan of a split took it to be spread evenly over the range. But every scan starts at hash 0, so the first piece had all of it again. A scan also pays a unit for each empty piece.

**Fix.** Scans are no part of the demand by which a partition splits. They still count as its load, so partitions that are busy with scans don't merge.

**Cost** (reasoned). The segments of a parallel `Scan` that lie in one partition share its ceiling, and no longer get it split. `SplitPartition` does that by hand.

**Test.** `TestScansThatAllStartAtOneHashDoNotSplitWithoutEnd`.

`TestAPartitionThatIsHotWithQueriesSplits` guards the other side. `TestAPartitionThatIsHotWithTheSegmentsOfAScanSplits` shows the cost: it passed before the fix, and is marked as expected to fail.
Counting the scans that start inside a partition would bring the bug back for any one segment that is repeated (reasoned).
