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

The third: a partition had moved wholly to nodes that the old catalog never gave the table. Control believes no report that the nodes which it knows don't confirm, so that a stolen certificate can't change the catalog.
So it showed the partition as leaderless, and the lost settings stayed in force. Now, if most of the members that it knows say that they have nothing of the partition, it asks the reporter (`TestAnOldCatalogFindsAPartitionThatHasLeftAllItsNodes`). Nodes with new disks don't count for that. By reading, a thief could still pass two new disks off as the old ones, since a node's store is known only from its reports.

**Tests.** `TestSettingsThatTheCatalogHasLostDoNotStayInForce`, `TestTimeToLiveThatWasTurnedOffDoesNotComeBackWithAnOldCatalog`, `TestATableWhoseDeletionTheCatalogHasLostCanBeDeletedAgain` and `TestANodeSaysThatItHasDroppedATable`.

## When the former nodes have been shut down

Control then hears just what it would if three nodes were down and a thief claimed their partition, so it can't believe the report. We first concluded that nothing could be done, and time to live went on deleting items while it showed `DISABLED`.
That was wrong: control needn't believe a report to stop the harm.

**Fix.** Whenever it holds back a report that names other settings than the catalog's, it tells the members that the report names that those settings are *disowned*, and no item expires by them.
If the report was false, nothing that the catalog asks for has been stopped. A leader says when its settings are disowned, and control takes its word back if the catalog has come to have the very same.

At first the nodes kept that word only in memory. A tester restarted them, and the new leader deleted all 500 items that had fallen due before control could repeat it. It is now stored.

**Cost.** A new operation of the nodes, a new field in their reports, and a new record in their stores. A partition that splits or moves just as its settings change expires nothing until it has logged the new ones.
By reading, items can still expire until control's word arrives, about a second after the first report. While control is down they expire as they were last told to.

**Tests.** `TestLostSettingsAreDisownedThoughNobodyCanConfirmThem`, `TestNoItemExpiresBySettingsThatControlHasDisowned` and `TestDisownedSettingsCountAgainOnceTheSameChangeIsMadeAgain`.

## What is open

**Items still expire if the leader's node can't reach control**, as a tester showed: all 500, twice (`TestALeaderThatIsCutFromControlExpiresNothingByDisownedSettings`, expected to fail). Only leaders report their settings, so control never hears of them.
Followers would have to report theirs too, and pass the verdict on to their leader. That was not tried. If control can reach none of the three, no fix is possible but to expire nothing while control is away.

A partition whose former nodes are gone still shows as leaderless, and keeps its other lost settings, such as its budgets (`TestAnOldCatalogFindsAPartitionWhoseFormerNodesAreGone`, expected to fail).
Only an operator can tell the report from a thief's, by `heatsink rebuild-map`. The documented steps and control's warning say so.
