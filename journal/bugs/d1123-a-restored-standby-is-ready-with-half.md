# D1123: a standby that was restored to a second of its first copy was ready

**Found by** an independent check. `promote` opened 2,082 of 3,000 items without a word.

**Cause.** A restore to a time takes the table's latest tags, and `heatsink:standby` describes the items.

**Fix.** Such a restore sets the tag to `restored`, and `promote` refuses that table unless it is named with `--was-ready`. Following it again verifies it. The first fix only marked it stale, so `promote` warned and opened it.

A table that was whole at that second is refused too. Telling them apart needs the tag's past in the history, dated by the cluster's clock.

**Tests.** `TestAStandbyThatIsRestoredToATimeIsNotReady` and `TestAStandbyThatWasRestoredToATimeStaysClosedUnlessItWasReady`.
