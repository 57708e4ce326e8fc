# H930: a scheduled backup set that began before control had caught up was skipped, or kept for good

**Found by** [following the manual](../first-and-worst-hours-of-0.5.md) with `--backup-every 24h --backup-keep 168h`. The schedule ran from control's first moment, which showed in two ways:

- A new cluster's first set was listed as kept "until deleted". It had begun before `heatsink found`, when the cluster had no level, so it recorded no end.
- After all of control's folders were emptied, no set was made. One had begun, and the schedule had noted its date. Two seconds later the catch-up replaced the set in hand with the keepers' record, which had none. The next was then due in a day, so the newest backup could be two days old, with no alert.

**The fix.** `EnsureSchedule` returns no schedule until the catalog has caught up and has a level. Every client's change already waited for the catch-up, and the schedule was the exception.

The first fix waited only for the level. That mended the first form and not the second, since control takes the level from the nodes' folders seconds before the catch-up ends.

**Tests.** `TestANewClustersFirstScheduledSetExpires` and `TestASetThatIsDueAsTheCatalogCatchesUpIsMade`, each of which fails without the fix.
