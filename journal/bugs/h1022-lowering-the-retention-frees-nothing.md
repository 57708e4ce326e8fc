# H1022: lowering a stream's retention can free nothing for 68 minutes

**Found by** an independent check of 0.5. It is open.

**How it showed.** A stream with `heatsink:stream-hours` at 168 was written to for 18 hours, by clocks that were set ahead. The tag was then lowered to 1, which is the manual's way out of full disks. All 19 records stayed, and went together after about 68 minutes: 2 runs of 2. With the default of 24 hours, the same held for a stream that was 160 minutes old. A stream that had the tag at 1 from the start was trimmed as it went.

**Cause.** Rows are trimmed only by whole volumes, once a volume's last row is past the retention and an eighth more (`trims` in `internal/node/partition/history_trim.go`). A volume spans an eighth of the retention under which it was filed (`volumeOfRow`): 3 hours by default, and 21 at 168. So no tag frees the newest volume until 67.5 minutes after its last row. That volume is everything, if a new stream has filled the disks within its span.

**Ideas for a fix,** none of them tried. Make young volumes short whatever the retention, and join them as they age, so that their number stays small. Or trim inside a volume by its rows' timestamps, where the cluster's clock dated those.

**Test.** `TestALoweredRetentionFreesOldRowsAtOnce` is marked. All 16 rows stay, of which 9 are past the new retention.
