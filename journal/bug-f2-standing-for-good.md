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

**Cost** (reasoned). An overload that comes in bursts, with time to save up between them, now queues anew in each. Its requests may wait up to 3 s, where they were refused at once.

**Tests.** `TestALimitThatHasStoodServesItsUsualLoadAgain` and `TestALimitThatHasStoodServesItsUsualLoadAgainBesideHotKeys`.
