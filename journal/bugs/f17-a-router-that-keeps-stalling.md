# F17: beside a router that keeps stalling, a crowd keeps bystanders waiting for seconds

**Open.** No answer is wrong. Requests wait for 2 to 3 s, though they come through sound routers. The [refusals that came with no stall](#bystanders-were-refused-with-no-stall) are partly mended.

**How it showed.** A tester who was attacking the fixes of [F9](f9-bystanders-that-wait.md) paused one router of three for 0.7 s in every 1.7 s, on real processes. 500 writes a second then fell on 250 keys, in a table with a budget of 200.
Of about 2,450 attempts by bystanders through the other two routers, 874 and 834 waited for over a second in two seeds, the longest for 4.8 s. In one run without the pauses 147 did.

An earlier build (`bee05a1`) had 337 and 605, and 19 without the pauses. So the bug is older than those fixes. The build that did worse held a change that has [since been undone](f9-bystanders-that-wait.md#a-players-retry-waited-twice), and real processes have not been run again.

**Cause.** A queue for tokens that keeps growing [stands](../../docs/fairness.md), and its excess is then refused at once. A backlog is exempt, since it drains by itself.
But one waiting request that its router held for over 30 ms counts as a backlog for the whole table ([`Table.serve`](../../internal/fairness/admission/waiting.go)), and every line then forgets how long it has been growing.
A router that keeps stalling keeps such requests in the queue. So no line stands, and the queue grows until its requests' time is up.

The tester reasoned this. A throwaway patch that took the exemption away confirmed it. These are sums of 16 simulated seeds, with about 8,500 writes by bystanders through the sound routers:

| | waited over a second | refused | longest wait |
|---|--:|--:|--:|
| no stalls | 134 | 443 | 1.4 s |
| stalls | 3,283 | 27 | 3.5 s |
| stalls, and no exemption | 138 | 510 | 1.9 s |

**Why that is no fix.** It trades waits for refusals. With 150 keys it got 160 bystanders refused, where the stalls alone get none refused. The backlog of a real outage also needs the exemption (reasoned).
A fix might leave only the late requests out of a line's count. That was not tried, and would probably make the same trade.

The first row was a fault too, which the last section is about. The table is from before its fix.

**Wrong guesses.** It is not mainly the rule that asks for more evidence in an outage's wake: without that, 821 waited on real processes.
Admission alone didn't show it, with a third of the requests held in the same rhythm: the longest wait was 99 ms. Why not was not traced.

**Tests.** `TestARouterThatKeepsStallingKeepsNoOtherRoutersBystandersWaiting` is marked as expected to fail. `TestFewBystandersWaitBesideACrowdThatOverloadsTheBudget` is its control, without the stalls. Both limit only the waits.

## Bystanders were refused with no stall

**How it showed.** With no fault, the crowd above got one bystander in twenty refused. The author of its test found that, and [the check of the promises](../promises-checked-a-third-time.md) met it on real processes.
[Measuring what the fixes cost](../what-the-fixes-cost.md) found 2% refused in the `laptop` tournament with a budget of 500, which was listed under [F6](f6-players-who-join.md). The two share a cause.

**Cause.** We logged each refusal of a bystander in the simulation, with its key's counts and the state of every line. Those that we read were of a key's first visit, or of a steady key that kept to its baseline. Their watermark was 0, or next to it.
The demand of such keys was within the budget. They were refused because the line that they waited in stood, and the crowd had made it stand, in one of two ways:

- Its keys were suspects for some seconds, and suspects count towards a line that hasn't drained in 3 s. In the tournament this also made the busy keys' line stand, which steady keys share with the crowd.
- Its suspects turned ordinary whenever their keys had been quiet for a while, and so made the ordinary line grow.

A line that stands refuses all who are in it, and all who find no room for a second or more.

**Fix.** A standing line should cost only those who are its excess. A request is *innocent* if nothing has spoken against its key since it began to wait. The innocent are counted once more, in a line of their own, and are refused only if that stands too
([`pressure.go`](../../internal/fairness/admission/pressure.go)). It is judged only while they are at least half of those who wait. In an overload of cold keys all are innocent, so that is refused as before. Nobody's place in the queue changes.

These are sums of 16 simulated seeds. The first five rows have a limit of 200 writes a second, a surge of 500, and about 66 by bystanders.

| | bystanders' requests | refused, before | after | waited over a second, before | after |
|---|--:|--:|--:|--:|--:|
| 150 keys | 10,431 | 0 | 0 | 0 | 0 |
| 250 keys | 12,810 | 703 | 0 | 145 | 405 |
| 500 keys | 17,107 | 1,556 | 480 | 23 | 788 |
| 200 keys, beside steady keys and players who return and retry | 16,105 | 807 | 182 | 540 | 616 |
| 250 keys at a ceiling, beside steady keys and players who return | 15,915 | 966 | 293 | 38 | 83 |
| The tournament with a budget of 500, if no player returns | 45,408 | 388 | 0 | 3 | 12 |
| The same, if seven visits in ten are returns (6 seeds) | 17,045 | 347 | 229 | 21 | 45 |
| 300 keys at 5 a second on a budget of 250, with five steady keys that begin with them | 11,548 | 0 | 0 | 10 | 10 |

**On real processes the tournament gained little.** With seeds 1 to 3 it refused 71, 44 and 72 of about 4,100 before, and 43, 34 and 68 after.
In a further run with seed 3, which refused 74, we logged every refusal of a key that wasn't hot. None was of an innocent request.
The tournament's reads go only to players that it has written, which on this budget are about a thousand. So each is read every 6 s or so, and about one read in six follows another within a second (reckoned).
Its two hundred coolest hot keys send 0.35 to 1 a second. At its second visit, such a player has sent just what they have. Our first simulation of the tournament had left that out.

**Cost.** Many of those who were refused now wait for over a second. Hot keys are served up to 3% less. With 500 keys, twice as many of their requests wait for over half a second, since many are innocent. In the other rows that rose by 4% at most.

**What lost.**

- Putting the innocent first in the queue spared most of those waits. But they then overtook an outage's backlog and players who had come back quickly, and five tests of admission failed.
- Judging their line at all times left 13 refused with 250 keys, and about 100 in the tournament. Stuck behind the crowd, it stood at the same moment as the crowd's.
- Asking also that a key has had no more requests lately than a cold one did no better with 500 keys, and refused more players who return.
- Taking a request as innocent if its key has come back quickly only once. In 6 seeds, refusals beside players who return and retry fell from 65 to 7. But with 500 keys they rose from 159 to 586, and at the ceiling from 126 to 271.
- Letting such requests wait with the innocent, without counting them. That left 7 again, and 168 in the tournament for 229. But with 500 keys 325 were refused, and twice as many requests waited long, of bystanders and of hot keys. It is the most promising.
- Letting them wait only while the innocent line is short, or letting wait all who ask for under half of what is usual. In 12 seeds the tournament's 533 refusals became 505 and 498, and the 246 with 500 keys became 257 and 366.
- Never letting the innocent line stand for its age, but only for its growth. A trace had shown it standing after 3 s when it had nearly drained, and nobody in it had waited 0.2 s.
  In 24 seeds, refusals fell from 562 to 328 with 500 keys, and from 2,858 to 2,246 with 700, where waits of over a second rose from 633 to 896. Players who return gained nothing.
  Admission's tests passed. It was left out because it mends no case wholly, and was not run on the simulation's seeds or on real processes.

**What is left.** A player who comes twice in a second has sent just what a hot key has at its second visit, and is refused with the suspects.
And one visit's evidence drains in a second, so a key that comes once a second is often innocent. Five hundred such keys keep the innocent line from draining for 3 s, and it stands.
Their first visits can't be told from new players'. Their later ones could be, by a longer memory, which would also count against players who return (reasoned).
What is left at a ceiling was traced only with the innocent put first. It was then mostly players who had come back.

**Tests.** `TestACrowdOfSlowKeysGetsNoNewPlayerRefused` and `TestAnOpeningOnASmallBudgetRefusesNoNewPlayerOrSteadyKey` fail without the fix.
`TestAnOpeningOnASmallBudgetRefusesNoReturningPlayer`, `TestACrowdOfSlowKeysGetsNoReturningPlayerRefused` and `TestACrowdOfKeysThatComeOnceASecondGetsNoPlayerRefused` show what is left, and are marked as expected to fail.

**Where bystanders use 60 to 80% of the budget**, a tester found on real processes that the fix spares only a third to two thirds of the refusals, and that each one spared costs up to five waits of over a second (1.44 s at most).
In nine runs on a budget of 50, refusals fell from 559 to 372 of 5,272, and such waits rose from 92 to 680. We kept it, since a refusal is the worse of the two.

## Mostly mended by ranking

[One queue by rank](../ranking.md) made this bug's three tests pass. What is left is the wait of returning players in such a surge's first seconds, above all where bystanders had nearly spent the budget.
