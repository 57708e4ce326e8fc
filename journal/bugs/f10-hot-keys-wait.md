# F10: hot keys held their clients' connections for seconds before they were refused

This bug is partly open. A hot key's request should be refused within 30 ms, since it holds a connection that its client's other keys need.

Suspects that wait no longer fill a pool whose connections reach the routers: see [pools](../pools.md).

**How it showed**, on real processes at `8412c88`, in 17 of 62 runs:

- After three nodes were paused, one key held all 256 of its client's connections for 0.95 s.
- Hot keys with items of 100 to 390 KB waited the full 3 s for tokens, with no fault.
- After a failover or a restart, keys that were asked for 45 times a second waited up to 3.9 s.

And with the fixes of F3 and F6, hot keys' longest wait in the tournament's `twice` and `retries` rose from 34–38 ms to 56–92 ms ([the figures](../what-the-fixes-cost.md)).
The third fix below was meant to mend that. Measured again after it, the medians were 167 and 210 ms, and 511 under `sudden`: see [the last section](#new-keys-passed-for-mild).

| cause | fix | test |
|---|---|---|
| A router recalls a hot key's request only if the node is silent. A leader whose followers have stopped still answers pings, and kept what it had admitted. | If a flooding key's call has waited 30 ms and no majority has been heard, the leader sends heartbeats. If those are 30 ms overdue too, it answers such calls, and refuses new ones before it logs them ([`impatience.go`](../../internal/node/shard/request_impatience.go)). | `TestAKnownHotKeyIsNeverKeptWaitingForARefusal` |
| Three requests a second for 390 KB are over a ceiling, but barely enough visits to prove a key hot. It kept falling back to a suspect, which waits. And the size of a `PutItem` was never held against its key, only a price that was found out later. | Both prices are evidence. A key with large items that comes back quickly, and has lately asked for 40% of a ceiling, is hot for 5 s. That leaves out items that cost over a second of the budget, which were then served too seldom. | The same |
| The longer waits were those of a surge's slowest keys, while they were still suspects. F6's fix had given hot keys that ask for less than an equal share the lowest hot watermark, 0.6. As a surge begins most keys are such, and they drained the budget to 0.6, which is also the highest watermark of suspects. | They get a watermark 0.1 below that of an equal share, and 0.6 only if shares are that small. | `TestTheSlowKeysOfASurgePastTheBudgetAreAnsweredPromptly` |

We traced the last by logging each wait of over 33 ms, on real processes and in the simulation, before and after those fixes. `fixed,packed` was not traced apart.

**Wrong guesses.** Recalling a request by its age alone would leave every hot write in doubt on slow disks (reasoned; `TestAHotKeyWaitsForFollowersThatAreOnlySlow` guards that).
Keeping a large key hot once its visits had proved it so missed the keys that they never did. A watermark halfway to that of an equal share failed `TestPlayersWhoJoinDuringASurgeAreNotRefused`.

**Cost.** When both followers stall for 60 ms, the writes in the log of a hot key that comes over 25 times a second end as unknown, where they were only late. While the node's network is late, none of this applies, and a call that was admitted waits.
A player who writes about four items of 300 KB in a few seconds is hot, and is refused if a limit is near.

We measured that with eight closed-loop clients on one counter, far below any limit, beside a cluster of `6ce8ce6` on the same four cores. With no other load, or eight busy loops, every request was done in both.
With 32 busy loops, 70 of about 24,400 writes were unknown, and 118 of 40,000 requests refused as `hot-key`. Before, 26 of 21,000 were unknown and none was so refused. The counter was exact.
So a machine that stalls its processes for 60 ms now fails more of a flooding key's requests. We kept the fix, since routers already do the same for a leader that stalls for 30.

**A hole in the first fix.** A second copy of a logged write waits in its item's queue, and later writes wait behind it. Only a new write turned those away, and new ones were now refused before they got there.
So they waited for the followers after all. The leader now empties that queue of them too (`TestAFloodingKeysWritesDoNotWaitBehindARepeatForSilentFollowers`).
Results still go to the right calls, and a write that was left in doubt applies once, also if it is sent again (`TestAWriteThatWasLeftInDoubtForSilentFollowersAppliesOnce`).

**What is left.** On real processes, with 300 keys at 5 a second on a small table, 36 of 10,677 refusals came after 0.5 to 1.1 s, though their keys had been asked for during over 3 s. Before these fixes it was 27 of 12,429.
The four keys that we looked at had come only about twice a second until then, by chance, and were still suspects. To refuse those at once would also refuse a player who comes as often.
`TestTheSlowKeysOfACrowdAreNotKeptWaitingForARefusal` shows it, and is marked as expected to fail.

**What isn't changed.** A key that is asked for 45 times a second makes about 12 visits, which a baseline can excuse, and routers are told of a key under 50 a second only while its table is refusing.
Such a key waits for a leader as an ordinary one does, until 50 of its requests are held. That is the likely reason for the third case above (reasoned).
It showed again on real processes, in 176 refusals after 0.8 to 4 s in two runs. `TestAHotKeyThatDoesNotFloodIsNotKeptWaitingForAMajority` is marked as expected to fail.

**Keys in ticks.** 40 keys sent 20 writes every 0.95 s, at 1.7 times a budget. In one of two runs on real processes, 154 requests waited up to 3 s for `table-budget`, 4 to 6 s after the start. In the simulation such waits end after 6 s.
[Such keys are never called hot](f3-keys-hot-in-ticks.md), so they wait as ordinary ones until the limit is seen to stand (reasoned). `TestKeysThatAreHotInTicksAreNotKeptWaitingForARefusal` is marked too. No fix was tried.

**Steady keys paid the cost too, at first.** On real processes with no fault, two writes ended unknown at one moment, after 43 and 70 ms. Their keys had begun during a surge, at 5 requests a second, so they were likely [taken for hot](f6-players-who-join.md) as the followers stalled.
Ten simulated surges didn't show it, but one leader does, once routers have been told that the key is hot (`TestASteadyKeyThatIsTakenForHotWaitsOutAHitchOfTheFollowers`).
A leader now gives up only on keys that come over 25 times a second, which no baseline could excuse. Slower hot keys wait for silent followers, as they did before.

## New keys passed for mild

**How it showed.** [Measuring what the fixes cost](../what-the-fixes-cost.md) found that hot keys' longest wait had grown to as much as a second, and bystanders' under `shifting` from 13 to 117 ms. F6's rule for [mild keys](f6-players-who-join.md) had caused both.

**Cause.** We logged each wait of over 45 ms with its key's counts, in the simulation and on real processes. A count takes about 5 s to catch up with a rate, so every new key of a surge was mild at first, even at 100 requests a second.
Together they drained the budget to a level of 0.2 to 0.4. Suspects and truly mild keys then waited for it to rise, and some of those were bystanders.
After a split, a key at several hundred a second passed for mild with its new leader in the same way.

**Fix.** A key isn't mild if its count, less two standard deviations and scaled by its age, is over the bar or over 25 a second ([`mildness.go`](../../internal/fairness/heat/mildness.go)). Nothing changes for a key that is more than some seconds old.

On real processes, with a fifth of the tournament's budget and keys on three shared cores, and seeds 95 and 96:

| longest wait, ms | `8412c88` | before | after |
|---|--:|--:|--:|
| hot keys, `sudden` | 100, 49 | 407, 225 | 190, 67 |
| hot keys, `shifting` | 595, 511 | 1,017, 1,146 | 647, 511 |
| bystanders, `shifting` | 22, 234 | 106, 122 | 17, 32 |

The 122 and the 234 were waits for tokens, and the 106 was one for the log. A second run, with the fixes of F3 and F6 that followed, gave 104 and 104, 700 and 572, and 37 and 23. The tournament has not been run again at full size.
In nine simulated seeds of a shifting surge, beside ten keys that joined at 3 a second, 10 of the bystanders' requests waited over 50 ms where 134 had, and the longest 183 ms for 1,048.
With keys at 2 a second it was 9 for 39, but one still waited 879 ms.

**Cost.** A new steady key that asks for clearly more than the bar gets a hot key's share a few seconds sooner. Ten keys that begin at 5 a second with 100 at 20 lost 5 requests in 40 seeds, and before 6.

**What lost.** Letting the bar fall at once to what fits in half of the service shortened the waits a little more, but got steady keys refused as their table split.
Setting the bar by the scaled counts too spared a third to a half of the steady keys' refusals in a shifting surge. But hot keys then waited up to 2.4 s on real processes, which is longer than before the fix.

**What is left.** When the keys change, the new ones are suspects for some tenths of a second, and wait while the level is below 0.6. They did before F6's fix too, but mild keys keep the level lower.
Their low counts also lower the bar (reasoned), and the keys that joined at 3 a second lose 126 requests in those nine seeds, where they lost 146.

**Tests.** `TestHotKeysAreAnsweredPromptlyInASuddenOpening`, `TestKeysThatTakeOverASurgeSeldomWait` and `TestSteadyKeysAreServedPromptlyAsASurgeShifts`. `TestNoSteadyKeyIsRefusedOrKeptWaitingAsASurgeShifts` is marked as expected to fail, for F6.

## With a majority up

The check of the promises found hot keys that waited up to 3 s to be refused, though their partitions had a majority. We ran its scenarios again, and logged each refusal that a leader gave after over 450 ms, with its key's counts.

### An outage passed for a calm past

**How it showed.** One of three nodes was dead, and another was restarted. In the next 2.5 s, 27 reads of keys that came 45 times a second each waited 3.0 s, and were refused as `table-budget`.

**Cause.** Those keys had begun to flood shortly before, while the budget was calm. A baseline so young excuses nothing, so they were hot, and routers refused them during the outage.
When their leader had its lease again, it added that silence to their baselines, which were then old enough to excuse them. They were only suspects, and waited behind the outage's backlog.

**Fix.** If a router says that a key is hot, a silence that reaches back before its leader began, or regained its lease, is no part of its baseline ([`visits.go`](../../internal/fairness/heat/visits.go)).

**Cost** (reasoned). None for a key that routers don't take for hot. One that they do earns its baseline later, by the length of the outage.

**Test.** `TestAHotKeyIsNotKeptWaitingByALeaderThatRegainsItsLease`. Without the fix the key waits 3 s in each of its ten seeds.

**What lost.** Having the leader take the routers' word again after each lapse of its lease, as a new leader does, kept a key hot for good once it came too seldom for the lease to be renewed.
Taking that word only against the baseline left waits in two seeds of ten.

### What is open

Each of these has a test that is marked as expected to fail. No fix was tried, since a leader can't tell these keys from ones that must be allowed to wait.

| case | why it waits | test |
|---|---|---|
| A key has flooded within the limits for about 2 s or more before an outage. | Its baseline excuses it, so it waits behind the backlog as a steady key would, for up to 3 s. | `TestAFloodThatBeganInCalmIsNotKeptWaitingBehindABacklog` |
| A key with items of 100 KiB comes two or three times a second. | That is too seldom to stay hot, and it may ask for less than 40% of a ceiling. The one that we traced also had a baseline of 2 s. A large suspect is never acquitted, so it waits up to 3 s. | `TestHotKeysWithLargeItemsAreNotKeptWaitingForARefusal` |
| A key under 50 requests a second loses its leader while its table refuses nothing. | Routers haven't been told of it, and hold its requests as ordinary ones. They are refused 1 to 2 s later, once it is found hot. | `TestHotKeysThatRoutersDoNotKnowAreNotKeptWaitingThroughAFailover` |

The last is probably also why hot keys wait amid overlapping faults. In one such run none of those waits was at a leader, and we didn't log them at the routers.

## A checked refusal just missed 50 ms

Once denials were [logged](d51-an-attempt-that-was-given-up.md), hot keys' longest wait under `twice` and `retries` went from about 49 ms to 55. Nearly all the late answers were refused writes, and most came 1.5 to 1.9 s into the surge, probably as its partitions split.
Such a write may wait 30 ms for tokens, 4 for its inquiry to leave, 15 for the next entry of denials, and about 3 for that to commit, which makes 52.

A router now marks an inquiry as hurried if the leader had kept a hot key's write for over 15 ms. The denial then waits at most 5 ms for its entry. It is still committed before the router hears of it.
We reasoned against three other ways. A shorter gap for all would add log entries to every storm. Less patience would refuse writes that a moment's wait serves. And going by a request's whole age would ask more of a node that is overloaded.

These are single openings of 6 s on seeds 64 to 66, with the builds in turn, on a quiet host. No bystander was refused, and no answer was wrong.

| | longest wait, ms | answers over 50 ms | p99 of writes' first refusals, ms | bystanders' p99 over calm |
|---|---|---|---|---|
| `twice`, before | 54, 50, 55 | 8, 1, 14 | 25, 21, 23 | 1.28, 1.40, 1.26 |
| after | **44, 44, 43** | 0 | 39, 38, 34 | 1.19, 1.24, 1.21 |
| `retries`, before | 53, 76, 55 | 12, 128, 54 | 25, 41, 36 | 1.47, 1.50, 1.54 |
| after | **45, 45, 45** | 0 | 27, 24, 24 | 1.67, 1.53, 1.58 |

The last two columns move in opposite ways under the two presets, and as much between runs of one build, so we read nothing into them.
An earlier set had a starved host, and waits of 54 to 3,253 ms before and 44 to 722 after. In one of its quieter runs, four reads took up to 134 ms, which we didn't trace. Reads are never checked.

## What a tester tried

A tester ran openings on 120 to 300 slow keys on real processes, with and without the rule for new keys, and found no harm from it.
An opening on 200 keys did refuse six times as many bystanders as before, but taking this rule out left 491 of those 544. The cause was [a fix of F9](f9-bystanders-that-wait.md#a-players-retry-waited-twice), which was undone.
Beside a router that keeps stalling, a crowd's own median wait was still 2.5 s from 5 to 12 s into one surge. That is probably [F17](f17-a-router-that-keeps-stalling.md).

## Writes that are in doubt

In `heatsink bench failover`, some hot key's request waited 4 s in every run. One cause, by reading: a write that was with the dead leader is in doubt, so its router can't pass a refusal on. The new leader refuses it as hot all the same, and the router sends it again until its deadline.

We tried letting such a write wait, behind every bystander and ahead of hot keys. A test of the leader's half then passed, but the benchmark didn't improve. On five cores of a busy machine, hot keys' longest wait was 2.7, 3.6 and 4.5 s, against 2.4 and 4.0 s before. So the change was not kept.

**That was only half of the cause.** We logged every try of the slow writes on real processes. Each was refused as hot 5 to 14 times, and then mostly as busy until its deadline.
Its client had meanwhile retried, and been throttled. The leader had logged a denial for that, and so had to refuse the first attempt for good. No rank could help. Release 0.2 had no denials, which is why its longest wait was 63 ms.

The same denial is the way out. It stops any attempt that was sent before it, so it also stops this router's lost try. A router whose write is in doubt, and is refused as a hot key's, now makes the usual inquiry.
If the leader has never seen the write, the refusal is true and is passed on. If it has, the write is sent again for its result. If the leader is too busy to say, the router asks again, since a 503 would be a lie. No node's code changed.

| | before | after |
|---|--:|--:|
| Real processes: hot keys' longest wait, ms | 4,002 and 4,002 | 59, 81 and 107 |
| The simulation, four seeds: the longest wait, ms | 4,000 | 41 to 71 |
| Its writes that ended unknown, of 6,000 | 16 to 40 | 0 |

The first row is from `bench failover --preset crash --budget 600 --ceiling 100 --hot-keys 6 --steady 0 --fault-at 5s --surge 10s --nodes 4 --routers 2`, on four cores of a busy machine. The others are from `TestAHotKeysWriteThatIsInDoubtIsSoonDecided`, which replaces the test of the leader's half.

Two kinds of write still try until their deadline. One is an ordinary key's: it will most likely be served, and a denial could make its client's own retry wait a second. The other is a transaction's decision, whose locks can be released only once the attempt is void.

**A lead, not traced.** Without that change, the build of that time refused 23 to 292 bystanders' requests in four of five short runs (`--preset crash --fault-at 6s`), from the surge's start. `82ef80ec` refused 8 in one run of four. With only the changes to package `heat` added, it refused none in three.
