# D1120: a cutover believed a router that was cut off from control

**Found by** an independent check. Streams had been disabled earlier, and one of the source's two routers couldn't reach control. The cutover succeeded with 1 of 101 items, in 15 tables of 20.

**Cause.** That router answers `DescribeStream` from memory, so that consumers can start. The cutover took its `ENABLED` as proof that no write had been missed.

**Fix.** Closing and disabling go by `DescribeTable`, which only control answers. A listing of several pages counts as that of a disabled stream only if every page says so.

**Test.** `TestACutoverDoesNotTakeARoutersWordThatAStreamIsEnabled`, in `e2e/backup/cutover_test.go`. `TestAListingIsOfADisabledStreamOnlyIfEveryPageIs`, in `internal/cli/importer/shard_test.go`.
