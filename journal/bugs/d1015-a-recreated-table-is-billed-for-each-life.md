# D1015: a recreated table's size was billed once for each of its lives

**Found by** an independent check of 0.5, in 3 runs of 3.

A table of 1 MB was deleted and made again five times within an hour. Its own row showed 1 MB-hour, and its tag's row and the total showed 6.

**The cause.** A size is meant to be that at the hour's end, but a deleted table kept its last one. A query by table hid that, by taking the largest of a name's lives. Those by tag added them up, and their peaks too. Short-lived tables with different names each paid for a whole hour.

**The fix.** A save gives a table that is gone no size in that hour. And every query takes the largest of one name's sizes and peaks before it adds up, which also corrects the hours that 0.5 has stored. Their short-lived tables with different names can't be told from others, and stay as they were.

**Test.** `TestATableIsBilledForItsSizeOnlyIfItLastsToTheHoursEnd`. `TestDeletedRecreatedAndRetaggedTables` expected a deleted table's last size, and now expects none.
