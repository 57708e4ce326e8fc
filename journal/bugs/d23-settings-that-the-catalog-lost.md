# D23: settings that the catalog had lost stayed in force

Found by an independent check.

**How it showed.** Control went back to a catalog that had been set aside, as the documents describe. One table had been given time to live since, and now showed it as `DISABLED`, but its items were still deleted.
Another showed its earlier budget, and was admitted 425% of it. A third, which had been deleted, was back, and stayed `DELETING` for good when it was deleted again.

**Cause.** Control took a partition that reported later settings than its own for one that was up to date. And a deletion waited for a leader to log it, though the nodes had dropped the table, which they didn't say.

**Fix.** Control answers later settings with its own, under a version well above them. It turns the table's time to live off as it does so, and logs that, because the lost change may have been to turn it off.
A node says that it has dropped a table, and that ends the wait for a deletion.

**Cost.** After such a step back, time to live must be turned on again for the tables whose settings had changed. An answer of the nodes has a new field.

**What an attack on the fix found.** Another check found three things, on real processes. The worst is [D27](d27-jobs-of-an-old-catalog.md).
And a change that was being retried as control came back got the version of a lost one, in five runs of six, and never took effect. We had thought that window too short to matter.
Partitions now report a digest of their settings, and one that differs under the same version counts as lost too (`TestAChangeThatTakesALostOnesVersionStillTakesEffect`).

The third: a partition had moved wholly to nodes that the old catalog never gave the table. Control believes no report that the nodes which it knows don't confirm, so that a stolen certificate can't change the catalog.
So it showed the partition as leaderless, and the lost settings stayed in force. Now, if most of the members that it knows say that they have nothing of the partition, it asks the reporter (`TestAnOldCatalogFindsAPartitionThatHasLeftAllItsNodes`). Nodes with new disks don't count for that. By reading, a thief could still pass two new disks off as the old ones, since a node's store is known only from its reports.

**Tests.** `TestSettingsThatTheCatalogHasLostDoNotStayInForce`, `TestTimeToLiveThatWasTurnedOffDoesNotComeBackWithAnOldCatalog`, `TestATableWhoseDeletionTheCatalogHasLostCanBeDeletedAgain` and `TestANodeSaysThatItHasDroppedATable`.

## When the former nodes have been shut down

Control then hears just what it would if three nodes were down and a thief claimed their partition, so it can't believe the report. We first concluded that nothing could be done, and time to live went on deleting items while it showed `DISABLED`.
That was wrong: control needn't believe a report to stop the harm.

**First fix.** Whenever it held back a report that named other settings than the catalog's, it told the members that the report named that those settings were *disowned*. No item expires by disowned settings.
If the report was false, nothing that the catalog asks for has been stopped. Control takes its word back if the catalog comes to have the same time to live. The next section replaces how the word is asked for and delivered.

At first the nodes kept that word only in memory. An independent check restarted them, and the new leader deleted all 500 items that had fallen due before control could repeat it. It is now stored.

**Cost.** A new operation of the nodes, and a new record in their stores.

**Tests.** `TestLostSettingsAreDisownedThoughNobodyCanConfirmThem`, `TestNoItemExpiresBySettingsThatControlHasDisowned` and `TestDisownedSettingsCountAgainOnceTheSameChangeIsMadeAgain`.

## When the leader can't reach control

An independent check cut the leader's node off from control, and all 500 items expired, twice. Only leaders reported their settings, so control never heard of them.

**The fix that we didn't make.** The simplest rule is that a leader deletes only while it has recent word from control. But then nothing expires while control is down.
We promise that items go about a second late, with no exception for that, and `TestOneMachinesClockJumps` waits for items to expire while its only control process is down.
Nor would the rule be enough: control could come back with the old catalog while the word was still recent.

**Fix, on the nodes.** Every node reports the time to live that its replicas have logged, whether they lead or not. If the catalog has another attribute, or none, control disowns those settings in its answer to the report.
The node stores that, and passes it on to the partition's other members, who store it too. It goes on reporting disowned settings every second, so the word is repeated for a member that missed it, and can be taken back in the same way.
One member that reaches control and the leader is therefore enough.

**Fix, in the answer.** If no member reaches control, they can't tell that from control being down, and items go on expiring as the table's owner last asked. What was wrong is that the owner was told `DISABLED`, and might rely on it.
Control can't tell whether its catalog is an old copy. So after every election, `DescribeTimeToLive` answers only once control has heard from the leader of each of the table's partitions. A follower won't do, since it may have missed the lost change.
A leader with lost settings makes the table `DISABLING` until all have logged new ones. This also covers the second or so before control's first word arrives, and the partition whose former nodes are gone.

**Cost.** Reports, messages between nodes and control's description of a table each have a new field. A full report has an entry of some 30 bytes for each table with time to live.
After an election, `DescribeTimeToLive` waits about a second. If a partition has had no leader since, or its leader can't reach control, the call is refused after 3 s, even with the right catalog. Tools that make it for every table, as Terraform does, then fail for that table. No other call is affected.

**Tests.** On real processes: `TestNothingExpiresByLostSettingsThoughOnlyAFollowerReachesControl`, `TestNothingExpiresByLostSettingsThoughTheFormerNodesAreGoneAndTheLeaderIsCutOff`, `TestTimeToLiveIsNotCalledDisabledWhileNoNodeReachesControl` and `TestTimeToLiveIsNotCalledDisabledUntilAMovedPartitionHasBeenFound`.
They go back by putting a copy of control's folder in its place. Of the parts: `TestALeaderThatIsCutFromControlExpiresNothingByDisownedSettings`, `TestALeaderThatMissedAVerdictGetsItAgainAndKeepsIt` and `TestControlIsSureOfTimeToLiveOnceEveryLeaderHasBeenHeard`.

An independent check then tried to turn the lost time to live off, and was told that it was already disabled, while it went on deleting. That rejection describes it too, so control now holds it back until it is sure (`TestTimeToLiveIsNotCalledDisabledWhileNoNodeReachesControl`).
At first the router did that, and another check showed that a repeat of a change that had been made then didn't get its first answer.

## After `rebuild-map`

A review suspected that a rebuilt map skipped the check for lost settings. In the usual case it didn't, since the nodes' answers are checked as they come.
But if the old catalog's map was false too, with a generation ahead of the true one, the answers passed for out of date. Time to live then showed as `DISABLED`, with the lost settings still logged, until the leader's next report.
The rebuild now makes the check itself, at no cost (`TestARebuildOfTheMapNoticesLostSettingsAtOnce`). This was shown only in the controller's tests, not on real processes.

## What these fixes left open

A partition whose former nodes are gone still shows as leaderless, and keeps its other lost settings, such as its budgets (`TestAnOldCatalogFindsAPartitionWhoseFormerNodesAreGone`, expected to fail).
Only an operator can tell the report from a thief's, by `heatsink rebuild-map`. The documented steps and control's warning say so. A partition whose leader can't reach control keeps its lost budgets too, for as long as that lasts.

A lost time to live goes on deleting the items that are due by it until one of the partition's nodes has reached control. No fix is possible while expiry is to go on with control down, since the nodes see the same in both cases (`TestNothingExpiresByLostSettingsThoughNoNodeReachesControl`, expected to fail).

A verdict that is taken back is passed on once or twice, and not again, as a review noticed. A leader that misses it, and can't reach control, expires nothing by those settings
(`TestALeaderThatMissedTheTakingBackOfAVerdictHearsOfItAgain`, expected to fail). It goes on as soon as it reaches control (`TestALeaderThatMissedTheTakingBackOfAVerdictExpiresOnceItReachesControl`), so items are only late.
That takes an old catalog, and then the same time to live turned on again. No fix was tried. Verdicts have no order, so a member that repeated an old taking back could undo a later disowning, and items would be deleted wrongly (reasoned).

## The end of it

All these fixes have been deleted, with most of their tests. The catalog now [catches up](../catching-up.md) instead of overruling the nodes, which closes the cases above.
