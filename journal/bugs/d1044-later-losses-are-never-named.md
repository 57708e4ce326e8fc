# D1044: settings that were lost after the start were never named

**Found by** an independent check. The source gained an index that Heatsink can't make, and its time to live became unreadable. Nothing was said, and time to live was turned off here.

**Cause.** Only the first plan's losses were printed, and an unreadable setting passed for none.

**Fix.** Each comparison names what is newly lost, and the cutover lists all. A setting that can't be read is left as it is.

**Test.** `TestWhatAStandbyLosesLaterIsNamed`, in `e2e/backup/standby_test.go`.
