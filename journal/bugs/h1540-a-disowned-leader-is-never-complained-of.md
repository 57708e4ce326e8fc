# H1540: one cut link could keep a partition from a router for good

**Found by** reading, in search of the cause of a test's failure. That turned out to be [another](h1542-a-cut-missed-a-connection.md), so this one has not been seen on real processes.

**Cause.** A router that is turned away by a leader *disowns* it, and only that leader's own word or a newer route brings one back. A router that can't hear a leader complains to the followers, which take over. But it complained only of a leader that it had not disowned. So if the real leader was disowned and then silent, the followers kept repeating a route that was no news, and nobody was asked to take over.

That takes a race, in either of two ways. A new leader turns a request away just before it can serve, and its link is then cut. Or, with the link cut already, a late answer from the last leader is taken in place of the silent new one, and the last leader is then disowned.

**Fix.** While the leader is disowned, the router complains of the one that the route names, once that has been silent for as long as any other must be. A follower ignores a complaint of a replica that it doesn't follow.

**Test.** `TestALeaderThatWasDisownedIsComplainedOfOnceItIsSilent` gets no complaint in 3 s without the fix.
