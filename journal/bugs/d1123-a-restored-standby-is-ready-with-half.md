# D1123: a standby that was restored to a second of its first copy was ready

**Found by** an independent check. `promote` opened 2,082 of 3,000 items without a word.

**Cause.** A restore to a time takes the table's latest tags, and `heatsink:standby` describes the items.

**Fix.** Such a restore marks the table stale, so `promote` says that it may lack older writes. It says so too when the table was whole at that second, and it doesn't refuse one that wasn't: telling those apart needs the tag's past in the history.

**Test.** `TestAStandbyThatIsRestoredToATimeIsNotReady`, in `internal/control/controller`.
