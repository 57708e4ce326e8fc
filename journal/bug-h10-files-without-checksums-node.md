# H10: a flipped bit in a file without a checksum stopped every start of a node

**How it showed.** About 1.5% of flips and truncations of Pebble's `OPTIONS-*` made every start fail. So did an emptied `HEATSINK`, the file that says whose a folder is.

**Cause.** Neither has a checksum, and each is compared with what the process expects. Damage looked like somebody else's folder, which is rightly refused.

**Fix.** Pebble is shown an empty options file, since the store's label already settles the format. `HEATSINK` now has its line twice. If either line is ours, the file is mended.
If a line is legible and none is ours, the folder is refused. If nothing is legible, or two reads fail, the folder is treated as one whose file is missing, and claimed.

**Cost.** Another cluster's folder whose claim is wholly destroyed is taken, as one without the file always was. A claim that 0.2 wrote has one line, so a flip in its cluster ID before the upgrade is still refused; deleting the file ends that.

**Tests.** `TestAFlippedBitInTheOptionsFileDoesNotStopEveryStart`, and `TestADamagedClaimIsMended`, which flips a bit of each byte and cuts the file at each length.
