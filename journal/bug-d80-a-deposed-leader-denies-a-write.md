# D80: a deposed leader denies its successor's write

**How it showed.** The simulation's crowds send one write in eight ten times within 50 ms. In 4 of 400 fresh seeds, a retry was throttled after another attempt had been acknowledged. Each came within 150 ms of a firewall that rejects connections to the leader.

**Cause.** Before a router throttles a retry, it asks the leader about the write's ID, and the leader answers for as long as it holds its lease. But its followers take a refused connection for a crash, and elect a successor at once.
For the rest of the lease, at most 350 ms, the old leader denies writes that the new one has stored. [The fix for D43](bug-d43-throttled-but-stored.md) made that assumption knowingly. Combining writes has no part in it: the marked test uses none.

**It is open.** These fixes were only reasoned:

| option | cost |
|---|---|
| The leader denies a write only after a round of heartbeats that began after the question came | Needs no clock. But with hundreds of hot keys nearly every refused retry would take a round, just when links are full. It must be judged on the scorecard |
| A successor logs no client's write until the old lease has ended | Writes would stop for up to 350 ms after every crash |
| A leader drops its lease when a connection breaks | The firewall need not break any on its side |
