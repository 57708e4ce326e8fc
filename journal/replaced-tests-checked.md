# Checking the tests that were replaced after 0.4

A test that demands behaviour which a decision ends must be replaced by one as strict, and someone who didn't write the change must check that. This is that check, by a model, of the changes from `539f7ade` to `12f3c12f`.

**How.** We read the difference in the tests, the simulation, the outside checker and `.ci`, and listed every test name that had gone (113) and every new skip and mark. For the scripts, we compared each test's arguments, and whether `.ci/run` runs it. None has left that run. The verdicts are from reading, unless a number is given. No bug was planted.

## Wrongly weaker, and mended

| test | what was wrong | now |
|---|---|---|
| `TestARestoreBesideTheLastReleaseLetsNoRetryApplyAgain` | CI always skipped it, for want of a build of 0.4. | It builds 0.4 from the history. It passed three runs of three, in 17 s, or 35 with the build. |
| `TestAScheduleLeavesNoSetAloneWhoseChecksumsAreWrong` | With two sets in place of three, a schedule that deleted nothing beside a bad set would have passed. | It has three again, and one must go. |
| `TestAFullDiskCutsAnIdleLog` | Its 200 writes, in place of 300, are right: a longer log is now cut early. But nothing showed that there was still a log to cut. | It checks that first. |
| `.ci/skips` | It named `TestARefusalAllocatesNothing`, which has been renamed. So the raced run would have failed on an unlisted skip. | It has the new name. Every other test that it names exists. |

## Wrongly weaker, and not mended

**The simulation's scenarios no longer model the routers.** Unless a scenario sets `OwnIDs`, its first attempts are throttled without asking the leader, which routers now do only for a write with no ID. No assertion was lost, but these tests say little about the cost of [checking every throttle](checking-every-throttle.md#a-slow-disk). We put that check in every scenario (`mayRepeat := o.Write` in `sim/scenario.go`), and ran 113 of the tests that play them. The families of seeds, whose cold disk is F330, and the tests of `admission` were left out. Three failed, which pass as they are:

| test | with the check |
|---|---|
| `TestSteadyKeysWithDearerItemsAreNotRefusedAsASurgeShifts` | Seed 2 refuses one bystander of 13,469, as F6 does in the same surge. |
| `TestPlayersWhoReturnAreServedBesideACrowdOfHotKeysThatFillsTheLinks` | One bystander's put is throttled as a hot key's by its router, after 0.6 s. |
| `TestNoSeedKeepsABystanderWaitingAsASurgeOn300KeysFillsTheLinks` | In seed 7, of 32 seeds, 91 bystanders wait long. F1 does that in about one seed of 90. |

None was traced. The check changes the random draws too, so they may be older, rare cases, and not its cost. They have no marks of their own, and the scenarios stay as they are until they are mended.

**Scenarios' deposits take no time** ([founding](founding.md)). That is as strict as 0.4, whose scenarios had no escrow, and runs with random faults do send deposits over the network. But it was done to keep the scenarios' random draws, after six tests had missed their limits under others. That amounts to choosing seeds. Those six hold for their draws, and not in general.

**Pinned seeds have been reshuffled** by the escrow, the levels and the comparison of replicas. They pass, but nobody has shown that they still meet the cases for which they were pinned.

## Weaker, by what a decision costs

| test | what it no longer demands |
|---|---|
| `TestAStormOfShedRetriesMakesFewRequests` | 2,000 refusals may make 125 requests, not 40. They make 101. A refusal may take a round trip and 2 ms, not 10 ms. |
| `TestAStormOfInquiriesTakesFewMessages` | 2,000 inquiries may take 1,008 messages, not 300. They take 1,004. These two pay for quicker refusals, and not for the check itself: up to 3.4 times the messages, and the bound now grows with the storm. |
| `TestARefusalAllocatesNothingButItsInquiry` | A write with an ID may allocate six times. |
| the tests of writes that meet an obstacle, and of two IDs | An SDK's retry may be *unknown*, a new table needn't refuse copies of rejected writes, and two IDs are rejected. |
| `TestAServedTableIsNotTakenForUnopened` | Salvage needn't work without `trust-disks`, when two of three keepers are lost with the catalog. It must name that command. The faults, waits and final comparison of items are the same. |
| the tests that ran without the escrow | Each runs with it, and as a cluster of 0.3. Some need `Trust`: where half of the keepers are gone, or an empty catalog has no deposit. Two set-ups place their table by full disks, since stopped keepers would now hold up its creation. |
| the torture's and the checker's backups | One may fail if control's folders show another founding. Restarts and elections make none, so a failure after those is still a breach. |
| the tests of backups in copies and lost catalogs | Unfinished ones fail, and aren't carried on. The copy must leave the store the same, byte for byte. |
| the tests of tables that are restored without request IDs | First attempts needn't be served for 25 minutes. No test on real processes waits that out. |
| the disk's tests of the move to the ring | The move no longer races with writes, since a store moves only as it opens. Power cuts and failed calls still strike that start. Two tests of Pebble's own log on a full disk are gone or use the ring, as every store that serves now does. |
| the tests of levels below 4 | They are gone with those levels. The roll from the real 0.4 has the same load and verdict. |
| the tests of imports into existing tables | Such an import is refused. |
| `TestTheMeasuredJobsFit35MinutesOn32Cores` | It allows 35 minutes, not 30. It is a budget, and now counts the scripts and `-short`, which it had left out. |

## As strict, or stricter

- **`TestAGapAmongUnchainedWritesIsNoticed`** asked a lone store for the impossible, and was marked. It now wants a dispute from a real cluster, with no command. It removes one item, which is harder to notice than a lost file. It doesn't show that a store of 0.2 which has lost a log opens, or cover lost request IDs, which aren't compared.
- **Salvage:** both choices are demanded, with the list of doubtful writes. The later copy must win. The test of pieces wants every write again.
- **Marked tests that became limits or were fixed** (K8, K12, K13, K20, K21, K22, K32, D52, D124, D257) play the same story, and assert the exact outcome.
- **False starts:** the tests that demanded one now demand no service until `found`.
- **The scripts of restores** demand more: any refusal fails, or the retry must get 200. The 15 cases of the outside checker name the same promises as their wrappers did.
- **Marks:** one whose bug no longer shows now fails. `TestSeedsThatOnceWaitedBehindABacklog` excused two promises in seven seeds, and now excuses one promise in one (F139).
- **The allowance's test** counts the escrow's record, and the revocation's looks at every moment of its wait.
- **`.ci/skips`** excuses nothing else that no part runs, but for the tests of `.ci/explore`, and one run whose store has finished with the file that the test removes.

## Not read closely

The importer's unit tests were rewritten on a new fake, and the scripts were moved onto one rig. We compared names and arguments, and read some of the scripts' later changes, but not every line. We read only part of the new tests of `found` and of restored tables, and not the replacement for D104.

## The last fixes, and their tests

A model that wrote none of these read them for lost data, wrong answers, deadlocks, races, endless waits and trouble beside 0.4. It found one gap, in `settle-locks`.

| change | how it was checked | verdict |
|---|---|---|
| H400 | read | No fault found. The hook takes only the mark's lock, whose holders never wait for etcd's database. The longer mark needs at most about 160 of its 202 bytes. A save before `StartEtcd` returns isn't noted, which at worst leaves a witness. |
| H420 | read | No fault found. Only catching up sets `FirstVersion`, and that also makes the catalog founded. |
| H421 | real processes | A cluster of 0.4 was killed, and a new, empty control process met three new, empty nodes for 12 s. The old processes then came back: the level was 4, all 50 items were there, and a table could be made. Built without the new condition, it took level 5, and a node of 0.4 exited. |
| H440 | read | No fault found. Each further round of questions needs a changed map, and a newcomer that doesn't answer is named as the obstacle. |
| H441 | real processes, for `compare` | With all three nodes killed, `compare` fails. **`settle-locks` has the same gap still:** it names the silent nodes, says "0 items wait for --commit or --abort", and exits with 0. It changes nothing by that. |
| a node's report after its first deposit | read | No fault found. Deposits come by a call of their own, one at a time, and not in a report's answer. No test came with it, and it shortens the time without a list of nodes but doesn't end it. |

| changed test | verdict |
|---|---|
| `TestALogThatWasBegunOnAFullDiskTakesVotesOnceTheLastByteIsGone` | **Weaker.** The room had to be there at once, and may now take 3 minutes. So nothing in it covers a disk that loses its last byte before the keeper has run, which a real node can meet too. It passed 5 runs of 5. With a keeper that makes no room ahead it had not ended after 70 s, so it still depends on that room. |
| seed 9000000046, marked for H14 | **Weaker, by one promise in one seed.** The mark applies only if the partition has a leader and under 5% of the hashes have one, which is H14. The seed was run: it breaks that promise and no other. Whether it was only reshuffled into that state was not traced. |
| `TestAClusterWithNoLevelTakesTheNewestThatAllSupport`, `TestAStoppedClusterBelowTheOldestLevelTakesTheNewest` | As strict. Each gains a keyring, as a founded catalog has, and asserts the same. The empty catalog has a new test, which demands the opposite. |
| `TestTheFresherOfTwoSurvivorsIsSalvaged` | As strict. It answers one more question, and demands the same orders. |

## Streams, pools, repairs and the other changes since `af5ca1a1`

A model that wrote none of these read every change to an existing test, up to `2e862a7b`. The verdicts are from reading, unless a run is named. No bug was planted.

### Wrongly weaker, and mended

| test | what was wrong | now |
|---|---|---|
| `TestARepairKeepsTheTailWithinTwiceTheCalmOrTenMilliseconds` | Its limit of 10 ms is the new target. But it also left out a repair's first 2 s, which the tests that it replaced had judged. With them, the slowest disk fails: 10.4 ms against 10, and 39.7 against 37.2. | The two quicker disks are judged from the start. So is the slowest, in a test that is marked for F13. |
| the same | A repair had to take only as much as a move, and not 1.3 times that. | It is 1.3 again on the old test's machine. On the new, slower one, the slowest disk gives 1.2. |
| seed 7 of `TestNoSeedKeepsABystanderWaitingAsASurgeOn300KeysFillsTheLinks` | Its mark excused any number of waits and refusals. It has 91 and 4. | It excuses under 100 and under 10. F1's entry had told of refusals only from 600 keys on. |

### Weaker, for a reason

| test | verdict |
|---|---|
| the cold disk's scenarios | **A throttled write may take one more read, so the limit is not the old one.** We played the flooding key's 60 seeds without that allowance, and all broke the old limit (F330). To mark them all would excuse any wait. The try at the leader keeps its limit, and one seed keeps all of it, marked. |
| the torture's `power-cut-and-one-stays-down` | It first waits until no node counts as an old copy. `trust-disks` is documented to refuse before that, so the test was wrong. But the torture no longer cuts the power in those seconds. |
| the torture's tables | Four have streams, which adds checks. But all that take transactions or combine writes are among them, so the torture no longer tries those without a stream. |
| `TestLosingManyNodesCausesNoStampede` | It allows 810 moves at once, not 512, since repairs are now meant to grow with the cluster. The limit for each node stands. |
| `bench disk` | A refill's p99 also passes under 10 ms, which is the new target. |
| the simulation's check that all rows go (new) | It skips a whole table once any of its rows is dated ahead, and doesn't ask whether a clock was wrong. That is wider than its reason. |

### Marks

Each seed was run.

| mark | verdict |
|---|---|
| seed 5000900016, F9 | It fits. After an outage, five bystanders' requests take 1.6 to 1.8 s, waiting for tokens. No other promise breaks. |
| seed 9000900002, H14 | It fits. Narrow partitions have leaders and are refused, while under 5% of the hashes have one. Why the rest had none was not traced. A later change to placement reshuffled it, so it passes and has lost its mark. |
| seed 1000620092, no longer F139 | It passes, and is still run. That is a reshuffle and no fix: F139 keeps its entry, and its slow test on real processes. |
| the returning players (F1), and seed 2 of the dearer items (F6) | The limits are the old ones, and each mark excuses exactly one refusal. These and seed 7 are the three failures that [the check above](#wrongly-weaker-and-not-mended) foretold, with the same counts. So they come from checking throttles, and not from the changes since. |

### As strict, or stricter

- **Scenarios check every throttled write**, as routers do. That mends what was left open above. Their longer end gives no request more time, since each attempt is still held to 5 s.
- **Simulated game servers** now keep a router for each connection, and don't pick one for each request. That changes older tests' workload. With the old choice put back, all three tests in `gameservers_test.go` pass too.
- **`case-lost-decider`** has the same checks, and still reaches its state. In one run, three acknowledged transactions were left locked, `settle-locks` committed them, and K28 showed as before.
- **The importer's tests** stop a run at an exact checkpoint, and not after a count of batches. They now also resume with a gap before the finished windows.
- **F134 and F60** lost their marks and assert the same or more. F60's control now answers `GetMaps`, so beside control of 0.4 that bug remains, as the runbook says.
- **F10's test of writes in doubt** asked admission to serve them. Its replacement asks that they be decided soon, which is the promise.
- **The rest** follow new signatures, or add to what they compare. The scripts' rigs set the ceiling of 500 that was the default, so their load is the same.

## Clocks, following, usage and the other changes since `7c705abd`

A model that wrote none of them read every change to a test, and ran each seed and test whose mark had changed.

### Wrongly weaker, and mended

`TestSecondsAreNotRestorableWhileWritesAreDatedAhead` gave way to stories that judge every second on offer, which is stricter about restores. But only the old test asked that the lag and `status` tell of a lead. `TestOperatorsAreToldOfALeadUntilItHasPassed` now does, and fails if that line is left out.

### Weaker, for a reason

| test | verdict |
|---|---|
| the README's list of bugs | It had to equal `known-issues.md`. It must now link there, and name only open bugs and every wrong answer. No wrong answer is open, so that last part checks nothing yet. |
| slow clocks | Two hours of slowness had to cost no second, and a clock that was surely slow told of no lead. They now cost the seconds that they show again, since nothing tells them from clocks that were put right (D781). |
| `TestARunDoesNotReportSuccessIfAnotherBeganAsItEnded` | The first run now succeeds. Its replacement asks that none of the second's writes lands, which the fence makes true. |
| `zones`, of the outside checker | It no longer moves replicas by hand, which kept two in one zone. Other scenarios still do. |

### Marks

| mark | verdict |
|---|---|
| seed 9000000047, H14 | It fits. Narrow pieces have three replicas and a leader, and are refused for want of tokens. No other promise breaks. |
| seed 5000900016, F9 | It still fits: one bystander waits 1.6 s for tokens. |
| seed 22, F139, since unmarked | It had the symptom, but perhaps not the cause. The follower that gave the deaf leader up last had never been cut off, and another had restarted 1.7 s before. So a deaf leader may be able to stop writes for 1.6 s with no earlier cut. |
| seeds 22, 9000000007 and 24000000034 | They pass, after a reshuffle and with no fix. The last two are no longer run. |
| D880, D883 and F832 | Each fails as its entry says: the first two in 300 runs of 300, and the third with the same figures each time. |

### As strict, or stricter

- **The two edits to the test of old folders** (`bf2445fe`, `e87792d3`). One compares the answer that said `ACTIVE`, field for field as before. The other adds a wait that is also a check, after the survey against the old release's answers.
- **The importer's tests of leases** became tests of the fence. A held write that could fill an empty key may now never land, and an early write of the application is refused where it was only noticed.
- **The script for clocks that were ahead** adds a short lead and a table whose recovery ends, and still wants the right seconds restored.
- **Pruning** must still spare what a reader needs, and must now remove the rest.
- **The test of memory in a catch-up** keeps its size and limit. Its longer grace changes nothing on three nodes.
- **The outside checker** adds streams and restores to old scenarios, and rolls an upgrade all the way back.
- **The rest** follow new names, signatures or wording.

### Whether the new tests fail by chance

On cores that were several times oversubscribed, the clocks' stories passed 300 times, the store's two new tests 40 times, and those of following and usage twice. We found no fixed sleep or target of speed that decides one.
`TestTablesAreRestoredToAnySecondOfSplitsCrashesAndAnOutageOfTheStore` passed 8 times. It wants every second after a restart of control, so what is left of D883 could fail it.

### The same changes on real processes

| what | result |
|---|---|
| refills and backups at 2 to 4 MiB a second, under overwrites, deletes, splits, merges and kills (`slow_copies_see_one_moment.py`) | Each partition key was of one moment, and the replicas agreed. Our first check wanted one moment for the whole table, which backups don't promise. |
| closing a table 8 times under transactions and combined writes, after a rolling upgrade from 0.4 | No write that was sent after the tag was served, and no refused one counted. Reads, a backfill and the other tables went on. Nothing expired until it opened. |
| nine scenarios of the outside checker, three with the race detector | No lost write, wrong answer or race. Four broke promises of time or service on saturated cores. P48 broke once, falsely: two merges at once made a partition too large for the ceiling, and it split again at the same hash. |
| the nodes' cadence of reports | Control missed a node 26 times in six of those, each time for a fault of that node. |
| D711 | `trust_disks_races_an_old_catalog.py` gets the old copy served before the fix, in rounds 3 and 9 of two runs. After it, 40 rounds don't. |
| H712 | Splits during a sealed stop beside a dead node left a partition waiting in 1 round of 12 before the fix, and in none of 46 after it. |
| D780 | 827 writes that changed nothing, made amid kills and splits, all got their first answers after a restore. |
| D782 | 6,000 records with random line ends, quotes and encodings arrived unchanged, also between invalid ones. |
| H710 | Real power cuts set no store aside. They can't be aimed at its window, so that says little of the fix. |
