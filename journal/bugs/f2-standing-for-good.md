# F2: after a short overload, a table at a third of its budget was refused for good

**How it showed.** A table with a budget of 25 was sent two writes of 4 units a second, and served them all. After 6 s of overload it refused every one, for as long as that load went on.
Bursts at two thirds of a ceiling lost a seventh of their requests in the same way.

**Cause.** While a limit's queue for tokens stands, nobody may wait, and each request that found no room kept it standing for another second. But finding no room is no sign of overload.
A request that is dearer than its node's savings needs a loan, and a burst can be larger than the bucket. One such request a second was enough.

**Fix.** Requests that overload a limit hold its level down to their own watermarks. So a queue stops standing once the level is well above those: at 0.6 for ordinary keys, and at 0.85 for busy ones.
Large requests, which shared the busy keys' queue, are now judged apart from them.

One threshold for all was tried twice:

- At 0.85, the bug remains beside hot keys, which keep the level below that.
- At 0.6, a table that 2,000 busy keys hold steadily over its budget kept queueing again, and 5% of its answers were slow.

**The fix caused a bug, whose first mend has been replaced.** An overload that came in ticks saved up between them, and so queued anew. With a tick of half a second, over half of its answers took more than 250 ms, where none had.
Beside keys that were hot in such ticks, steady keys lost 226 of 414 writes, where they had lost 14. So savings were made to end the standing only if the limit has refused no more than a load within it would lose:
the part of a burst that it was unable to save since the last. The steady keys then lost 18.

Measuring that gap from the start of a burst lost, since a queue keeps the level low for longer than a second. Measuring it from the end, with no allowance for the refill, left nine tenths of a budget refused beside hot keys.
With it, none of 40 loads within a limit was refused 10 s after an overload: ticks of 0.1 to 1 s, at 60% and 90% of a budget or a ceiling, with and without hot keys.

## Overloads that no queue shows

**How it showed.** At twice a budget in ticks of 0.75 to 2 s, and at three times a budget of 10, answers waited for up to 3 s instead of being refused at once.

**Cause.** Each node judged by its own queue. A small table's queues are too short to stand. And once some nodes refuse at once, the others get their tokens and drain (reasoned, not traced).

**Fix.** A limit measures its demand, as a mean over 3 s, and a budget's pool adds up that of all nodes. Demand that stays over the limit for 3 s, between bursts too, makes every queue stand.
It ends when the mean is within the limit, and since the mean counts as at most 2.5 times the limit, that takes under 9 s at nine tenths of it. The reckoning of losses between bursts, above, is gone.

Refusals must not be their own cause. So a suspect's requests aren't counted, nor is a request that closely follows another, unless its key came in a burst the last time too.
In the simulation, loads at 60% and 90% of a budget or a ceiling, in ticks of 0.1 to 2 s, with and without hot keys, were served whole 10 s after a fivefold overload. At the budget their clients retried.

**What lost.** Applied to a budget of 3, the rule left a fifth of it unspent, since so few tokens can be saved. Limits under 8 keep their queues.

**Cost.** New fields in the pool's messages. A budget of 10 is used to 102% at its peak, where it was 104%. For some seconds after an overload, a request that finds no room is refused where it would have waited.

**That fix caused two bugs, both mended.** They were found by running the same loads on the code before it.

- *One batch passed for a lasting overload.* It keeps the mean over the limit for seconds, while a short queue serves everybody. A table at 90% of a budget of 100 was sent 100 writes, and 3 s later refused 13 that it used to serve.
  Beside 32 clients that each sent a write on the answer to the last, a budget of 20 refused 51 of 115 bystanders, where it had refused 3.
  Now what is asked after the excess's first second must outrun the limit too, by half a second of its rate. Both are as they were. A load only a little over its limit therefore queues for longer: about 6 s at 110% (reasoned).
- *Retries kept the excess up for good.* Players who came in bursts and retried at once, at 80% of a budget of 20, were still refused 18 s after an overload: whoever needed a loan was refused, and the retries were the excess.
  Now an excess makes a queue stand only while the level is at 0.6 or less, which is the first fix's rule. They are served whole after 4 s.

**That held only for some seeds.** The simulation showed it when other fixes changed the test's run: in 16 of 32 seeds those players were still refused 10 s after the overload. Their retries looked like longer bursts, which did harm in two ways.
They were the excess, while the load itself kept the level just under 0.6. And past a burst's 16th request they were evidence, so a key became hot, was refused for that, and stayed hot.
Now a key remembers the length of its latest visit that met no refusal. If that was 16 requests or fewer, what follows a refusal is neither demand nor evidence from that length up to ten times it.
None of the 32 seeds fails now. With the rule for demand alone, 5 did. To let a visit last until its latest refusal made no difference, and was left out.
The cost (reasoned): a player whose bursts truly grow while it is being refused is found hot later, by its first visit that meets no refusal, or by passing ten times its usual length.
`TestAPlayersRetriesAreNeitherDemandNorEvidence` shows the fix.
A tester measured that cost. Thirty keys whose bursts grew from 4 reads to 40 were not found for as long as the overload lasted, so 84% of their refusals said `table-budget` and not `hot-key`. No more bystanders were refused, in 8 pairs of runs.
They send just what that test's player does, so a leader can't tell the two apart. `TestKeysWhoseBurstsGrowDuringAnOverloadAreRefusedAsHot` shows that, and is marked as expected to fail. It passes if the bursts are long from the start.

**What is left.** Between ticks 3 s apart at twice the limit, or 2 s apart at 1.3 times, the mean falls within it, and they are queued. So is the excess of a budget of about 20 whose keys come back each second, since they are suspects.
`TestAnOverloadThatComesEveryThreeSecondsIsRefusedAtOnce` is marked as expected to fail. At 90% of a ceiling in ticks of 3 s, the rule for a growing queue now and then refuses a burst, as it did before.

**Tests.** `TestAnOverloadThatComesInTicksIsRefusedAtOnce`, `TestAnOverloadThatComesInSlowTicksIsRefusedAtOnce`, `TestASmallTableThatStaysOverItsBudgetIsRefusedAtOnce`,
`TestOneBatchIsNoLastingOverload`, `TestALimitThatHasStoodServesClientsThatRetryAgain`, `TestALimitThatHasStoodServesItsUsualLoadAgain` and `TestALimitThatHasStoodServesItsUsualLoadAgainBesideHotKeys`.
