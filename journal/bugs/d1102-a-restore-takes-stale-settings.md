# D1102: a restore to a time got the indexes, budget and tags of up to a minute ago

**Found by** an independent check of 0.5.

A table got a larger budget, a global index and a tag, and was then restored to a time. The copy had none of them. In the same way, a time to live that had just been turned off would have come back.

**The cause.** The description came from the last manifest, which has the settings as of the start of its round.

**The fix.** For a table that this cluster still has, the restore and `restore-all --tag` take the catalog's description, by the function that rounds use. The manifest's serves for deleted tables, other clusters, and a catalog that has yet to catch up. The runbook for a bad deploy no longer waits for a round.

**Test.** `TestARestoreHasTheSettingsThatNoRoundHasShippedYet`.
