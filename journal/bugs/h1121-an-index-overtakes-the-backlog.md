# H1121: a standby added an index before older records, and stopped at them in every run

**Found by** an independent check. The source stored an item, and then added an index that it doesn't fit, while the standby was behind.

**Cause.** The settings were read after the wait for the stream, and so were newer than the records.

**Fix.** An index is added once the stream has passed the moment at which it was first seen. One that still rejects an item is [deleted and made again](../reconciling-a-standby.md).

**Test.** `TestNoSettingOfAStandbyKeepsOutItsSourcesItems`, in `e2e/backup/standby_test.go`.
