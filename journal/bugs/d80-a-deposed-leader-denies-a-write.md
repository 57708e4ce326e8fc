# D80: a deposed leader denies its successor's write

**How it showed.** The simulation's crowds send one write in eight ten times within 50 ms. In 4 of 400 fresh seeds, a retry was throttled after another attempt had been acknowledged. Each came within 150 ms of a firewall that rejects connections to the leader.

**Cause.** Before a router throttles a retry, it asks the leader about the write's ID, and the leader answered for as long as it held its lease. But its followers take a refused connection for a crash, and elect a successor at once.
For the rest of the lease, at most 350 ms, the old leader denies writes that the new one has stored. [The fix for D43](d43-throttled-but-stored.md) made that assumption knowingly. Combining writes has no part in it: `TestALeaderBehindAFirewallDoesNotDenyItsSuccessorsWrite` uses none.

**Fix.** A leader denies a write only once it has proved that it had no successor when the question came. Any later round of heartbeats does that, and so does any later entry that commits, which a busy partition has anyway.
Failing those, it begins a round, at most once in 10 ms. The same 400 seeds then passed, though the change reshuffles them, so the story test is the better evidence.

**What it costs.** A throttled retry waits a round trip longer, and up to 10 ms more. A partition that serves nothing else adds up to 100 rounds a second.
Over 24 seeds of the scorecard's `retries`, `failover`, `crowd-failover` and `backlog`, bystanders' refusals stayed the same, and their p99 within 3%. A storm of retries over hundreds of partitions on full links was not measured.

These options were only reasoned:

| option | why not |
|---|---|
| A round for every question | Up to 250 a second for each router and partition |
| A successor logs no client's write until the old lease has ended | Writes would stop for up to 350 ms after every crash |
| A leader drops its lease when a connection breaks | The firewall need not break any on its side |
