# D1045: `history` left out an outage that took control with it

**Found by** an independent check. Clients got 150 503s while two zones were down. It showed 30, and no event.

**Cause.** A router dropped its counts when a report failed, and the history had no notion of a gap.

**Fix.** A router keeps those counts, and sends them beside its next report, so the rates in `status` stay those of the last second. Control adds them to the present minute, unless it heard the router meanwhile: then only answers were lost, and a bad link would have them counted again and again. An election is an event, which says that the time before it is incomplete. It is also shown for a period after which nothing else is known, since that may lie in the gap. The output says that `SERVED` leaves out calm minutes.

The counts aren't dated, and a router that restarts loses them. The gap's start isn't known, since that would take writes in calm. A report that was counted just before control died can be counted twice.

**Test.** `TestCountsAreKeptUntilControlAnswers` and `TestTheHistoryShowsAnOutageOfControl`
