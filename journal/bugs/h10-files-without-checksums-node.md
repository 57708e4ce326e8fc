# H10: a flipped bit in a file without a checksum stopped every start of a node

**How it showed.** About 1.5% of flips and truncations of Pebble's `OPTIONS-*` made every start fail. So did an emptied `HEATSINK`, the file that says whose a folder is.

**Cause.** Neither has a checksum, and each is compared with what the process expects. Damage looked like somebody else's folder, which is rightly refused.

**Fix.** Pebble is shown an empty options file, since the store's label already settles the format. `HEATSINK` now has its line twice. If either line is ours, the file is mended.
If a line is legible and none is ours, the folder is refused. If nothing is legible, or two reads fail, the folder is treated as one whose file is missing, and claimed.

That left two cases, which were mended later. A claim that 0.2 wrote has one line, so a flip in it was still refused: one that differs from ours in a single byte is now taken for ours.
And another cluster's folder was taken if its claim was wholly destroyed: a node's store now has the cluster's ID in its label too, under Pebble's checksums.
A control process claims each of its members' folders too, and those claims count if its own is illegible or missing.

**Cost.** A folder whose claim is destroyed before this release has run on it, or a control folder in which every claim is, is still taken by whichever cluster is started on it: nothing is left that says whose it is.
A node that refuses a store by its label has by then written its own claim, so delete `HEATSINK` before you start the right one. Do the same if a claim of 0.2's is damaged in several bytes and still legible.

**Tests.** `TestAFlippedBitInTheOptionsFileDoesNotStopEveryStart`, and `TestADamagedClaimIsMended`, which flips a bit of each byte and cuts the file at each length.
For the later ones, `TestAFlippedBitInAClaimOfRelease02IsMended`, `TestAnotherClustersStoreIsRefusedWhateverBecameOfItsClaim` and `TestAnotherClustersCatalogIsRefusedThoughItsClaimIsDestroyed`.
