# F1006: scans never split a small on-demand table

**Found by** an independent check of release 0.5, on real processes and with no fault.

**How it showed.** A table of 800 KB was scanned 80 times a second, at a fifth of the default budget. It kept its one partition, and 35 to 41% of the scans were refused as `partition-ceiling`.

**Cause.** Scans that all begin at one hash counted as no demand, which was the fix of [F8](f8-scans-split.md). An on-demand table gets partitions only by demand.

**Fix.** What such scans pay for their bytes counts, until the partition is as narrow as a provisioned table's of that budget would be. A read's first unit doesn't count, since each piece would be paid its own: that was F8.

On real processes, the table then had four partitions, and none of 1,558 scans was refused.

**Tests.** `TestScansSplitAnOnDemandTableForTheirBytes`.
