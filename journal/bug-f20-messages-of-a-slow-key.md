# F20: borrowing for one slow key costs more messages than its tests allow

**Open.** No answer is wrong, and no request is refused. It is work that should follow traffic more closely.

**How it showed.** A key that has cooled to one request a second is alone in a narrow partition, on one of 201 nodes. `TestWorkFollowsTraffic` allows the pool 100 messages a second for it.
It passes only because its seed [was changed](tests-judged.md) to one that does. Over 30 seeds the pool sent from 59 to 139, and over 100 in five.

That is on gates alone. A [whole cluster](simulating-what-ships.md) sent 177, and for each request of a small table on 600 nodes 305, where the other test allows 100.

**Cause.** In the whole cluster, an idle leader's lease lapses, and it mints nothing until that is renewed. The spread between seeds has not been traced.

**What was tried.** Leases that last bring the 305 down to 78, and would cost every idle pair of nodes ten times the pings. Nothing else has been.

**Test.** `TestACooledKeyCostsFewMessagesWithAnySeed` is marked. No test counts these messages in a whole cluster.
