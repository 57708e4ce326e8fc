# F9: now and then a bystander waits for seconds, or is refused

This bug is partly open.

**How it shows.** At `8412c88`, 12 of 7,800 new seeds of the simulation failed, none by a wrong answer. About half had a useless leader, which is [H18](h18-useless-leaders.md). The rest are this bug.
On real processes, a bystander waited 2.4 s in `heatsink bench tournament --preset crammed --seed 73`, and 1 to 3 requests of 25,000 were refused just after an outage.

**Causes**:

| when | what happens |
|---|---|
| With no fault, in a partition that is far over its ceiling and may not split | A bystander that comes back quickly is a suspect, and waits behind all who have less against them until its evidence has drained: 1.6 to 2.2 s. If the line stands meanwhile, it is refused. |
| In the first 5 s of a surge of large writes | Bystanders with large items were refused. A key is followed only from its second request on, so the first of each hot key never learned that its key had proved hot. It waited out the evidence of its size, and took the budget for 3.5 s. |
| After a failover | It takes 1.0 s to give the leader up. A request then waits 0.5 to 0.9 s behind other keys' retries, at a new leader that has saved nothing. |
| After an outage | The backlog uses the budget, and a client's retries make its key a suspect for 2.4 s. A move of the leader then starts its wait again. |
| As an outage ends | A request that joins an old hold at a router is taken for stale by the hold's age, and not by its own. |

**What was mended.**

- A suspect's request for up to 8 KiB is ordinary once it has waited 0.7 s without its key coming again, however many keys are busy. Its evidence took up to 5 s to drain, which is longer than its patience (`TestASuspectThatGoesQuietIsSoonServed`).
  In 48 simulated openings of 300 hot keys in one partition, the longest wait of any bystander fell from 1.49 to 1.15 s, and three openings had a wait of over a second before, one after. It applies to a key that its retries have made a suspect too.
- A large first request finds its key while it waits. In six such surges 10 to 29 bystanders were refused before, and none after (`TestASurgeOfLargeWritesRefusesNoBystanderWithALargeItem`).
- A request that a router has held for under 250 ms is no part of an outage's backlog (`TestARequestThatComesAsAnOutageEndsIsNoPartOfItsBacklog`). Going only by its own age would let in 2 s of the backlog's retries as well (reasoned).

With these and H23, none failed of about 950 new seeds, from 800001. That is too few to show a lower rate.

**Cost** (reasoned). A surge's slowest keys get a few more requests served in its first seconds, among the bystanders'.

**What was tried.** Draining a waiting suspect's evidence three times as fast did better in that opening, at 0.99 s. But under `small-table` 5% of bystanders then had to wait, where 4% may. Six trial fixes of other bugs of fairness left 9 of the 7,800 seeds failing, which is within chance. [Backlogs](../backlogs.md) has the earlier work.

**Tests.** `TestASurgeOfLargeWritesKeepsNoBystanderWaitingForASecond` is marked as expected to fail. Those bystanders still wait for up to 2.7 s: until a hot key comes again, its write of 16 KiB is less suspect than theirs of 24.
Two more causes have had no fix tried, and have a marked test each, which sums up four seeds.

| cause | what it costs | test |
|---|---|---|
| A new leader has saved nothing, since it can't know what the old one spent. | At a ceiling of 60, bystanders wait up to 0.35 s more once the leader is found. | `TestBystandersDoNotWaitAgainOnceTheyHaveANewLeader` |
| A leader that holds a backlog is moved, and the next starts with an empty ceiling. | After an outage of 3.5 s, 169 requests were refused instead of 113. | `TestMovingALeaderThatHoldsABacklogRefusesNoMoreOfIt` |

Such cases also show in seeds of the simulation. Any change to the store reshuffles what a seed does, so the seeds that show this don't stay the same. Any that CI runs are marked in [`knownSeeds`](../../internal/lab/sim/known_seeds_test.go), and `TestSeedsThatShowOpenBugs` runs them.
A mark excuses one promise of prompt service. The seed's checks of data and answers still count.

Of the gaps in writes after a failover that were traced, one was a late election ([H23](h23-campaign-ended-by-an-answer.md)). In two (704294 and 705002, before these fixes) the key that measures the gap, at 10 writes a second,
had no baseline in a partition that is always at its ceiling. It was therefore hot, and lost four draws in a row against the other hot keys at a new leader with no savings. To put it first would cost bystanders, so that was left.
In 704292 a bystander was refused for a full disk, a third of a second after one had filled. The other follower couldn't log a merge, and the snapshot that it needed instead had failed once. Such writes [now wait](#a-follower-with-room-that-needs-a-snapshot), though the seed no longer has that history.
Seed 13 showed the table's first row, and then passed only by chance. A leader was elected 1.04 s after the fault, and the key, which was ordinary, waited 0.4 s more for its empty ceiling. Seed 22 did the same for a while, after 0.2 s of waiting before the fault.

`TestASteadyKeyWithoutABaselineIsSoonServedByANewLeader` shows the gap in a steady key's writes: over 1.5 s in 7 seeds of 40, and 6 s or more in one. It is marked as expected to fail.
The failover is not what does it. The key shares 12 units a second with ten others by chance, and before the fault it already has gaps of 1.4 to 4.4 s in those 40 seeds.

## Overtaken by modest requests

**How it showed.** The simulation found it, in seed 9000000014. With no fault, in a table with a budget of 50 that was being reshaped all the time, a key's only request waited 2.9 s for tokens and was refused as `busy`.
Three more such requests came to the same node after it, and were each served within 0.8 s.

**Cause.** Whether a request is modest, and so goes first, was decided once, as it began to wait. This one came to a new leader among the first, and met its empty ceiling, where nothing was usual yet.
It then waited for the budget, where busier keys soon made requests like it modest. Two steady keys were modest too, and asked for all of the 33 tokens a second that the node got. So 92 later requests went ahead of it.

**Fix.** A request that has waited for half a second is asked again whether it is modest, and if so takes its place among those that are, by age. It must be no suspect, and the only one that its key has waiting.
So neither a surge's first requests nor a steady key's backlog are put ahead of bystanders. A key with several requests waiting can still be overtaken in this way.

**Cost** (reasoned). Modest requests wait behind at most one more request of each key that came before them.

**Test.** `TestThoseWhoWaitedFirstAreNotOvertakenForEverByModestRequests`. Without the fix, its first ten requests wait for up to 2.45 s.

**Wrong guess.** We suspected the latest changes to savings and reserves. But the whole budget was being minted, and the test fails in the same way at `bee05a1`, before them.

## After an outage

These four were worked on later. The first two are fixed and the third is improved, and each of those has a test that fails without its fix.

### A router refused a player as mildly hot

**How it showed.** The torture at full size refused one bystander as `hot-key` with seed 2339239264, among 715,974 operations. Its read had waited 3.7 s in an outage, and then its retry and three writes came within 0.4 s.
It did so again with seed 4163366468, while leaders were logging their evidence against bystanders.

**Cause.** That key's evidence never passed 12.6, so no leader called it hot. But the outage's backlog had filled the routers' windows, so its leader was ranking keys, and 9 is enough to be ranked as mildly hot.
A router refuses such a key's request after 400 ms in its line. Bystanders reach 9 about ten times in each run. The first seed fits this too, but was not traced.

**Fix.** For 2 s after a request has arrived that was held up for half a second, only a hot key is ranked so. The others stay suspects, and wait (`TestAHandfulOfRequestsAfterAnOutageRanksNoKeyAsMildlyHot`).
With no outage, a window that is overloaded can still refuse a player who has come five times in a second or so.

**Wrong guess.** We first took it for the leader's refusal, which needs seven visits where the history showed five. That led to the next fix, with which the torture still failed.

### A player was hot in an outage's wake

The requests of several seconds are sent again within one, so a key then needs two more visits to be hot (`TestAPlayerWhoCatchesUpAfterAnOutageIsNotRefused`). Its requests wait meanwhile, where they were refused.
At other times a player can still be hot by chance: on the classifier alone, with no baselines, in one visit of 200,000.
A run of the torture at full size has about 110,000, and in one a bystander's evidence did reach 16.4. It is refused only if a limit is near just then.

**What was tried.** Nearly all such runs of visits take several seconds, where a surge's keys take about one. Asking two more visits for each second after the first left 25 of 641 false alarms.
But 5.5% of bystanders then waited under `small-table`, where 4% may. With an exception for a crowd of more than 8 keys it was 3.8%. Seeds 22 and 9000000036 then failed, which were not traced, and so did
`TestHotKeysThatFillTheNetworkRefuseNoOtherKey`. So it was left out. That test's scenario refuses bystanders in 12 of 32 seeds with the rule, and in 13 before any of these fixes.

It was tried again on top of later fixes. The whole simulation then passed, with seed 55 marked in place of 13, and in the tournament's openings hot keys waited as long as without it.
But it costs where a few slow keys overload a small budget, since they are suspects for longer. These are sums of 12 seeds, with bystanders that use half of the budget:

| hot keys, and the budget | their requests that waited over 500 ms, without the rule | with it | bystanders refused, without | with it |
|---|--:|--:|--:|--:|
| 4 at 3 a second, 8 | 260 | 460 | 0 | 0 |
| 8 at 3 a second, 12 | 537 | 868 | 11 | 36 |
| 20 at 3 a second, 30 | 1,228 | 1,643 | 57 | 85 |
| 8 at 7.5 a second, 30 | 58 | 109 | 0 | 0 |
| 4 at 15 a second, 30 | 4 | 4 | 0 | 0 |

That trades one bystander's refusal for another's, so it was left out again. The bystanders that are refused without the rule were not traced.
`TestPlayersWhoComeAtRandomAreHardlyEverHot` shows the bug, and is marked as expected to fail.

### A router refused new requests along with the backlog

**How it showed.** In the check of the promises, all six nodes woke from a pause of 11 s, and one router of three refused 97 new requests as `busy` in the next 2.2 s. The simulation refused 185 to 327 of about 2,400 in each of four seeds.

**Cause.** A window starts small after a long silence, and a line that held an outage's backlog counted as having stood already. So two slow rounds of answers had it cut, from its end, where the new requests were.

**Fix.** Only a line of over 1,024 counts as having stood. The backlog also yields to later requests there, as it does at a leader, and so is the first to be cut. Those four seeds now refuse none
(`TestThoseWhoComeAfterALongOutageAreNotRefusedForItsBacklog`, `TestThoseWhoComeAfterABlackoutGoAheadOfWhatPiledUpInIt`). On real processes [a few are still refused](#what-an-independent-check-tried) now and then.

**Cost.** Requests wait that were refused at once before. With no exception for a long line, a backlog of 6,650 still cost a refusal 2 s later.

### A player's retry waited twice

**How it showed.** In 10 of 120 seeds of the simulation that have a backlog, a bystander waited for over 1.5 s.

**Cause.** Retries keep the queue for tokens about a second long. A player's second request waited half a second as a suspect. It was then put behind all the others, and half a second more, since only one request of each key kept its place by age.

**This is open: its fix was undone.** Four of a former suspect's requests kept their places, and 5 of those 120 seeds then failed. But an independent check ran an opening on 200 keys, at 2.5 requests a second each, on real processes.
Such keys are often acquitted with several old requests waiting, which then went ahead of bystanders: 544 of those were refused, against 87. That is worse than the wait.
Applying the rule only while few keys are busy mended that case (103 refused), and was not tried further. `TestAPlayersRetriesWaitNoLongerThanOthersBehindABacklog` is marked as expected to fail.

**What was tried.** Giving four places to requests that routers had held, too, left 2 of the 120 failing. But a key that comes after a failover then waited behind four requests of each other key, and seed 13 had a gap of 1.6 s in its writes.
In two of three failures that were then traced, retries kept the ordinary queue itself about 1.5 s long.

## What an independent check tried

An independent check of the fixes for an outage's wake compared builds with them (`ce94716`) and without (`bee05a1`), on real processes. The first still had the change that was undone.

- **All nodes were paused for 11 s, 12 times on each build. After one of those pauses 16 new requests were still refused as `busy`.** They were reads through one router, begun within 0.26 s of the wake and refused after 3.75 s.
  A router takes whatever it has held for over 250 ms for part of the backlog, and finding a leader takes longer if one must be elected. The backlog gets only what others leave, which its own retries use up.
  The simulation shows that when one of three nodes stays paused: 1 to 6 reads in each of 8 seeds, at half of the budget, and none if all three wake. That the 16 had this cause is reasoned, from their 3.75 s.
  `TestThoseWhoComeJustAsALongOutageEndsAreNotRefusedWithItsBacklog` is marked as expected to fail. No fix was tried. The older build refused 5 as `busy` after one pause, and 82 for the budget after another. Neither showed the burst of 97.
- Waits of over a second after those pauses fell from 2,338 to 271.
- With links capped at 600 kbit, in one run, refusals in the 3 s after two pauses fell from 3,506 to 227, and a quiet table's from 192 to none. Waits of over a second rose from 920 to 1,468.
- With a router that stalls again and again, so that the wake never ends, surges on 5 and on 100 keys were still found and refused. On 100 keys about twice as many hot requests waited over a second at the onset. On 250 it showed [F17](f17-a-router-that-keeps-stalling.md).

No check of items broke in any of the 22 runs.

## A follower with room that needs a snapshot

**How it showed.** In seed 704292 of the simulation, above. One follower's disk was full, and the other was a moment from having caught up. The leader counted no majority with room, and refused writes as for full disks.

**Fix.** If the live followers that have room make a majority with the leader, ordinary writes wait for the snapshot, before admission ([`room.go`](../../internal/node/shard/request_room.go)).
They wait until a second after the first of them came, and from then on are refused at once, as before. Hot keys' writes never wait. Nor does a write that had been admitted when the disk filled.

**Cost.** If the snapshot takes longer, the writes of that first second are refused up to a second later than they were. No format or message has changed.

**Tests.** `TestAWriteWaitsForAFollowerWithRoomThatIsAboutToCatchUp`. Its limits are held by `TestWritesWaitOnlyOnceForASnapshotThatTakesLong`, `TestAHotKeysWriteDoesNotWaitForRoom`
and `TestAWriteStopsWaitingForRoomThatIsNoLongerComing`. It was not run on real processes.

## A player who returns as a surge crams its partition

This is the first row of the table of causes, and it is still open.

**How it showed.** In [a comparison of two commits](../what-the-fixes-cost.md#the-last-set), bystanders' longest wait under `crammed` was 0.5 to 0.8 s in three runs of the older, and 0.5 to 1.5 s in three of the newer.

**Wrong guess.** We took that for a cost of [F17's fix](f17-a-router-that-keeps-stalling.md#bystanders-were-refused-with-no-stall). But that fix acts only on an innocent request that finds no room while a line stands.
In this opening the long waits come in the first 2 s, and lines stand later, when there is room for the innocent.

- In 48 simulated seeds, each had the same longest wait, to the millisecond, with that fix and without it. It was over a second in four, and 1.52 s at most. The same held for 240 seeds in which players return more or less often.
- In five runs on real processes, we logged each request that found no room while its line stood. None of the 767 was innocent.
- We ran both commits with 16 more seeds, on three nodes and four cores of a busy machine. No bystander was refused. The longest waits were 61 to 976 ms at `a34bdfb`, with a median of 357, and 85 to 1,458 ms at `6ef4a47`, with a median of 495.
  The newer was the slower with 9 of the 16 seeds. That is within chance, though so few runs can't rule out a small difference.

**Cause.** We traced three of those four simulated waits. For the first 2 s the surge's keys are only suspects. About 400 of their requests wait, and hold the ceiling's level near 0.1.
A player who comes again within a second is a suspect too, with a watermark above that level. Its request is let off once its key has been quiet for 0.7 s, but each further visit starts that time again.
The longest wait was that of a player who came four times in 1.2 s. The surge's coolest keys send 2.4 a second, so that is just what they had sent. A steady key that runs above its baseline for a moment waits in the same way.

**What was tried.** Letting a suspect off after 0.8 s, even if its key has come again, only trades waits for refusals. These are sums of the 48 seeds:

| who is let off | bystanders' requests that waited over a second | refused |
|---|--:|--:|
| nobody, as now | 4 | 0 |
| suspects that aren't yet busy | 1 | 1 |
| all suspects | 7 | 55 |

**Test.** `TestNoReturningPlayerWaitsASecondAsASurgeCramsItsPartition` is marked as expected to fail. If players come two thirds more often than there, waits reach 2.2 s, and 3 requests were refused in 40 seeds.

## The rate at the end

At `6ea5554`, 94 of 20,466 simulated runs with new seeds failed. In 81 a bystander waited over 1.5 s, and 78 of those were among the 900 runs that have a backlog. In 3 a bystander was refused. Three more were H14's.
In 7 a key's writes stopped for over 1.5 s after one fault. One of those, seed 1000620092, is traced below.

## Seven seeds, traced

The simulation found these. All are open, and marked in `knownSeeds`. They were traced at `582be5a3`, by logging each request's class and its place in the queue for tokens.

### A key's writes stop after one fault

**The gaps are longer than we had said.** The check looks every 100 ms, and stops writing at its first look past 1.5 s. So it always reports 1.5 to 1.6 s.
The table has the gaps with a check that goes on writing. Its further writes can change what follows.

In all five the election was on time: a new leader was admitting requests 1.0 to 1.2 s after the fault. It began with an empty ceiling of 120 units a second, and 50 to 190 requests were soon waiting.
What is left of the 1.5 s pays for about 40 to 60 of them, and the key's write was not among those. The key sends 10 writes a second.

| seed | gap | why the write was not among the first |
|---|--:|---|
| 661216, 661564 | 1.65 s, 1.81 s | It was ordinary, but not modest. Of the 71 and 77 requests that its node admitted first, 55 and 50 were modest ones of busy keys, up to 20 of one key. Only one old request of each key should keep its place by age, but `placeOf` exempts modest requests from that. And a key can be modest with many retries waiting, since that is judged against the mean of all who wait. The key's next writes were modest, but may not pass its first. |
| 661265 | 2.05 s | Routers had held two retries of the key's earlier writes, which had already taken effect. The second was put half a second behind everything, as a key's second old request is. The new write may not pass it, and waited 0.94 s. |
| 661292, 1000620092 | 2.01 s, 1.60 s | The key was a suspect, with the same watermark before the fault and after it: 0.37 and 0.06. Other busy keys, with less against them, took each token as it came. A busy key neither goes first at a new leader nor is cleared after probation. That the watermark came from a baseline with too short a past is reasoned. |

Seed 13 showed it again once commands bore a level, with a gap of 2.35 s: a new leader 1.04 s after a pause, and the key's write 1.1 s after that. Which row it belongs to was not traced.

**What was tried.** Two changes to `placeOf`, each on the same 700 new seeds, from 670001:

| who loses a modest request's place | of the five, still failing | of the 700, failing | gaps over 1.2 s | over 1.4 s |
|---|--:|--:|--:|--:|
| nobody, as now | 5 | 1 | 8 | 2 |
| one whose key has four waiting | 3 | 1 (another seed, in which a bystander waited) | 9 | 2 |
| one that a router has held, if its key has one waiting | 2 | 1 | 6 | 2 |

Both mend the table's first row. But neither shows a lower rate, and both would put a steady bystander's own retries further back (reasoned). A change of this order has been [undone before](#a-players-retry-waited-twice), for what it did on real processes. So both were left out.

### A bystander waits behind a backlog

Seeds 5000900016 and 5000900026 are [a player's retry that waits twice](#a-players-retry-waited-twice). About 2 s after an outage, a player had two writes waiting for the table's budget, and was faintly suspect.
The second was cleared after half a second. The first was still waiting, so the second was put half a second behind all others, in a queue that was itself about 0.7 s long. They waited 1.72 and 1.64 s.

In 5000900026 that write had been ordinary when it came, and had a place by its age. A third write made the key a suspect, and being cleared then cost the second its place.

**What was tried.** Moving only those requests that wait among the suspects. Other bystanders then waited as long in that seed, and 20 of 200 seeds with a backlog failed, from 5000910001, where 21 do without it. It was left out.

## A bound that held only by its seed

`TestHardlyAnyBystanderWaitsInAnyPreset` let 186 of `small-table`'s 4,653 bystanders wait, and failed after a change to routing. We played the same traffic under 16 seeds of the simulation.
Before that change, 174 to 263 waited, and only the test's own seed kept to the bound. After it, 176 to 261 did. Three other draws of the traffic kept to it. The bound now has a marked test of its own, `TestHardlyAnyBystanderWaitsInASmallTable`. Why they wait has not been traced.

## The order at a new leader

The gaps in a key's writes remained after [one queue](../ranking.md) had replaced the rules above. General seeds show one too seldom to compare fixes by: none of 200 did.
So we played only that case: one partition with a ceiling of 120, steady keys that send 100 requests a second, six more from new keys, and a pause of the leader. There were two causes.

- **A steady key can have some rank**, by chance or because its baseline is short. The queue goes strictly by rank, so it then waits for the whole backlog. Only keys that aren't busy are let off that.
- **The rest of a key's backlog was put back by only 40 ms a request.** So all of it was still ahead of a key that came 0.2 s after the election.

| gaps of over 1.5 s | in 120 failovers | in 360 others | the longest |
|---|--:|--:|--:|
| as it was | 3 | 7 | 1.80 s |
| steady keys are let off too | 1 | not run | 1.70 s |
| **the rest of a backlog is put back by half a second** | 1 | 4 | 1.80 s |
| both | 0 | 1 | 1.60 s |
| both, but only a steady key's first waiting request is let off | not run | 7 | 1.70 s |
| both, but only busy keys are put back | not run | 2 | 1.60 s |

**We chose both at first, and that was wrong.** The scorecard found nothing against it, but seed 20000000049 did. Six mild keys asked a new leader for more than its budget had, and no excess had been seen yet. Being let off, they kept a bystander waiting for 1.5 s.
So only the second cause is mended (`TestAKeyThatComesJustAfterAFailoverPassesOtherKeysBacklogs`, where the wait fell from 642 ms to under 20). In all four gaps that remain, the key had begun under 3 s before the fault.

**Cost.** A player's second request in a backlog waits longer. In the scorecard's `crowd-failover` the p99 rose from 415 to 549 ms. Of 80 seeds with a backlog, two failed before and two after.

**What is left.** A new leader's ceiling begins empty. It can't be given savings, since a predecessor that is cut off may still be spending its own (reasoned).

## Beside another partition's backlog

At `6a4ecded`, the full-size `TestTorture` failed on seed 1. Two earlier runs of that seed, on builds that also had transactions, had passed. One router refused three bystanders as `busy` after 35 to 81 ms, though their partitions had a majority. Nothing else was wrong in 1.1 million operations.

All three came within 15 ms of each other, as `kill-majority` ended and other partitions' backlog of 4 s was released. For about a second the median request took 130 to 270 ms, where it usually takes 10.

**Cause.** A backlog of over `longQueue` made a window's ordinary line stand at once, and the line was then cut to a few places. The history bears that out: within 0.1 s that router refused 1,062 calls, of all ages up to 4 s.

**Fix.** An outage's backlog no longer counts towards a line's standing. It yields to later calls and waits until its deadlines, as it already did at a leader.
A shorter outage's backlog is treated so too, once over 1,024 calls wait and one that was held is 2 s old.

`TestAnotherPartitionsBacklogRefusesNoBystander` has a node that answers 1,000 requests a second, 600 of them bystanders':

| outage | bystanders refused, before | after | requests of the backlog served, before | after |
|---|--:|--:|--:|--:|
| 1.9 s | 563 | 0 | 1,133 | about 1,600 |
| 3.5 s | 46 | 0 | 401 | 812 |

**Cost.** A backlog holds its clients' connections for longer, and bystanders wait where they were refused. After the longer outage in that test, their longest wait rose from 0.4 to 1.1 s.

**What was tried.** At first only the held calls were moved back. Bystanders that had queued behind them kept their late turns, and waited 2.1 s while newer ones passed. They are now queued again too.

### The test's own network was slow

With that fix, and with [clients that share no lock](clients-queued-for-a-lock.md), the torture refused 2,251 bystanders on 8 cores of a fully loaded machine. Lines stood after a paused router woke, and after everything had been killed. Links were at their slowest pace, and some windows had shrunk to under 5 places.

We first blamed the cores, but in a profile up to half of them were idle in some of the bad seconds. The relays that carry all of the cluster's traffic ran in the clients' process, where each packet waited its turn among thousands of goroutines.
The cluster took that for a full network. It refused hot keys, whose clients try up to ten times, and that kept the relays waiting.

The relays now have [a process of their own](../../internal/lab/relay/child.go). No load, fault or limit has changed. These are rough figures, from one run each of `pause-leader-and-router` repeated for 30 s, for bystanders of the routers that weren't paused:

| the relays run | median | p90 | longest | refused |
|---|--:|--:|--:|--:|
| beside the clients | 96 ms | 1,550 ms | 3.8 s | 345 |
| alone | 18 ms | 353 ms | 1.9 s | 0 |

### Runs of the full-size torture

All had seed 1, and shared their machine with other work.

| build | cores | passed | failed | why |
|---|--:|--:|--:|---|
| before these fixes | 8 | 2 | 2 | One was the backlog. The other's output was lost. |
| the same, on a fully loaded machine | 8 | 0 | 2 | The clients queued for their lock. One run was stopped unfinished. |
| with the backlog and that lock mended | 8 | 0 | 1 | The relays were slow. |
| with the relays alone too | 8 | 4 | 1 | Writes waited for a snapshot, as told below. |
| the same | 12 | 0 | 1 | Neighbours spent a partition's tokens, as told below. |
| the same, in CI | 14 | 1 | 0 | |
| with those two mended as well | 10 or 12 | 8 | 0 | |

The last row's runs had a quieter machine than most of the others. So few runs can't show that no cause is left: each of the last two was seen only once in seven.

### Writes that waited for a snapshot

**How it showed.** `kill-leader` came 1.7 s after the two nodes of `kill-majority` had begun to serve again. About eight partitions then committed no write for 2 to 4 s, and 25 bystanders' writes were refused as `busy` after 3.8 s.

**Cause**, inferred from the history and the code. Strong reads went on within 0.4 s while writes were held, which a new leader does only if no majority can take its entries. Those partitions had been moved while one replica was down, so it needed snapshots.
Control had just ordered about twenty more moves. A shard sends four snapshots at a time, in order and as background work, and the partitions came back one after another.

**Fix.** A snapshot without which nothing can be committed passes the others, and has four more places (`TestASnapshotThatWritesAwaitPassesThoseOfMoves`).
While it is under way, the background budgets of both nodes stay at their highest, though an operator's limit still holds (`TestWorkThatClientsWaitForYieldsOnlyToAnOperator`).

**Cost** (reasoned). Other requests on those nodes are slower meanwhile, since backups and hot keys' large writes are let off too. It can still wait for one of its node's eight transfers. A snapshot that began before the second fault is not hurried, and a large one still takes longer than a write can wait.

**Wrong guess.** We thought that the follower's catch-up from the log was being paced, but one that a majority needs is exempt from that. Repeating 28 kills on the old build did not show the failure again.

### Neighbours that spent a partition's tokens

**How it showed.** In `forgetful-majority`, three bystanders' writes waited 3 s for admission and were refused as `busy`, though their partition had a majority and CPU was to spare.

**Cause**, inferred likewise. A node had woken from a pause as the leader of many partitions that no longer had a majority. It takes 3 s to find that out. They minted nothing, but their requests queued by age for the tokens of the one partition that did.
Their eventual reads and the sound partition's requests all waited the same 3 s.

**Fix.** Requests of a partition without a lease come last in the queue. In `TestAPartitionWithoutALeaseDoesNotStarveItsNeighbour`, all of the neighbour's 80 requests waited over 50 ms before, and at most four do now.
A partition that is asked for more than its own slice is still refused, which is [H14](h14-no-tokens-for-a-lone-majority.md).

## A leader that fails twice and stays

Until it was reshuffled, seed 24000000034 was marked for a write that took 3.0 s. Its leader had a bad network for 1.7 s, and half a second later was paused for 0.7 s. No successor was elected.
The write spent 29 ms on that node and the network, so it waited at its router. That router's backlog for the node drained 1.1 s after the pause, and the other two routers' 0.3 and 0.8 s after it. Why they took so long was not traced.
