# Tests that fail by chance

One failure in CI blocks a change, so we looked for tests that pass only narrowly. We read those on real time that this release added, and ran each several times on four cores
of a machine whose load was 100 to 200: plain, under the race detector, and at full size where that differs. A few runs can't show a rare failure, so we went by the margins.

| test | what we found | what we did |
|---|---|---|
| `TestTorture`, under the race detector | It failed once in nine runs: 11 answers took up to 5.3 s as a majority came back. Even refusals took 2 s then. Its processes use 3.2 to 3.6 of four cores between faults, so a backlog leaves none. | CI runs it alone, on all the cores of its step. The test is unchanged. On a machine of four cores it can still fail. |
| `TestClientsThatTakeTooLongAreCutOff`, and two more in `httpd` with limits of 1 to 3 s | A connection that was only being set up was cut off. Beside the package's other tests, which copy gigabytes, a handshake took over a second. | They run alone. Their limits are unchanged. |
| The tests that pause a founder of the catalog "before anybody has joined it" | They race with the joiners. Two of them still passed when we made the pause 200 ms late. | Nothing. |
| Those with a limit of 2 GiB on memory | Control held 200 MiB under a guest's calls, and 460 under the race detector. A router held 1,100 to 1,150 under a guest's scans, 930 under a siege, and up to 700 under replays. | They now log these figures. With `GOMAXPROCS=32`, where a router would choose 8, the scans reached 1,565. |
| Those that use `rapid` | Each passed 10,000 checks, and the quick ones 300,000. | Nothing. |
| `TestNoScheduleOverspends` | It passed 808 schedules, and 95% came near the budget, where it wants 80%. But it plays 300 new simulations in each run. | It draws the same schedules each time, as the simulation's own seeds do. `-rapid.seed` draws others. |

The other tests under `e2e` still draw a new seed in each run. So the torture can meet an [open bug](../docs/known-issues.md) that refuses a bystander.

**Skips.** A test now skips only if the system lacks or forbids what it needs, such as seccomp or user namespaces. Any other error fails it.
One still skips by chance: `TestAStoreThatIsSetAsideLeavesRoomForItsRefill`, if nothing needed the file that it removed.

## A pause that had not yet taken effect

`TestOneCommandEndsTheWaitOfThreeOfFive` failed once under the race detector: control answered a call that was made just after one of a bare majority had been sent `SIGSTOP`.
The signal takes effect only once one of the process's threads gets a core. On busy cores some thread was still running right after it in 18 of 30 runs, for up to about 30 ms.
The test now waits until all have stopped, and then passed 28 runs of 28 under that load. The failure itself was not reproduced, so this cause is inferred.
A second reader accepted the change, and found the same race, by reading, in nine other places. So the wait is now in `Pause` itself, for at most 5 s (`TestAChildHasStoppedWhenPauseReturns`). Benchmarks start their clocks before they call it, and the one that throttles nodes by pausing them every 20 ms doesn't wait.

## A wait for a ring that had stopped turning

The store's tests once hung until CI's limit of 20 minutes, and only the numbers of a few goroutines survived. The tests start about as many goroutines
in each run, so those numbers pointed to a handful of tests. With 16 copies on four cores, `TestEntriesThatAreCutInTimeNeverReachTheTree` hung in about one run of 25.

We suspected a lost wake-up of the ring's keeper, but waking it changed nothing: the ring was always exactly one file too large. It outgrows its size while the keeper
is behind, and sheds files only as it goes round. The test had stopped writing. It now writes while it waits, and passed 277 runs of 277.
We did not make an idle ring shrink, because a full disk already trims it. The lost wake-up was real too, by our reading, and is mended. No test shows it.

We then ran each test of the store, and of the other packages that use real time but start no cluster, by itself: three to seven copies to a core, with `GOMAXPROCS` from 2 to 8.
Those outside the store were also paused at random for up to 0.4 s. Each test got the same share of time, so quick ones ran hundreds of times, and slow ones only a few.

| test | what we found | what we did |
|---|---|---|
| `TestAReadThatHangsIsAStall` | It failed 2 runs of 306, probably because Pebble's own reads had been held up too. | It waits for the stall to end. |
| `TestAFullDiskDropsOldVersionsUnasked` | It failed 1 run of 40. Pebble sometimes compacts by itself, and could do so before the disk was made full. | The disk is full first. In such a run the test still proves nothing: with the feature off, 4 starved runs of 10 passed. |
| `TestAFlippedBitInAnEntryIsNeverAnAnswer`, under the race detector | At least 9 runs of 42 had a data race: the test read the buffer of a file that Pebble was writing. | It searches a copy of the folder, and flips the bit with an ordinary write. |
| Four more in the store | By our reading, they assumed that some background work had had its turn. | They wait for it, or allow for the time that passed. |
| `TestFreeReplaysAreBounded` | It sent three times the ceiling, which was 30 million requests. Five copies exhausted 125 GB of memory. At that ceiling its bound could hardly fail. | Its ceiling is 512. It takes 10 ms, and fails without the bound. |
| `TestAStoppingNodeHandsOverAndComesBackAsTheSameStore` | It failed once, just as the machine had run out of memory. A node has 3 s to hand over. | Nothing. It then passed 592 starved runs. |

## A seed that fixed nothing

The ring's `TestAPowerCutAtAnyCallLosesOnlyWhatWasNotSynced` failed in CI with "85 writes were torn, in 1 laps". It ends by checking that it went round the ring twice.
Its seed is fixed, but Pebble's `CrashClone` draws for a folder's files in a map's order, and from the test's own generator. In 61 runs its 60 lives made 2.35 to 4.24 laps, 3.4 on average with a deviation of 0.4.
So about one run in a thousand fell short (calculated). It now goes on past 60 lives until it has seen enough, and fails at 600.

## A replica that was counted nowhere

`TestARebuildStopsShortOfFillingADiskAndSaysSo` failed one run of nine: the spare disk was 80.2% full. **The fault was control's.** A move counted against a disk until it ended, and the node's own figure is up to two seconds old.
In between, the replica was in neither, and control planned more. The model in placement's tests had reported at once. With reports two seconds old, three of its tests fail every time, at up to 81%.
On a terabyte the excess is two seconds' worth of moves, so only small disks show it. A replica now counts for 3 to 6 s after it has arrived.

| option | why not |
|---|---|
| Take a node's items as the least that it uses | It needs no time, but items that compress would be refused room that is there |
| Count a replica until so many reports have come | That is right only while reports keep to one a second |

The test was also weaker than it looked. In two of its first four runs it judged the disk by a figure of 3,108 bytes, from before the first move. It now waits until nothing has moved for 8 s.
It then passed 24 runs of 24, half under the race detector, and ended 1.9 to 4.9 MB below the limit. Control leaves half a replica spare, which is about 2 MB.

## Measuring every margin

Repeating a test can't find a failure of one in a thousand, but its margin shows in twenty runs. [`experiments/margins`](../experiments/margins) rewrites, in a build overlay, each comparison that guards a `t.Error` or `t.Fatal`, so that it notes how close it came.

```sh
go run experiments/margins/instrument.go /tmp/overlay
for i in $(seq 20); do MARGINS=/tmp/margins.$i go test -overlay /tmp/overlay/overlay.json -count=1 ./internal/node/store/ring; done
experiments/margins/report.py 5 /tmp/margins.*
```

The machine had 32 cores and a load of 40 to 100. Unit tests under 0.3 s ran 15 times or more, and the other unit tests from once to about seven times. Most of those that use real time also ran under the race detector.
Of the tests on real processes, the newest ran about ten times, and 37 that compare with a limit ran three times. The rest, the simulation and the store's search for failed calls were left out. Only the rebuild's test failed.
Of 835 comparisons that were reached, 93 varied between runs. About 35 lay within five deviations of failing, and we looked at each:

| kind | examples | verdict |
|---|---|---|
| A bound that the code can reach but not pass | A pause lasts at least its length. A router's preload, on a fake clock, takes 16 to 20 calls as goroutines happen to be batched, and may take 21 | Sure |
| A check of coverage over Pebble's background work | `TestSeparatedValuesAgreeWithAMap` wants one rewrite of a blob file, and its poorest seed had 32 to 71 | Wide enough |
| A limit on allocation | `TestNoBodyTakesManyTimesItsSize` allows 10 times, and took 5 to 8 in 13 runs | The narrowest that we left. Six of those runs took 8, which looks like a ceiling |
| A false alarm | A controller's test seemed to vary from 0.55 to 2.95 s, against 3 | Those runs had different sets of tests. Compare only like runs |

It doesn't see a wait that ends by a context or a `select`, a script's limits, or the checker's promises. Only repetition covers those.

## Three suspects

| test | what we found |
|---|---|
| `TestMergesUnderHeavyWritesRefuseNothing` | It passed 3 runs at full size on nine cores of its own, and 7 small ones on the loaded machine. **Huge pages are an unlikely cause of its one throttled write.** In those three runs a collapse took 9 ms at the median and up to 50, which looked guilty. But in a small C program, where collapses took up to 20 ms, a thread that kept touching the page waited only 1.1 to 1.3 ms at the median, and 5 at most. The cause is still unknown. |
| `TestANodeThatIsStuckInItsDiskIsGivenUp` | It passed 15 runs on the loaded machine, 7 of them at full size. |
| `TestACrowdOfHotIndexKeysCostsOnlyItself` | Only `.ci/explore` runs it, so it can't block a change. We didn't run it. |

## One that the reading missed

`TestTheFoldersSecretsAndBackupsOfEarlierReleasesOpenWhole` failed in two runs of CI's jobs, each time for the review in which an on-demand table takes its new rules, up to a second after the level rises. First the table was `UPDATING` between a wait for `ACTIVE` and the next call. We mended that, saw that the same review could also fall between two surveys, and guessed that it came too soon to. It didn't. The test now waits for the new budgets, and then passed 16 runs of 16.

## Three that had each failed once

| test | cause |
|---|---|
| `TestEveryFeatureWorksAcrossAnyOneCutLink` | [The rig's cut missed a connection](bugs/h1542-a-cut-missed-a-connection.md). |
| `TestTorture` at full size | [Its own garbage collector](bugs/h1541-clients-waited-for-the-collector.md). |
| `TestTorture/a_member_stays_down` | It raced with its own drains. |

The last one failed before its power cut, and not after it, as we had thought. It first waits for every node's `/replicatedz`, which needs the partitions spread over the zones. Meanwhile the rig drained one node after another, and two of its four nodes are alone in their zones.
A drain emptied one at 28 replicas a second. On a busy machine nodes look late, and control then moves one replica at a time, so they came back at one or two a second, until the next drain.
In three runs that wait took 5, 20 and 41 s of its 90, and control's log showed it held by the zones in both long ones. The rig now begins no drain during the wait. Its check and limit are unchanged.

**CI's own limits.** The store's tests under the race detector had taken 869 s, and a job counted as hung at 1,200. It now gets 1,800. New jobs that kept their guessed cores nearly half busy or more now have as many as the usual rule gives.

The 21 or so tests on real processes that this release added or changed ran five or six times, and two or three times under the race detector. One failed once, when we had put four clusters on its two cores. Only four of their checks compare with a limit, and none was within five deviations of it.
