# F3: hot keys that came in ticks were never found, and a third of the bystanders were refused

**How it showed.** 300 keys each got 10 writes together, once a second, and were 94% of a table's traffic. 1,447 of 5,000 bystanders were refused. Three keys with 16 writes of 8 KiB did the like to a small table.

**Cause.** Heat counts visits. A burst is one visit, and one a second leaves no evidence. So these keys were ordinary, the ordinary queue for tokens stood, and it refused whoever found no room.

**Fix.** Those who ask most pay first, by two rules. Neither counts what a key's baseline excuses.

- A key that has asked for under a quarter of what is usual among those who find no room is *modest*. It goes first, and its queue stands or not by itself.
- While [a limit's demand](f2-standing-for-good.md#overloads-that-no-queue-shows) is over it, or its ordinary queue stands, a key's watermark rises with what it asked for in earlier visits.
  So keys in ticks leave tokens in store, which a large item needs. Evidence isn't then held against a modest request.

Simulated on two seeds, for 16 s, beside 31 writes of 16 KiB, about 530 of steady keys, 560 of players who come alone and 240 in bursts of eight. Refused, before the second rule and the baselines' part in the first, and after:

| surge, at about three times a limit | large | steady | alone | in bursts |
|---|--:|--:|--:|--:|
| 300 keys, 10 writes a second | 31, 0 | 210, 0 | 24, 2 | 22, 7 |
| 100 keys, 16 writes every 2 s | 31, 0 | 145, 0 | 5, 2 | 28, 13 |
| 6 keys, 16 writes of 8 KiB a second | 20, 3 | 28, 0 | 5, 0 | 0, 0 |
| 300 keys, 3 writes a second | 31, 6 | 270, 21 | 41, 20 | 120, 36 |
| 100 keys, 1 write of 8 KiB a second | 31, 3 | 80, 42 | 5, 2 | 20, 33 |
| 900 keys, 1 write a second | 31, 26 | 370, 48 | 150, 50 | 170, 83 |

**What lost.**

- Counting a heavy burst as up to three more visits did find the keys hot. But it found players hot too, whose bursts had items of a few units, and refused them in three of the simulated openings.
- Modest requests that could wait only 250 ms in a standing queue were refused in the first second. With one queue for all of them, keys that had warmed slowly made it stand, and players were refused.
- With a third in place of a quarter, keys at 0.75 a second were modest by chance, and waited in an overload that should have been refused at once.

**The fix caused a bug, which is mended.** A modest request had a watermark of zero. But 166 keys with four writes a tick are modest beside ten with 96 units, and overload a ceiling by themselves.
They drained it, and made the modest requests' queue stand: 437 of 2,116 bystanders were refused, where 46 had been before the fix. What a key asked for in earlier visits now counts whether or not it is modest,
and 13 are refused, all in the first two seconds.

**Cost.** The keys in ticks are served 7 to 25% less, of which about half is what bystanders now get. Requests no longer leave the queue strictly by age.
If all their ticks fall at the same moment they get 17% less at a budget and 31% less at a ceiling, since the part of the bucket that they must leave overflows between ticks (reasoned). Refused bystanders fell from 42 to 0 and from 75 to 18 there.

**What is left.** In its first tick such a key has sent just what a player's burst has, and both are refused. A player who sends a second burst within seconds has asked for as much as a key with three writes a tick.
A surge that takes a table only a tenth over its budget isn't always noticed, and large items then wait in vain. `TestKeysThatAreHotInSmallTicksRefuseNoPlayer` is marked as expected to fail.
One of 450 new seeds of `TestSeedsWithOtherShapesOfSurge` failed, with three bystanders refused 0.6 s into the first tick.
Such keys are still not called hot, so their refusals say `table-budget` or `partition-ceiling`, and routers neither shed nor rank them.

**Tests.** `TestKeysThatAreHotInTicksRefuseNoBystander`, `TestKeysThatAreHotInTicksRefuseNoSteadyKeyOrLargeItem`, `TestSmallTicksBesideLargeOnesRefuseNoBystander` and `TestSeedsWithOtherShapesOfSurge`.

Bystanders with large items are also refused in the first 5 s of a smooth surge of large writes, with or without this fix. Their size makes suspects of them, so they wait among the keys of the surge (reasoned), which is F9.
`TestASurgeOfLargeWritesRefusesNoBystanderWithALargeItem` is marked for it.

`bench tournament --preset large-items` refused one bystander of 23,154 in a traced run. Of the leaders' refusals only one fits: a read of 1 unit, whose key had asked for 4. That made it a suspect, with a watermark of 0.24,
while hot keys that were not yet found held the budget's level at 0.20. It had waited 355 ms, short of a suspect's probation, when the ordinary queue stood and it was refused. That is F9 too.

**Ticks that fall together.** 100 keys that each get 10 writes at one moment, every 0.95 s, are served 27% of the room that a ceiling leaves them (`TestKeysThatTickTogetherGetTheRoomThatOthersLeave`).
On a budget of 300 they got 66%. The test is marked as expected to fail, and no fix was tried. A ceiling saves up only half a second, so more than 55% could be had only by making the ticks wait (reasoned).

## The first tick

Two of the open cases had marked tests in the simulation, and logging each wait and refusal showed two causes.

| how it showed | cause | fix | test |
|---|---|---|---|
| When all ticks fell together on a budget of 300, a bystander waited 2.7 s. | A request counted toward what is usual only at the first limit that stopped it. A tick first meets the bound on work in flight, so the budget never learned what its queue asked for, and nobody there was modest. | It counts at each limit that it waits for. No bystander now waits half a second. | `TestKeysThatTickTogetherKeepNoBystanderWaitingForASecond` |
| In the first tick of three to six writes, players who came alone were refused, and steady keys too. | One request is not under a quarter of so small a burst. | While over half of the requests that find no room closely follow another, a key that has asked for nothing else unexpected is modest. A burst's first request loses that when its second comes. | `TestKeysThatAreHotInSmallTicksRefuseNobodyWhoComesAlone` |

Refused in eight simulated seeds, before and after, beside a surge of 900 writes a second:

| writes in a tick | alone | steady | in bursts of eight |
|---|--:|--:|--:|
| 2, at a budget of 300 | 126, 27 | 131, 27 | 66, 88 |
| 3 | 119, 0 | 117, 0 | 63, 61 |
| 4 | 116, 0 | 101, 0 | 56, 55 |
| 6 | 94, 0 | 93, 0 | 52, 52 |
| 3, at a ceiling of 500 | 57, 0 | 49, 0 | 18, 25 |

**Cost.** The keys in ticks are served up to 2% less. Players in bursts now come after those who come alone, and in two of these cases lose a third more.

**What can't be told apart.** Until its second tick, a key with three writes a tick has sent just what a player with a burst of three has, and less than one with eight. A key with one write a second has sent what a lone player has.
In that second the surge above asks for 900 units, and the budget has at most 540, savings included. So whatever the rule, players like its keys are refused or wait with them.
Waiting was tried, by letting a queue grow for 1.2 s before it stands. It refused more players in bursts, not fewer (119 for 61), kept 15 bystanders waiting for over a second, and failed `TestOverloadIsRefusedPromptly`.

## What a tester tried

A tester compared builds with and without the rule for those who come alone, on real processes, and found no way to abuse it. Single players gained from it beside ticks.
Players who send bursts were refused as before: 131 times against 125, in one run of each. Large items and batches were not tried.
