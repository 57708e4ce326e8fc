# H1401: a clock that is 2 s slow starved on a banned item

**Fixed.** It came with [bans](../bans.md), and gave no wrong answer.

**Found by** an independent check on real processes. An item was asked for 2.5 times its budget, soon after a sharper peak. Calls under their own IDs retried for 25 s. With a clock 2 s slow, 3, 5 and 9 of 20 were never stored. With a right clock all were.

**Cause.** The log joins past terms into one, with the lowest lot that was ever banned and nearly the present date. That stops a slow clock's write in a lot that has opened again, and each retry is as far behind. A router pleads only for closed lots, so the write got no parole. And a clock must be over 5 s slow to turn bans off.

**Fix.** The leader paroles a stopped write without a plea, if the last term of its lot ended over 0.4 s before it reached its router. That is the earliest that the joined term can have ended. The first idea was to parole whenever no running term covers the lot. Two things were wrong with it, and each has a test:

- Writes with right clocks that just miss a term's end would get paroles too, and the 65th ends the ban for a minute.
- A parole joined all of the item's terms, which closed an open lot until the running term's end. That would have held up an SDK's retry. It now joins only the terms that cover the write's lot.

**Why it is safe** (reasoned, and the property test has such clocks). A parole never relied on the plea. Every term that a router could use against the write without its being listed still stops it, and every later hint lists it.

**Afterwards** all 20 were stored in each of two runs, the last after 13 s. The build before left 6 unstored on the same cores. Those in closed lots wait for their plea, as right clocks do.

**Cost.** These paroles count among an item's 64. So many calls with slightly slow clocks end its ban for a minute, and routers ask instead.

**Tests.** `TestASlightlySlowClockIsParoledInALotThatHasOpenedAgain` and `TestWritesThatJustMissATermsEndDoNotEndTheBan`.
