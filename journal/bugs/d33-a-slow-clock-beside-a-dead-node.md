# D33: one slow clock beside a dead node had sound UUIDv7s rejected

Found by a tester.

**How it showed.** Of three nodes one was dead, and another was restarted with its clock an hour slow. Every write with a fresh UUIDv7 that it led got a `ValidationException`, which tells the client not to retry: 549 of 3,584 requests.

**Cause.** A leader judges such a date by the middle one of its voters' clocks, and counted a voter that it had never heard as infinitely slow. Each node [corrects its clock by the cluster's](../clocks.md), which we thought had closed this, but two nodes that disagree make no majority of three.

**Fix.** For this check, the date of the request's signature, which a router has checked, stands in for a clock that is unknown.
Correcting the node's clock by the remembered date was rejected (by reasoning): that date can be ahead, and time to live relies on the node's own clock to notice.

**Cost.** With one node unheard and another's clock fast, a client whose clock is fast too can use a UUIDv7 that is up to 20 minutes ahead, not 5.

**Test.** `TestOneWrongClockBesideADeadNodeDecidesNothingAboutAUUIDv7`.
