# F20: borrowing for one slow key costs more messages than its tests allow

**Open.** No answer is wrong, and no request is refused. It is work that should follow traffic more closely.

**How it showed.** A key that has cooled to one request a second is alone in a narrow partition, on one of 201 nodes. `TestWorkFollowsTraffic` allows the pool 100 messages a second for it.
It passes only because its seed [was changed](../tests-judged.md) to one that does. Over 30 seeds the pool sent from 59 to 139, and over 100 in five.

That is on gates alone. A [whole cluster](../simulating-what-ships.md) sent 177, and for each request of a small table on 600 nodes 305, where the other test allows 100.

**Cause.** In the whole cluster, an idle leader's lease lapses, and it mints nothing until that is renewed.
The spread between seeds has another cause. The pool takes any unmet ask just after a round for a sign that the round was too narrow, and calls on four times as many hosts.
But the ask is often a new one, and the round had brought all that it was for. So 64 nodes are asked for what four could give.

**What was tried.** Leases that last bring the 305 down to 78, and would cost every idle pair of nodes ten times the pings.

Widening a round only if the last one fell short brought the cooled key down to 45 to 59 messages a second, over 40 seeds. In a whole cluster of 200 nodes, a request of a small table fell from 231 to 142, and to 93 if the width also went by the last round's yield.
It was not kept. With the first change five tests of the simulation failed that pass without it, two of them for refused bystanders at the onset of a surge. Those were not traced.
They may be chance. Or the needless widening may be how a pool soon reaches all hosts, and so learns that its table is running low.

**Test.** `TestACooledKeyCostsFewMessagesWithAnySeed` is marked. No test counts these messages in a whole cluster.
