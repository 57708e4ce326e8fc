# Each promise and its tests

[Promises](../docs/promises.md) says what a user may rely on, and [testing](../docs/testing.md) how that is checked. This entry lists every promise of 0.3, down to the smallest, with the check that would catch its breach, and the runs up to `7a8d3d7`.

## The nine promises

| promise | how it is kept | what would catch its breach |
|---|---|---|
| **1.** An acknowledged write is synced on a majority. It survives any minority of crashes, pauses or cuts, and splits. | A replica answers only after its sync. A split is one log entry, and moves no data. | Each acknowledged write must be found by a later write or by the last read, and no two may follow the same one. Counters must end exact. |
| **2.** A strong read sees the latest acknowledged write. | It waits for a round of heartbeats that began after it arrived. No clock is involved. | Porcupine, key by key, on writes, conditions and strong reads. |
| An eventual read returns only what was written. | It reads only applied entries. | Every list returned must be one that writes to that key really made. A write that any read saw must fit the linear order. |
| **3.** A retried write takes effect at most once. | Its result is stored under its ID, in the item's own batch and under the item's hash. | No write appears twice in an item's list, or finds itself already there. Every replay returns the first result. |
| **4.** A refusal is explicit, and has no effect. | Once a write may have reached a log, the router says *done* or *unknown*. | A write may not show before one of its attempts was accepted. |
| A write is *unknown* only after a fault, and [a retry](../docs/retries.md) is not throttled if its write took effect, or still can. | A write that has been sent is waited for. Before a retry is throttled, its leader looks for its ID, and logs that no earlier attempt may take effect. An attempt whose client has hung up is sent no further. | Each unknown answer must come during a fault, or within 10 s of one. A link that is so full that it loses packets counts as one. No throttled attempt may follow one that is known to have taken effect. |
| Every request is answered within 5 s, with one of the [outcomes](../docs/reference.md#outcomes). | The router gives up after 4 s, or 4.7 s for a page. | Status, error type and headers are checked on every answer. Only a fault of that very router excuses silence. |
| **5.** A table is admitted at most 110% of its budget in any 10 s. | Only leaders mint tokens, and each token expires within a second. | A sliding window, on a table that is asked for twice its budget. Units are worked out by the client. |
| **6.** A hot key never throttles or slows its neighbours. [F1, F3, F6, F9, F13 and F17](../docs/known-issues.md#bystanders-budgets-and-overload) break this today. | The hotter a key, the more it must leave in every bucket. | One refused bystander fails the run, whether it got a 400 or a 503, unless its own partition had no majority or its own router was out. Slowing is measured by [the benchmarks](../docs/performance.md#running-the-benchmarks), not here. |
| **7.** A fault may cost time, never a right answer. A node with an old or empty disk catches up before it votes or answers. | A replica that can't prove its disk to be the latest asks the other voters what it may have forgotten. An empty disk is a new member. | All of the above, under the faults. Once a fault is undone, every partition must be healthy within 90 s, every key must take a write, and no process may have exited by itself. |
| **8.** Whatever has a majority of its members up, with their disks intact, serves and repairs itself. [H4, H8, H14, H25, H31, H32, D36 and F4](../docs/known-issues.md#hangs-crashes-and-majorities-that-dont-serve) break this today. | A process that restarts on the same running machine proves its disk to be the latest, and counts at once. | In the faults `restarts-beside-the-dead` and `rolling-restart-in-the-dark`, members stay down until control and every partition with a majority have served. The simulation allows 5 s. These are the authors' own checks. |
| **9.** Overload costs only the excess, and hot keys pay first. When its cause has gone, the cluster recovers by itself, under load. [F2, F11, F12, F15 and F29](../docs/known-issues.md#bystanders-budgets-and-overload) break this today. | [Lateness reduces traffic](../docs/fairness.md#overload). | `TestServiceReturnsAfterASqueezeWithTheLoadStillOn`, `TestSeedsWithOverload` and `heatsink bench overload`. These too are the authors' own. |

## The smaller promises

| promise | checked by |
|---|---|
| A partition stays within its ceiling, plus half a second's worth, whatever its items. | every history, in windows of 1 s and 10 s. On a table that shares reads a client can count only the writes; `TestOneKeyIsReadAtAHundredTimesTheCeiling` counts the leader's reads |
| A [shared read](../docs/reference.md#shared-reads) is linearizable, and each of its clients counts against the budget. | the table `stands` of every torture, and `TestSeedsThatShareReads` |
| Rights, projections and consumed capacity are each client's own, and sharing ends with the tag. | `TestSharedReadsAreEachClientsOwn`, `TestSharedQueriesAreEachClientsOwn` |
| [Combined writes](../docs/reference.md#combined-writes) and shared queries are linearizable. Each write takes effect at most once, and counts against the budget. | the table `cups` of every torture, `TestSeedsThatCombineWrites` and `TestACrowdStaysLinearizableWhileItsLeaderIsKilledAndPaused` |
| Combined writes log at most a KiB for each unit of the ceiling. No client can count that. | `TestTheCeilingBoundsWhatACrowdLogs` |
| [Transactions](../docs/transactions.md) are atomic, and strictly serializable with each other and with calls for one item. One that was cancelled or refused never shows. | the tables `purses` and `vaults` of every torture, and `TestGoldIsKeptWhileRoutersFailDuringTransactions`. The check looks for a cycle among the orders that values and real time impose, and `TestAnomaliesOfTransactionsAreCaught` lists what it finds |
| A [local index](../docs/indexes.md) always equals its table, and a strong read through it is linearizable. | the table `ladders` of every torture, `TestSeedsWithLocalIndexes`, `TestIndexesAlwaysEqualTheirTable` and `TestIndexesComeThroughAnImportAndRestores` |
| A [global index](../docs/indexes.md) shows only states that its items had, no entry goes back, and once writes stop it equals its table. A new one is whole when it can first be read. | the table `leagues` of every torture, `TestGlobalIndexesStayRightWhenTheCatalogGoesBack`, `TestIndexesComeToRestWhateverBefallsControl` and `TestGlobalIndexesComeThroughRestoresAndACopy` |
| With a surge's keys [announced](../docs/fairness.md#announcing-an-event), no other key is refused. That outlasts faults, restarts and control being down. | `TestNoChangeMakesTheScoresWorse`, `TestAnAnnouncementOutlastsFaults`, `TestAnAnnouncementHoldsFromItsAnswerThroughRestartsWithControlDown` |
| Within a hot key, the hottest items are refused first. | `TestAFloodedItemCostsTheOtherItemsOfItsKeyNothing` |
| Splits lose and double nothing, though routers hold old maps. | `TestSplitsUnderHeavyWrites`, `TestTheLeaderFailsDuringSplitsAndMoves`, `TestAFollowerMissesSeveralSplits` |
| Merges refuse, lose and double nothing, and a majority finishes one without help. | `TestMergesUnderHeavyWritesRefuseNothing`, `TestTheLeaderDiesDuringMerges`, `TestANodeFailsAtEachStepOfAMerge`; every torture and every seed of the simulation merges throughout |
| A table returns to its first boundaries, never passes them, and doesn't flap. | `TestATableComesOutOfASurgeAsItWentIn`, `TestATableMergesBackToItsFirstBoundaries`, `TestPiecesThatAreHotNowAndThenStayApart` |
| A merged partition leaves no records behind, and can't come back to life. | `TestSplitsAndMergesLeaveNoRecordsBehind`, `TestACollectedPartitionStaysDead` |
| A backup holds, for each key, a state that it had between the call and its becoming available. | every torture on one machine, by Porcupine |
| Certificates can be rotated though a node is down for a step. | the fault `rotation-with-a-crash` |
| A key above the ceiling ends up alone, and causes no further split. | `TestOneKeyAtTenTimesTheCeilingSettles` |
| An SDK's retries are safe, through any router. | `TestACounterEndsExactThroughSDKRetries` |
| An ID is another write on another item, and an error with another request. A UUIDv7 from the future is rejected. | `TestMisuse` |
| A lowered budget binds once the table is `ACTIVE`. | `TestALoweredBudgetBindsOnceTheTableIsActive` |
| A scan returns each item once, whatever splits. | `TestAScanSeesEachItemOnceThroughSplitsAndCrashes` |
| Requests, borrowing, failover and splits need no control. | `TestServiceFailoverAndSplitsNeedNoControl` |
| Control forgets no table, though one of its disks is old or empty. | the faults `control-old-disk` and `control-empty-disk` |
| A dead node's replicas are rebuilt elsewhere. | the fault `dead-until-replaced` |
| A rolling restart refuses nothing. | `TestARollingRestartRefusesNothing` |
| A replica that must wait says for whom, and can be overridden. | `TestANodeThatMustWaitSaysForWhomAndCanBeOverridden` |
| A full disk refuses writes until there is room. A corrupt file gives no wrong answer. | `TestFullDisksRefuseWritesUntilThereIsRoom`, `TestACorruptFileGivesNoWrongAnswer` |
| Bad requests, slow clients, wrong flags, a taken port and another cluster's folder get a clear error and harm nobody. | `TestMisuse` |
| No port between processes answers without the cluster's certificate, and no router without a signature. | `TestMisuse` |

These are checked in the same way, but by tests that the authors of the code wrote. They need Linux. [`lab/trap`](../internal/lab/trap) breaks the syncs and clocks of real processes.

| promise | checked by |
|---|---|
| Two of three serve after SIGTERM or `kill -9`, though the third never returns. A router that restarts then serves too. | `TestTwoNodesOfThreeServeAfterEveryRestart`, `TestTwoOfThreeServe`, `TestSeedsWithMachinesThatStayDown` |
| Two of three serve though one missed the split from a neighbour that has since lost its majority. | `TestAMajorityServesThoughANeighbourThatSplitFromItHasNone`, `TestSeedsWithMachinesThatStayDown` |
| No old copy of a disk passes for the latest, even one of the same run, but for [a mark that was left behind](../docs/promises.md#where-the-promises-stop). | `TestOnlyADiskWithEveryPromisePasses`, `TestOnlyALogThatHasReachedTheMarkResumes`, `TestAMajorityThatMayHaveForgottenWaits`, the fault `forgetful-majority` |
| A node counts at once after [a planned reboot](../docs/runbooks/machines.md#planned-reboot), though a peer and control are down. A copy of its sealed disk doesn't count once it has run again. | `TestAPlannedRebootBesideADeadNodeNeedsNoOperator`, `TestASealedDiskCountsOnlyOnce`, `TestASealDoesNotVouchForWhatMayBeAnOldDisk`, `TestSeedsWithPlannedReboots` |
| A folder that has lost a file, or mixes two moments, never opens with a gap in its writes. | `TestALostFileLeavesNoHole`, `TestAMixtureOfTwoMomentsLeavesNoHole`, `TestARingAndATreeOfDifferentMomentsOpenAsOneMomentOrNotAtAll`, `TestATreeWithoutASnapshotThatAStartCompletedIsSetAside`, `TestDamageBeforeTheLastWriteIsNeverTakenForTheEnd`, `TestALogThatCanBeReadHasNoHole`, `TestAStoreWithAHoleIsSetAsideAndRefilled`, the faults `mixed-disk`, `lost-file`, `control-mixed-disk` and `control-lost-file` |
| A false report changes no record of a table, and an operator can rebuild a map that an impostor has spoiled. | `TestAFalseReportIsNotBelieved`, `TestAnOperatorMendsAMapThatAnImpostorSpoiled` |
| After control has gone back to an old catalog, later tables and changes are kept, and no name is given to two tables. | `TestAnOldCatalogKeepsLaterTablesAndChanges`, `TestNoWriteIsLostThroughARouterThatAnOldCatalogNeverKnew`, `TestTimeToLiveThatWasTurnedOffStaysOffThoughTwoUpdatesComeFirst`, `TestSeedsWithAnOldCatalog` |
| One key's backups don't shut out another's. | `TestOneKeysBackupsDoNotShutOutAnothers` |
| With no proof, one command ends every wait, the first time and without control. | `TestOneCommandEndsTheWaitWithoutControlAndAfterMissedSplits`, `TestOneCommandEndsTheWaitAfterAPowerCut`, the fault `power-cut-and-one-stays-down` |
| A failed sync takes a process out of service. No write is acknowledged unsynced. | `TestANodeWhoseSyncFailsLeavesAndReturnsWithItsStore`, `TestNoWriteIsAcknowledgedWhileAMajorityCannotSync`, `TestControlOutlivesABadDisk` |
| So does a stalled disk, but a slow one causes no election. | `TestANodeWhoseDiskStallsLeavesAndComesBack`, `TestANodeThatIsStuckInItsDiskIsGivenUp`, `TestProcessesExitIfTheirDisksStayStalled`, `TestSlowDisksCauseNoElection` |
| Deleting makes room on full disks. Nodes and control outlive having none at all. | `TestDeletingMakesRoomOnFullDisks`, `TestNodesOutliveDisksWithNoRoomAtAll`, `TestControlWaitsForRoomAndRejoins` |
| A node's own writes leave it room to delete a table, and its ballast does when others take the rest. | `TestNodesRecoverFromAFloodThatFillsTheirDisks` and `TestNodesRecoverFromABurstThatWouldFillTheirDisks`, `TestDeletingATableMakesRoomAfterOthersTookTheLastByte`, `TestNodesWaitForRoomOnceTheBallastIsGone` |
| A lost node's leaders are shared by the survivors, even the pieces of one split. | `TestALostNodesLeadersLandOnBothSurvivors` |
| The most endangered partitions are rebuilt first. | `TestTheMostEndangeredAreRebuiltFirst` |
| A router holds ordinary keys for a leaderless partition, in a bounded queue, and refuses a storm at once. | `TestARouterRefusesAStormAndHoldsItsBystanders` |
| A new leader knows a hot key from its first request. | `TestANewLeaderKnowsAHotKeyFromItsFirstRequest` |
| Overload by hot keys causes no election, refuses no ordinary key, and ends with the storm. | `TestOverloadCausesNoElectionAndEndsWithTheStorm` |
| A partition of any size is rebuilt while it takes writes. Only hot keys are slowed for it. | `TestALargePartitionIsRebuiltUnderWrites`, `TestSeedsWithLargePartitions`, `internal/node/replica` |
| A move that is long or stuck makes way for a repair. | `TestALongMoveMakesWayForARepair` |
| A corrupt node is refilled by itself, and a rebuild is paced. | `TestANodeWithACorruptFileIsRefilledByItself`, `TestARebuildKeepsToItsPace` |
| The folders, secrets and backups of every release from 0.2 on open whole. | `TestTheFoldersSecretsAndBackupsOfEarlierReleasesOpenWhole` |
| [From 0.3 on](../docs/upgrading.md), every role can be upgraded a zone at a time with nothing refused, and put back until the upgrade is finished. After that the earlier release stops, and says why. | `TestAnUpgradeUnderLoadRefusesNothingAndCanBeTakenBack`, `TestTheOlderBuildIsShutOutOnceTheUpgradeIsFinished` |
| Every router is served during partial and one-way cuts around a leader. | `TestNoCutLeavesAUselessLeader` |
| No one cut link stops an index, a transaction, a backup or a change to a table. | `TestEveryFeatureWorksAcrossAnyOneCutLink` |
| A node that stays slow is tested without clients' requests, and loses its replicas after `--grace`. An overload of all nodes moves none. | `TestANodeThatStaysSlowIsNotOverloadedAgain`, `TestANodeThatStaysSlowLosesItsReplicasUntilItHasRecovered` and `TestAnOverloadOfAllNodesMovesNoReplica`, in the simulation |
| A leader that is out of a router's reach, behind a bad link or starved is replaced, and not given the job again. Those that are all equally slow stay. | `TestANodeThatRoutersCannotReachIsGivenNoLeaders`, `TestALeaderThatIsOnlySlowIsReplacedAndNotGivenTheJobAgain`, `TestLeadersThatAreAllEquallySlowStay` and `TestLeadersStayIfEveryNodeHasABadLink`, in the simulation; `TestANodeWhoseShardIsStarvedHandsOver` |
| One wrong clock breaks nothing. | `TestOneMachinesClockJumps`, `TestAMachineStartsWithAWrongClock`, `TestEveryNodesClockJumps` |

[The simulation](simulation.md), also the authors', checks the same histories and what only it can see: one fault at a time stops no key's writes for 1.5 s,
no token is minted twice, replicas hold the same bytes, and the cluster recovers by itself, also from overload.
It fails for [a bystander that is refused or waits long](simulating-what-ships.md#what-a-bystander-is-owed) while its own partition has a majority.

The rest are in no history. They have their authors' own tests.

| promise | its authors' tests |
|---|---|
| An ID lasts ten minutes from when its write takes effect, and a forgotten UUIDv7 stays safe. | `internal/node/partition`, `TestAnIDLastsFromWhenItsWriteTakesEffect` and `TestSeedsWithALongOutage`, on a fake clock; the fault `outage-longer-than-an-id`, which takes 27 minutes and runs only if it is named |
| A repeated batch writes each item once, a bad one writes nothing, and an unknown item is never called unprocessed. | `internal/router/dynamo`. For an earlier attempt that is still on its way: `TestAnItemWhoseEarlierAttemptIsOnItsWayIsNotCalledUnprocessed` |
| Queries page in order, and where a page ends depends only on the data, the request and the table's limits. Expressions, 38 digits and 400 KB mean what they do in DynamoDB. | `internal/data/expr`, `internal/data/item`, `TestTheSDKForGo`, `TestPagesAreTheSameUnderLoadSplitsMergesAndFailovers`, [the conformance suite](../docs/compatibility.md#the-conformance-suite) |
| What isn't supported is rejected, never ignored. The client port's limits on bodies and headers hold. | `internal/router/dynamo` |
| Requests cost the documented units, and a refusal says why and how long to wait. | `internal/router/dynamo`, `internal/node/partition` |
| Time to live deletes about a second late, and not early though every clock jumps and every process then restarts in turn. | `internal/node/partition`, `TestTheSDKForGo`, `TestAJumpOfTheNodesClocksDeletesNoItem`, `TestNodesThatRestartWithWrongClocksDeleteOnlyWhatIsDue`, `TestARollingRestartWithWrongClocksDeletesOnlyWhatIsDue`, `TestNoJumpMakesTheDateEarlyOrLeavesItLate` |
| A copy of a write spares a table that was made again or restored under its name, which still serves a client whose clock is slow. [D10](bugs/d10-a-late-copy-of-a-write.md) has the exceptions. | `TestACapturedWriteDoesNotApplyToATableMadeAgain`, `TestALateCopyOfAWriteSparesTheRestoredTable`, `TestATableMadeAgainServesEveryClockAtOnce` |
| A change to a table, backup or key takes effect at most once. | `TestALateCopyOfAChangeUndoesNoLaterOne`, `TestALateCopyOfDeleteTableSparesTheNextTable`, `TestACapturedCreateAccessKeyMakesNoSecondKey`, `TestNoCopyOfAChangeIsMadeHoweverLateItComes` |
| Where a write can be captured, it needs a signed ID. | `TestACapturedWriteWithAnUnsignedIDAppliesOnce` |
| A write that is captured or delayed never applies twice to its table, whatever the clocks say. | `TestALateCopyNeverApplies`, on a fake clock; `TestMisuse`; `TestALateCopyOfAWriteNeverApplies`, which takes half an hour and runs only in `.ci/explore` |
| A key has only its rights, a revoked one stops working for good, and the last administrator's can't be revoked. A signature lasts 15 minutes. | `internal/router/dynamo`, `internal/rpc/sigv4`, `TestAccessKeys`, `TestARevokedKeyDoesNotComeBackWithAnOldCatalog` |
| A member's certificate opens only its role's calls and ports, so a stolen node can't read or make access keys. | `TestEachRoleGetsOnlyThroughItsOwnDoors`, `TestNoRoleCanPoseAsAnother`, `TestANodeIsGivenNothingButItsOwn` |
| Rotating the authority, members' certificates and a router's TLS certificate fails no request, and shuts out the old certificates, even on open connections. | `TestEveryCertificateIsRotatedWithoutAFailedRequest` |
| A key's limits hold against concurrent calls, updates, restores, operators' splits, elections, and a table that is made and deleted in a loop. | `TestLimitsHoldAgainstARushAndAnElection`, `TestAGuestKeysLimitOnPartitionsHoldsOnTheNodes`, `internal/control/controller` |
| Changes are logged with their keys, and failures to authenticate at a bounded rate. | `TestTheLogSaysWhoDidWhat`, `internal/router/audit` |
| An `ACTIVE` table is served by every router, and one that takes a deleted table's name starts empty. | `internal/router` |
| With control down, other calls end after 15 s, as refused or unknown. After a power cut control waits for all its members, unless an operator vouches for the disks. | `internal/control`, `internal/router/dynamo` |
| Partitions split for size, and stop splitting at a limit. | `internal/fairness/admission`, `internal/control/controller` |
| Replicas go to three zones, a new node takes its share, and a drained one is emptied. | `internal/control/placement`, `internal/control`, `e2e/operator` |
| Idle partitions send nothing. | `TestIdleGroupIsSilent`, and [at scale](scale.md#work-follows-traffic) |
| A corrupt copy of the catalog is never served and never replaces a good one, and the only copy is not replaced by an empty one. | `internal/control` |
| A control process that was done without undoes no later change when it returns. | `internal/control` |
| A steady key's baseline protects it, and hot keys' baselines don't crowd out cold keys. A table steadily over its budget is served at its usual speed, and a passing burst waits. | `internal/fairness/admission`, `internal/fairness/heat` |
| What is advanced for a large item is made up for, whoever leads. | `TestNoSpanIsGivenMoreThanItsLength`, `TestALargeItemIsServedAndMadeUpForWhoeverLeads`, `TestAPledgeOutlivesTheLeaderAndASplit`, `TestSavingsThatLeadersPassOnAreSpentOnlyOnce` |
| Idle nodes watch each other less closely, but never count on a peer that has given them up. | `internal/node/peers`, `TestPeersAreWatchedAsCloselyAsTrafficCallsFor` |
| Only a congested or late node spaces its batches or gives up leaders, and only while that lasts. | `internal/node`, `internal/router/dispatch`, `internal/control/placement` |
| A snapshot is installed whole or not at all. Flushes and the removing of files are paced, unless they are behind. | `TestAnInstallIsWholeOrAbsentWhereverThePowerIsCut`, `internal/node/store/disk` |
| Large writes wait up to a second for room in the log, and a request that has spent half its time in a backlog is refused. | `TestALargeWriteThatWaitsTooLongIsRefusedAndHasNoEffect`, `TestABacklogIsCutToWhatCanStillBeAnsweredInTime` |
| A move that gets nowhere is given up. Time to live works on full disks, and deletes leave the last of the reserve. | `internal/node/shard` |
| The cluster's time needs a majority of all nodes, not of the first to start. | `TestTheFirstNodesToReportDoNotSetTheTime` |
| A router that doesn't know the time refuses a doubtful date, and doesn't reject it. Once it knows, every answer carries a `Date`. | `internal/router/dynamo`, `internal/sys/clock` |
| No client can stop a router with idle connections, unfinished bodies, unread responses or a body that decodes to far more than its size. It is told why, and a newcomer is served. | `TestOneClientCannotStopARouter`, `internal/router/httpd` |
| A refusal at a router allocates nothing, and is written after the ordinary requests that were ready have been sent on (on Linux). | `internal/router/dynamo`, `internal/router/httpd` |
| One address can't take every connection, and no expression, filter or batch can stall a process. | `internal/router/dynamo`, `internal/data/expr` |
| `status --check` doesn't pass on news that is out of date. Only a flag aims load at a running cluster. | `TestCheckWaitsForNewsThatIsOnItsWay`, `TestOnlyAFlagAimsLoadAtARunningCluster` |
| A damaged store is set aside whole, a failed sync or read ends the process but keeps the store, and a peer of another version is turned away. | `internal/node/store/disk`, `internal/rpc/link` |
| Only control's metrics name a table, logs hold no secret, profiles are off, `init` never overwrites, and alerts use real series. | `e2e/operator`, `internal/sys/observe`, `internal/sys/secrets` |
| Refusals, hot keys, splits, merges and moves are remembered for a day, but for the last 5 s before a change of the elected control process. | `TestAMinuteOutlivesItsControllerAndIsGoneAfterADay`, `TestAStormIsSeenAtOnceAndRememberedByTheNextControl` |
| `status --check` fails while one zone holds a partition's majority, and Kubernetes evicts no second node before the first is refilled. | `TestReplacingDisksZoneByZoneLosesNothing`, `TestTheKubernetesProbeWaitsUntilAnEmptiedNodeIsRefilled` |
| `status --check` fails while a control process or a router is dead. | `TestEveryMemberCountsInHealthAndShowsItsVersion` |
| A console session holds at every router until it ends. The client port can speak TLS. | `internal/router/console`, `TestTLS` |
| A backup holds a state that each key had while it ran, through splits, merges and failovers, and restores into a new cluster. | `TestABackupOutlivesFaultsAndItsCluster`, `TestEveryHashIsDoneOnceThroughSplitsMergesAndFailovers`, `TestALeaderThatIsCutOffGivesABackupNothing` |
| A damaged backup is never restored as if whole, and a restore undoes no client's write. | `TestDamageToAnyByteIsNoticed`, `TestADamagedBackupIsNeverRestoredAsIfWhole`, `TestALateLoadUndoesNoWrite` |
| An import that is stopped goes on, and leaves out no item. | `TestAnImportGoesOnWhereItStopped`, `TestWhatIsNotAWholeExportIsRefused` |

## Does the check catch bugs?

`e2e/planted/run.sh` builds each of [the bugs](../e2e/planted) into a copy of the code, and counts only violations of the promise that the bug should break.
At `66448c86` the simulation caught all 37, each with the one family of seeds that its patch names. [Those of overload and fairness](simulating-what-ships.md#planted-bugs) are caught by few seeds. The torture's half was last run on [earlier builds](checks.md#planted-bugs-then).

| bug | the promise that it breaks | seeds that caught it |
|---|---|--:|
| `abandoned-writes-are-sent` | a retry is not throttled if its write took effect | 10 of 20 |
| `ack-before-sync` | no acknowledged write is lost | 20 of 200 |
| `backfill-does-not-wait` | a global index that is ready has the items that are older than it | 8 of 50 |
| `classifier-returns-nothing` | a bystander is not refused | 12 of 17 |
| `combined-results-unpatched` | a write takes effect at most once | 24 of 25 |
| `commitment-forgotten-early` | atomic and strictly serializable | 14 of 20 |
| `entries-outlive-their-range` | a local index equals its table | 18 of 50 |
| `entry-moves-before-it-is-removed` | never goes back | 50 of 50 |
| `half-a-team-is-written` | a cancelled transaction never shows | 13 of 20 |
| `hot-keys-wait-in-the-shard` | a hot key's request does not wait long | 1 of 3 |
| `ids-left-behind-by-split` | a write takes effect at most once | 43 of 50 |
| `jobs-not-charged` | a bystander does not wait long | 1 of 3 |
| `late-batch-keeps-its-epoch` | a global index has one entry for an item, and never goes back | 18 of 50 |
| `late-peers-stay-dead` | a late network starts no storm of probes or votes | 2 of 10 |
| `locked-item-expires` | no node panics | 4 of 20 |
| `merge-without-freeze` | no acknowledged write is lost | 20 of 50 |
| `new-leader-forgets-changes` | never goes back | 47 of 50 |
| `old-copy-passes-for-the-latest` | no acknowledged write is lost | 8 of 200 |
| `pool-ignores-lateness` | service returns after overload, with the load still on | 3 of 3 |
| `probes-without-bound` | a late network starts no storm of probes or votes | 2 of 10 |
| `read-joins-one-under-way` | writes and strong reads are linearizable | 7 of 50 |
| `read-without-confirmation` | writes and strong reads are linearizable | 27 of 200 |
| `reads-pass-locks` | atomic and strictly serializable | 16 of 20 |
| `recalls-without-bound` | a shard's jobs are bounded | 1 of 3 |
| `retry-combined-with-itself` | a write takes effect at most once | 25 of 25 |
| `retry-throttled-though-stored` | a retry is not throttled if its write took effect | 20 of 20 |
| `rolled-back-disk-votes` | no acknowledged write is lost | 22 of 200 |
| `router-aborts-in-doubt` | atomic and strictly serializable | 3 of 20 |
| `router-queues-hot-as-ordinary` | a hot key's request queues behind the others | 1 of 3 |
| `seal-confirmed-twice` | no seal is confirmed once a later run has taken part | 11 of 25 |
| `second-read-unchecked` | atomic and strictly serializable | 18 of 20 |
| `shard-queues-hot-as-ordinary` | a hot key's request queues behind the others | 1 of 3 |
| `snapshots-without-changes` | a global index has one entry for an item, and never goes back | 6 of 50 |
| `snapshots-without-indexes` | a local index equals its table | 50 of 50 |
| `snapshots-without-locks` | atomic and strictly serializable | 2 of 20 |
| `token-minted-twice` | a table stays within 110% of its budget | 33 of 50 |
| `void-attempt-commits` | atomic and strictly serializable | 13 of 20 |

## How the check works

Clients send tournament traffic, raw and through the unmodified AWS SDK for Go, while partitions split and merge, replicas move, backups are taken and
[many kinds of fault](../internal/lab/torture/faults.go) are drawn from a seed. They retry through other routers, send some writes
twice at once, replay some seconds later, and abandon others. Every attempt goes into a history, which ends with a strong read of every key and then one more write to it.

An item holds a counter and the list of the writes made to it, and every write returns the item that it found. So a lost, doubled or invented
write names itself. [`lab/history`](../internal/lab/history) checks the record, and its own tests show each check failing on a bad one.
Each backup is restored at the end, and enters the record as a read of every key that lasts from the call until the backup was available.
A search that runs out of time is a violation. A failed run leaves its seed, its logs and `history.jsonl`, which `heatsink-lab torture --check` reads again.

## The runs on the way to 0.3

| run | commit | result |
|---|---|---|
| The simulation, 11,325 runs with new seeds, from 820001, 830001 and 840001 in each family. We had aimed for 20,000 | `66448c86` | No lost write, wrong item or crash, and at most 105.6% of a budget. **39 failed**, some in two ways: in 24 a bystander waited, in 4 one was refused, in 5 a key's writes stopped, in 2 a majority got no tokens, in 1 a hot key waited, and in 1 a replica needed a second snapshot (7000830701). None of those was traced. In 3 [an old catalog was wrong](bugs/d91-nodes-that-have-just-joined.md). One check of linearizability timed out, and passed when its seed was replayed. That was 4000820841, whose process we had paused for 16 minutes |
| [30 scenarios on real processes](promises-checked-a-fifth-time.md), checked independently, and again on its final code; 2 million operations each | `c3e84b6`, `7a8d3d7` | No lost write, wrong item or crash. Hot keys waited to be refused in 6 and 7 scenarios (F10), and `crammed` refused 5 attempts of bystanders each time (F6) |
| The simulation, 6,813 runs with new seeds, from 700001 in each family | `7a8d3d7` | No lost write, wrong answer or crash, and at most 105.3% of a budget. **30 failed**, sorted by their symptoms: in 26 a bystander waited over 1.5 s, and in 3 a key's writes stopped for as long (F9); in 1 a partition got no tokens (H14) |
| [Eight of the tournament's openings](what-the-fixes-cost.md#the-closing-fixes), shortened, on three seeds each | `c3e84b6` | No bystander was refused, and no answer was wrong. Under `crammed` one waited 987 ms |
| [55 scenarios on real processes](promises-checked-a-fourth-time.md), checked independently; 2.3 million operations, on crowded cores | `6ea5554` | No lost write, wrong item or crash. 24 runs broke a promise of service, most by hot keys' waits (F10). Four showed stops or shortfalls that no known issue explains, and that didn't recur on quieter cores |
| 100 runs of the same scenarios, in another independent check; 2.9 million operations | `a34bdfb` | The same, and bugs that have since been fixed (D33, part of H31). [Earlier checks](promises-checked-a-third-time.md) |
| The simulation, 20,466 runs with new seeds, from 620001 in each family | `6ea5554` | No lost write, wrong answer or crash, and at most 105.8% of a budget. **94 failed**, sorted by their symptoms: in 81 a bystander waited over 1.5 s (78 of the 900 that have a backlog), in 3 one was refused, and in 7 a key's writes stopped for over 1.5 s (all F9); in 3 a partition got no tokens (H14) |
| [Nine of the tournament's openings](what-the-fixes-cost.md#the-last-set), shortened, on three seeds each | `f0dee7f` | No bystander was refused, and no answer was wrong. Under `crammed` one waited 1.5 s, and in three presets hot keys waited up to 2.7 s |
| The 17 [planted bugs](#does-the-check-catch-bugs), in the simulation | `a34bdfb` | 16 were caught. The default seeds no longer met `pool-ignores-lateness`, so a family of seeds was added, which catches it |
| Production's shape in the simulation, for three simulated seconds | `a34bdfb` | No promise was broken |
| **not run** | | the planted bugs in the torture; the tournament's other presets; `bench overload` |

## The runs of 0.2

These runs found no lost write and no wrong answer, and yet 0.2 had bugs of both kinds, which [0.3 fixed](fixes-in-0.3.md). So a check that passes shows only what it tried.
[A later check](backlogs.md#the-check-at-d18c450), of 7.1 million operations, also came before those fixes.

The promises were listed from the documents, and checked, independently. Where a check is its authors' own, this page says so.
All rows are of the store as it is at `a6e4dc9`, with the check of `d746c4e` or close to it. Seeds were chosen beforehand, and a run was repeated only after a fix to the check, as noted.

| run | faults | operations | bystanders throttled | most of a budget | violations |
|---|---|--:|--:|--:|---|
| torture, seeds 1901, 1902, 2901 and 2905 | each of the 31 kinds that there then were, once a run | 2,541,865 | **2, 12, 0 and 87** | 102.2% | 0 |
| seed 1904, with only the 20 kinds that cost no majority | 31 | 627,478 | 0 | 102.0% | 0 |
| seed 2902, with power cuts and the traps for lost writes and stale reads | 27 | 530,787 | **485** | 87.2% | 0 |
| seed 1903, at a ceiling of 60 | an outage of 11.5 minutes, longer than a request ID then lasted | 286,990 | **196** | 59.6% | 0 |
| the other end-to-end tests at full size, seed 2905 | their own | 1,735,762 | 0 | | 0. With seed 1905, one test [was found wrong](checks.md#a-test-that-overloaded-nothing) |
| [eight machines](#on-separate-machines), seed 2906 | 8 power losses, 3 cuts, a pause, lost packets | 941,302 | **17** | 102.0% | 0. A first try had **4,285 late answers**, because [the check's own clients froze](checks.md#the-clients-froze) |
| the simulation, 10,200 new seeds | five families of runs | 139 million attempts | | 104.6% | **2**: writes stopped for 1.8 s, of 1.5 allowed; a replica needed two more snapshots. Two others were [the check's own](checks.md#four-seeds) |
| [planted bugs](#does-the-check-catch-bugs), in the simulation | | | | | all 8 caught |
| **not run** | 200,000 seeds; planted bugs in the torture; partitions of gigabytes; an upgrade, since no earlier build speaks this one's protocol | | | | |

The seven tortures on one machine also restored every backup that they had taken under those faults, and checked 146,124 items in them.
They shared 20 cores with other tests. Counts repeat only roughly, since on real processes a seed fixes the faults and requests but not their timing.

```sh
HEATSINK_SEED=2905 .ci/run long
go build -o bin/ ./cmd/... && bin/heatsink-lab torture --seed 2901 --duration 1s                       # each fault once: 4 minutes
go test ./internal/lab/sim -run Seeds -first 731001 -seeds 6000 -timeout 1h
experiments/planted-bugs/run.sh simulation
```

Plain `go test ./...` runs the same tests under lighter load, with fewer faults. [The journal](checks.md) has the other rows' flags, and earlier runs.

## On separate machines

`heatsink-lab torture --cluster cluster.json` loads and checks a running cluster, while you inflict the faults by your own means. It can't see them, so it
excuses bystanders' refusals for all of the run but the first `--calm`. It takes no backups.

In the run above, six virtual machines of two cores ran a node each, in three zones, and three of them control too. One more ran three routers, and one the clients.
After 40 s of calm came power losses, which dropped unsynced writes: four of one machine (one with an old copy put back, one wiped), and four of all six (one while their disks were slow, two 10 s apart).
Between them came three cuts (a zone, one machine one way, all zones apart), a pause and 5% packet loss.

## How long failures take to notice

- **Promise 5 costs a third of a second of a partition's slice after a crash.** The new leader can't know that its predecessor is dead, and not behind a firewall, so it [leaves that one's lease unminted](minting.md#the-firewall),
  by minting at a third of the rate for half a second. Requests beyond that borrow, or wait. A planned transfer, a pause or a cut costs none.
- **A pause or a cut is noticed in 350 ms only if the node's pings had all been on time.** One that was late by *x* gets a full second for the next 100 *x*, up to a minute, so that lateness alone causes no elections.
  The first stall of over a quarter of a second on a calm node does cause one.
- Nodes with no traffic between them take up to 3.25 s to notice a one-way cut, and busy ones at most 1 s. A request that has waited 200 ms makes them count as busy; in our runs it was then served within 1.22 s.
- A leader that only routers can't reach is replaced in about 1.1 s. If routers are cut off from different nodes, no leader suits them all, and a partition can change hands every 2 s. A bad link to a node that is a little late to all takes 5 s to tell. If they only have bad links to them, it can do so once a minute, and stays behind a bad link meanwhile. An elected control process that most nodes or most routers can't reach is replaced in about 6 s.
- **A stalled disk pauses its leaders' writes** for 0.8 s. If a memtable fills meanwhile, an attempt has taken 3.9 s, on an earlier build. By its timers it is about 4 s if it is a read that hangs. Syncs of a second or more can cause elections.
- **The five seconds need a router that gets CPU.** It has one second of slack, or less for a page, and its clock starts only when it reads a request. With a machine's load above 100 on 32 cores,
  two tortures of earlier builds had [118 and 163 answers that took up to 7 s](checks.md#two-runs-that-were-late). Hot keys' refusals, which should come at once, then took seconds too.

- **On an overloaded node, hot keys' requests can end as `unreachable` though nothing has failed**, since they aren't kept waiting: up to a quarter of them, at five times what the node could do.
  Ordinary keys were all served then, but a node that they overload themselves refuses them as `busy`.

## What the check doesn't cover

- A client can't see when a request was admitted. So a window counts only the requests that both began and ended in it, and could miss an excess among those that waited.
- On one machine, a cut delays bytes and never loses them, and only on Linux. Lost packets and real power loss were tried in the runs above and in
  [the simulation](simulation.md). No test on real processes makes a read hang, loses the pages of a failed sync, or makes a monotonic clock run at the wrong rate.
  The pace at which a router releases its queue is tested only in `internal/router/dispatch`.
- Real processes meet the steps of a split or a move by chance. `internal/node/shard` fails the leader at each of them in turn.
- The torture's tables hold a few thousand small items, on six nodes behind three routers, for minutes. Large snapshots, 200 routers and weeks of running are not checked by it.
- The load is a few thousand requests a second, which is too little to make a node [congested](congestion.md). It seldom leaves nodes idle, and has no hot keys that were warm before or heat up slowly.
- Histories hold single-item calls and transactions, on tables without a sort key.
- No earlier release has levels yet. So the older of the two builds in the tests of upgrades is this source, built to support one level less. They can't show a change of behaviour that nobody gave a level.
- These runs were all on Linux, and none installed the systemd units.
- Nothing here checks that a stopping router answers the requests in hand, or that a second signal ends a process at once. The test of a burst that fills disks is skipped under the race detector.
- The torture excuses a bystander's refusal while its own partition has no majority, or its own router is out or cut from it, and for 2 s after. A restarted node counts as out until it says that it is ready.
  The other end-to-end tests, and `--cluster`, excuse any refusal during their faults and for 5 s after.
- Figures in the list above that name no run are their authors', and were not measured again.

[faults-found.md](faults-found.md) lists what the check has found.
