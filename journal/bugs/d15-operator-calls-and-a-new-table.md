# D15: operator calls said that an `ACTIVE` table had been deleted

**How it showed.** A router had yet to hear that a table was deleted and made again. It rejected `DescribePartitions`, `LocateKeys` and `SplitPartition` with `ResourceNotFoundException`, which means "don't retry".

**The cause.** It asked the old table's nodes, and passed their answer on. Calls for items look the name up again, and these didn't. Nor did `DescribeHeat` (seen in the code).

**The fix.** All four go through `UseTable` in [`operator.go`](../../internal/router/admin/operator.go), which looks the name up once more.

**What it cost.** One more call to control when a table has really gone.

**Test.** `TestOperatorCallsFindATableThatWasMadeAgain`.
