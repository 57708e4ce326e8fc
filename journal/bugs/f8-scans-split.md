# F8: scans split a partition again and again, and so put their table over its budget

**How it showed.** A table of 20 small items got 600 `Scan`s a second, at 30% of its budget. It went from 9 partitions to 21, and a `Scan` from 1 unit to 9. Nearly a third were then refused as `table-budget`.

**Cause.** A scan's demand belongs to no key, so the plan of a split took it to be spread evenly over the range. But every scan starts at hash 0, so the first piece had all of it again. A scan also pays a unit for each empty piece.

**A first fix went too far.** It left all scans out of the demand by which a partition splits. The segments of a parallel `Scan` that lay in one partition then shared its ceiling for good.

**Fix.** A leader remembers where the last 32 pages of a partition's scans began ([`scans.go`](../../internal/fairness/split/scans.go)). Scans count as demand only while those keep going back to lower hashes,
which shows that several run side by side. Their demand is put where they began, and a boundary may come at such a place, but never just after it. Scans that all start at one hash, or one that moves along the range, cause no split.
All scans count as load, so partitions that are busy with them don't merge.

**Cost** (reasoned). One `Scan` that isn't parallel is held to one ceiling at a time.

**Scans that follow each other** still counted as parallel, and caused splits that they then moved past. Two or four such, at 1.2 ceilings in all, cut one partition into 14 in a minute, and into 24 in three rounds.
A boundary helps only for as long as it has scans on both sides. So they must now also be far apart: span a quarter of the range, as a parallel `Scan`'s segments do, or the last must be where the first was over 5 s ago.
Those that follow closely now cause no split of a partition that takes them long to cross (`TestScansThatFollowEachOtherCloselyDoNotSplitAgainAndAgain`).

That has a cost: scans that are under 5 s and a quarter of the range apart share one ceiling, and others that span little of the range wait 5 to 15 s for a split. Scans that are further apart still split the table as they go, which does speed them up (reasoned). The table's credit bounds that.
Comparing how far the pages go back with how far they advance was not tried: it would take a parallel `Scan` of more than 32 segments for one that moves.

**Tests.** `TestScansThatAllStartAtOneHashDoNotSplitWithoutEnd` shows the bug, and `TestAPartitionThatIsHotWithTheSegmentsOfAScanSplits` that of the first fix.
`TestScansSplitAPartitionOnlyAsFarAsThatDividesThem` and `TestAPartitionThatIsHotWithQueriesSplits` guard both sides.

## What is open

A tester found that close scans still split a small table. On real processes with a ceiling of 100, four clients scanned 600 items again and again, an item to a page and 1 to 1.6 s apart. In 21 s the table went from 8 partitions to 28, 24 and 32 in three runs, and to 12 in a fourth on full cores.
One client that was also over the ceiling left it at 8. Nothing was refused, and the scans got faster: from 125 pages a second to 170.

**Cause** (by reading). The quarter is of the partition's range. Close scans span that much of any partition that they cross in a few seconds, and each split makes that likelier.
The older tests begin with one partition that takes 20 s or more to cross. `TestCloseScansOfASmallTableDoNotSplitAgainAndAgain` takes 10 s, gets 15 pieces, and is marked as expected to fail.

**Not tried:** counting the quarter only while the lowest start isn't advancing through the range.
