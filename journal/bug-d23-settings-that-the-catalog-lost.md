# D23: settings that the catalog had lost stayed in force

Found by a tester.

**How it showed.** Control went back to a catalog that had been set aside, as the documents describe. One table had been given time to live since, and now showed it as `DISABLED`, but its items were still deleted.
Another showed its earlier budget, and was admitted 425% of it. A third, which had been deleted, was back, and stayed `DELETING` for good when it was deleted again.

**Cause.** Control took a partition that reported later settings than its own for one that was up to date. And a deletion waited for a leader to log it, though the nodes had dropped the table, which they didn't say.

**Fix.** Control answers later settings with its own, under a version well above them. It turns the table's time to live off as it does so, and logs that, because the lost change may have been to turn it off.
A node says that it has dropped a table, and that ends the wait for a deletion.

**Cost.** After such a step back, time to live must be turned on again for the tables whose settings had changed. An answer of the nodes has a new field.

**What an attack on the fix found.** Another tester found three things, on real processes. The worst is [D27](bug-d27-jobs-of-an-old-catalog.md).
And a change that was being retried as control came back got the version of a lost one, in five runs of six, and never took effect. We had thought that window too short to matter.
Partitions now report a digest of their settings, and one that differs under the same version counts as lost too (`TestAChangeThatTakesALostOnesVersionStillTakesEffect`).

**What is open.** The third: a partition may have moved wholly to nodes that the old catalog never gave the table. Control believes no report that the nodes which it knows don't confirm, so that a stolen certificate can't change the catalog.
It then shows the partition as leaderless, new routers can't find it, and the lost settings stay in force, until `heatsink rebuild-map` is run. The documented steps and control's warning now say so.
Having control rebuild the map by itself for a while after each founding was not tried. It would have to tell a step back from an ordinary power cut, or give up that protection after each
(`TestLostSettingsDoNotStayInForceOnNodesThatTheOldCatalogNeverGaveTheTable`, expected to fail).

**Tests.** `TestSettingsThatTheCatalogHasLostDoNotStayInForce`, `TestTimeToLiveThatWasTurnedOffDoesNotComeBackWithAnOldCatalog`, `TestATableWhoseDeletionTheCatalogHasLostCanBeDeletedAgain` and `TestANodeSaysThatItHasDroppedATable`.
