# Tests that had been eased

An independent reader went through the commits between `2ebfe65` and 0.3, and listed the tests whose limits, load, timing or seeds had been eased. Several of the commits didn't say so. This page accounts for each.

Where the earlier test fails, it is back with a mark, and its bug is a known issue. The eased version stays beside it, because it bounds how much worse the bug can get. We tried to fix none of those bugs.

| commit | what was eased | the earlier test, on today's code | now |
|---|---|---|---|
| `0b4bae4d` | Half the seeds of `TestNoSurgeGetsAFirstVisitRefused`, and milder surges | The promise holds in all 25. But only 5 stay within its proviso to their end, where the test wanted a third. | Restored. The demand for a third judges the load and not the store, so it stays with the mild surges, in `TestFirstVisitsAreSparedToTheEndOfManyMildSurges`. |
| `719e406a` | 600 trades in 3 s became 300 in 4 s | 169 trades and 27 of 50 audits are throttled. | Marked for [F90](#f90): `TestTransactionsThatMeetOftenTakeTurns` |
| `f98321a2` | 95% of a pool's entries became 85% | 92% are done. | Marked for [F90](#f90): `TestAPoolOnSlowDisksTakesNearlyAllEntries` |
| `86d60908` | A repair's p99 could rise 2.5 times, not 2.25 | It rises 2.4 times on the slowest disk. | Marked for F13: `TestARepairAboutDoublesTheTailOfASlowDiskToo` |
| `a92bf223` | `TestASteadyKeyThatIsFaintlySuspectKeepsItsPlaceInABacklog` was deleted | The write waits 852 ms, where 250 are allowed. | Marked for F9 |
| `39efc434`, `ce088258` | 6% of a small table's bystanders could wait, not 4% | 4.8% wait. | It was marked for F9 already: `TestHardlyAnyBystanderWaitsInASmallTable` |
| `37529e5f` | A reboot waited until all four control processes were ready | It fails only now and then. | Marked for [H90](#h90): `TestFourOfFiveServeThoughOneRebootsAsTheFourthJoins` |
| `3a340505` | Faults came at 6 s, not 4 | It passes. | Restored: both moments run. |
| `708d7061` | The case "all pause" left the same test | It passes. | Restored |
| `7e72ae5f`, `11bcf41a` | Fewer seeds with transactions, and with pools | They pass. | Restored |
| `708d7061` | Seven seeds that showed F9 were dropped | They have been reshuffled. | They run in `TestSeedsThatOnceWaitedBehindABacklog`, or among the default seeds. See [below](#the-seeds-of-f9). |
| `f9febafd`, `aeae58c6`, `9bee5cd5`, `a1160023`, `9b16c8aa`, `6993e1d9`, `a5032231` | Seeds were marked and unmarked as they were reshuffled | They pass. | The default seeds run unmarked, and 5000900026 is in that test. |
| `be83f7e8` | 120 trades a second at the light size, not 300 | It passed 3 raced runs of 3, overloaded. On 3 cores, half of what CI gives it, the one raced run had an answer that took over 5 s. | **Not restored**: the raced cluster is overloaded, so it would fail by chance. The full size keeps 300. |
| `ed8c846c` | The raced tournament example took 8 s, not 2 | It passed 2 runs of 2. On 3 cores it failed 20 of 20, with fees refused as `unreachable`. | **Not restored**, for the same reason. The plain run keeps 2 s. |
| `6bffd007`, `8c59529f` | Tests got 2.4 cores for each busy one, not 1.6 | Not run | **Not restored.** A test on full cores [fails by chance](ci-as-one-queue.md#more-cores-to-spare-for-five-more-minutes), in ways that no mark could name. So CI doesn't show that a cluster recovers on full cores. |
| `cf35576b`, `9a07a475` | The race detector takes only a sample of the power cuts | Not run | **Not restored.** That job takes 8 minutes with the sample, and the whole searches have up to 19 times as many cuts. The plain run makes them whole. |

## F90

Transactions that queue for a few items are refused as hot keys, far within the table's budget. At 200 a second on eight items, the median takes 29 ms and the p99 830 ms, and 28% are refused.
With syncs of 20 ms, routers refuse 8% of the payments into two hot pools, since some take longer than a hot key may wait. No answer is wrong.

## H90

A pause can make control's processes found the catalog a second time, and a newcomer may join that founding first. If another process reboots just then, it finds fewer than three others voting, and waits for all five. [H16](bugs/h16-three-of-five.md) has the reasons for that wait. It has since been [fixed](bugs/h90-a-broken-join-costs-the-proof.md).

## The seeds of F9

A seed holds only for its own commit, so replaying those proves little. Their notes name four causes, of which two have a scenario that doesn't depend on chance:

| cause | scenario |
|---|---|
| A steady key without a baseline is hot at a new leader | `TestASteadyKeyWithoutABaselineIsSoonServedByANewLeader` |
| A steady key is a suspect at a new leader | `TestASteadyKeyThatIsFaintlySuspectKeepsItsPlaceInABacklog` |
| A few keys' retries pass for modest, and go first | None of its own |
| A key's second request is put last | None |

## Checks that passed without looking

- **A mark excused nearly any failure.** It now names its own, and every message, broken promise and crash of the test must match that. Asking only that the expected message appear would have let a lost write pass beside it.
- **An `OpenBug` excuse had no bound.** Each now allows a number of breaches, about three times the most that we saw. Five that no run needed are gone. An excuse still doesn't fail when it is no longer needed, since any reshuffle could then fail CI.
- **`TestAFullDiskDropsOldVersionsUnasked` passed 4 starved runs of 10 with its feature off,** because Pebble sometimes compacts by itself. The test now turns that off. With the feature off it passed 0 of 20, and with it on 120 of 120. We looked for no other such test.
- **No script ran `TestALateCopyOfAWriteNeverApplies`.** `.ci/explore` does.
- **No script upgraded from a real release.** `.ci/run` builds 0.3 from the repository's history, and rolls from it and back.

## The tests that changed after 27c4f313

An independent tester of the promises read every change to an existing test, up to `9ceb035f`. These are less strict than before:

- Ten of the controller's tests now run only without the escrow (`newWorldWithoutEscrow`). They no longer cover a cluster at level 4. Run with it, eight fail on their expected answers. By reading, in five the escrow knows what the test expects to be unknown or lost, and in three it waits because half of its nodes are down.
- The scripts of H65 and S14 were no longer run, nor those of 23 other fixed bugs. `.ci/explore` runs them again. Each passed once at `82ef80ec`, D100's after its mock of S3 had learnt to answer `HeadObject`.
- The scripts of K2 and D161 now let the call be answered after the cut, so only their unit or end-to-end twins test a change that was acknowledged during one.
- The test of clocks that all started behind now needs `trust-clocks`. Its old form is marked for F97.

`TestTimeToLiveStaysOffThoughOnlyFollowersOfAMovedPartitionAreHeard` and `TestTimeToLiveIsNotCalledDisabledWhileItsLeaderIsUnheard` are as strict. Their assertions and waits are the same, and their new set-up only keeps the unheard leader from handing over, which another test covers.

## The tests that changed after 82ef80ec

Independent testers of the fixes read these changes.

- **`TestPiecesAreSalvagedFromAReplicaThatMissedTheirSplit` was for a time less strict than when it was written.** It let the last write be lost, which `TestPiecesAreSalvagedWithTheLastWriteOfAQuietPartition` wants only after a pause of 2 s. That was for the rest of [D257](bugs/d257-salvage-drops-an-acknowledged-write.md), which has since been fixed: the test wants every write again.
- `TestNothingIsSalvagedThatMayBeAlive` wanted the very order refused that K13's test wants obeyed. Its order now names a live neighbour, and it is as strict.
- `TestWritesAndExpiryFileWhatAGlobalIndexIsOwed` wanted the price that was F62. It now wants none, and is as strict.
- `TestATableComesOutOfASurgeAsItWentIn` failed once in CI, at `2d6ddca4`. It looked for a merge as the latest change only after its verdict, which rewrites every key within a second, and that had rightly split the table again. Its checks are the same, and now come before the verdict. An independent reader of that run's history agreed that the test was wrong, and is as strict.

## The easings between 0.3 and 0.4

A design review of `539f7ade` listed these, and this page had omitted most of them. A reader who had made none of the changes went through them.

| commit | what was eased | now |
|---|---|---|
| `303db248` | A bound on the bytes that one key has control write left out the escrow's record | **Bounded, but not restored.** With that record, a refused call writes 376 bytes, where 200 are allowed. No key is charged for it, since a commit writes it once for all its calls, and the test commits after each call. The test now fails if that record exceeds 256 bytes, so no byte goes unchecked. |
| `d1fcdd12` | A test of revocations waited 4 s for the keys, not 2 | **The wait stays, and the test is stricter.** One node is down, and an old catalog rightly gives it 3 s to report. The test now checks every 100 ms that no router could get the revoked key, where it checked only at the start and the end. |
| `0d4b7804`, `f2a7798f` | Five set-ups had three new nodes, not two | **One is restored, and the others have gone.** The roll call's test runs with two and with three. The rest were of false starts, which [founding](founding.md) has ended: no number of empty nodes passes for a new cluster. |
| `61c10b75` | Clocks that all started behind are believed only on an operator's word | **Confirmed.** The product changed: after every machine has rebooted, believing the clocks could expire live items. The old demand is kept, with a power cut in place of a restart that lost every mark, and must fail for F97. The new test makes the same two checks of the date. |
| `aaada511`, `47148f94` | A salvage test could lose the last write | **Restored.** A salvage now lists doubtful writes, and the test keeps them. It makes no spare write, doesn't pause, and counts every item again. |
| `5c0ddc6c` | A transaction of 60 items became one of 40, and the test then left with the fix that was undone | **Restored**, marked for H165. All five sizes that it ever demanded, or marked, are refused at every attempt: 1 × 3 × 300 KB, 1 × 60 × 25, 2 × 2 × 300, 2 × 24 × 25 and 2 × 40 × 25. Each has its own mark, so mending any one shows. |
| `778df0e1` | Two scripts left the gate, and 30 ran only in `.ci/explore` | **Not restored.** Their bugs are fixed, and each has a test in the gate: its page names one, or one was found by its subject. Those tests were not run against the bugs put back. What the gate lacks is the same story on real processes. |
| `ee54fe85`, `c8e66649` | A case of the torture was marked for F108, and a seed for F81 | **Confirmed.** Neither has a mark, and the seed still runs. |
| not traced | The scripts of K2 and D161 let the call be answered after the cut | **Confirmed.** The promise is about what has been acknowledged, and control now withholds that during the cut. If it did acknowledge there, the scripts would judge it as before. K2's still demands a 200, and then the budgets. `TestAnAcknowledgedChangeThatReachedNoPartitionOutlivesTheCatalog` has the acknowledgement before the loss, on real processes, and `TestNoTableIsMadeOnNewNodesThatNoKeeperKnowsOf` demands that D161's is withheld. |

## Marks that took either result

`FailsSometimes` and `FailsSlowly` passed whether or not the bug showed. So a bug that had been fixed could come back unseen, and a test that had never shown its bug looked like one that did.
Each was run without its mark, on four cores of a busy machine:

| bug | runs that showed it | now |
|---|---|---|
| F9, the seeds that once waited behind a backlog | none: they are deterministic | No mark |
| H9 | none of 3. Its nodes took about 600 MiB, of 768 | No mark. It runs when exploring |
| H118 | none: it is deterministic, and had never shown it | It has 300 lagging indexes, not 200, and shows it |
| F90, on slow disks | it is deterministic: 92% are done, of 95% | `Fails` |
| F14 | 12 of 12, at 7.0 s where 5 are allowed | `Fails` |
| F15 | 4 of the first 446 of its 1,000 seeds, which are deterministic | `FailsSlowly` |
| D36 | 4 of 4, but its rig's log would have failed the mark | That log is no longer among its messages |
| F13, F21, S10, K30 | 2 of 2, 4 of 4, 3 of 3 and 2 of 2 | `FailsSlowly` |
| The scripts of F10, F65, F136, F139, H182 and H183 | all 17 that ran | `FailsSlowly` |

`FailsSometimes` is gone. `FailsSlowly` runs a test again until its bug shows, and fails after eight runs without it. `knownSeeds` already failed for a seed that had stopped showing its bug, and is empty.

We weighed demanding the bug in a single run, but six scripts in the gate depend on real time, and one miss would refuse a change. A second try costs nothing while the first shows the bug.
