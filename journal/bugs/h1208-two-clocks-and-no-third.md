# H1208: after a power cut, one dead node and one wrong clock stop recovery

**Found by** an independent check of [one clock for writes](../one-clock-for-writes.md), on real processes.

Of three nodes one stays down, and one is 1 s fast. The clock starts only if no unheard node could move the median, so nothing ships until that clock is corrected or a third node comes. Release 0.5 went on, and was wrong if the wrong clock was the slow one.

Two clocks can't show which is right. These were only reasoned:

- **Let control's or a router's clock decide.** They often share a machine with a node, so one wrong clock would vote twice.
- **Start from the earlier, as disputed.** Shipping would go on, and the latest time would work. But if the third node only boots later, an operator must then give up seconds that today cost nothing. If its agreement ended the dispute, an error of under 0.9 s would stay in the dates.
- **Ship without a clock, and refuse those seconds,** as for a guess. That is the most promising.

**Test.** `TestTheClockStartsThoughOneNodeOfThreeIsDeadAndOneHasAWrongClock` is marked.
