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

**The fix caused a bug.** An overload that came in ticks saved up between them, and so queued anew. With a tick of half a second, over half of its answers took more than 250 ms, where none had.
Beside keys that were hot in such ticks, steady keys lost 226 of 414 writes, where they had lost 14. So savings now end the standing only if the limit has refused no more than a load within it would lose:
the part of a burst that it was unable to save since the last. The steady keys then lost 18.

Measuring that gap from the start of a burst lost, since a queue keeps the level low for longer than a second. Measuring it from the end, with no allowance for the refill, left nine tenths of a budget refused beside hot keys.
As it stands, none of 40 loads within a limit was refused 10 s after an overload: ticks of 0.1 to 1 s, at 60% and 90% of a budget or a ceiling, with and without hot keys.

**Cost.** Ticks of 0.6 s or more at twice a *ceiling* still queue anew at times, as do those of 0.9 s at a budget beside hot keys. A tenth of their served requests then wait over a second, where they waited 30 ms.

**What is left**, as before the fix. Ticks that are about a second apart or more are queued, for up to 3 s. So is all of a small table's excess, since a queue of eight never stands: at a budget of 10 and 30 writes a second, every answer is slow.
`TestAnOverloadThatComesInSlowTicksIsRefusedAtOnce` and `TestASmallTableThatStaysOverItsBudgetIsRefusedAtOnce` are marked as expected to fail.

**Tests.** `TestAnOverloadThatComesInTicksIsRefusedAtOnce`, `TestALimitThatHasStoodServesItsUsualLoadAgain` and `TestALimitThatHasStoodServesItsUsualLoadAgainBesideHotKeys`.
