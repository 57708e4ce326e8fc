# F16: leaders flapped on and off a node whose link stayed slow

This is fixed by [probing with ballast](../slow-nodes.md). The first fix, below, has been removed with its tests.

**How it showed.** A tester found it on real processes. Three nodes with 18 partitions took 400 requests a second, and one node's link was capped at 250 kbit for 85 s.
That node gave up its leaders within 3 s, and all was served. Some 10 s later control gave it four to six again, its link overflowed, and it gave them up again.
That came six times, with 2,611 requests refused, of which only 146 belonged to the onset. Nothing was lost, and no answer was wrong.

**Cause.** A node that leads nothing keeps up, so after 5 s it stops saying that it is slow. Control spared a node for a minute only if control itself had taken leaders from it.
Of one that had given them up by itself it remembered nothing.

**The first fix.** Giving such a node leaders is a trial, and control backs off when one fails. If the node is slow again within a minute of getting them,
it gets none for the sake of balance for a minute, then 2, 4 and at most 8. A minute of keeping up with them clears the record. Three things are as before:

- A node that was slow once gets its leaders back at once, which [F12](f12-slow-recovery.md) needs. So does one that says so twice with no trial in between.
- Nodes that can't keep up may still give it leaders.
- If half of the running nodes are being backed off from, the cause is shared, as when all are short of cores. Every record is then cleared.

| the tester's case, one run each | times that the node gave up | refused | waits over 1.5 s |
|---|--:|--:|--:|
| before, seed 1 | 6 | 2,611 | 1,011 |
| before, seed 7 | 5 | 3,242 | 1,461 |
| after, seed 1 | 2 | 596 | 191 |
| after, seed 7 | 2 | 681 | 500 |

In the last, control happened to relieve the node at the onset, which spared it for a minute by the older rule. So that run says little of the fix.
With the link slow for 150 s, the node gave up three times, 14 and 71 s apart, and 168 requests were refused. It had its leaders back about 70 s after the link had recovered.

**Cost.** A node that failed trials leads less than its share for up to 8 minutes after it has recovered. The record is in memory, so a newly elected control process starts again from the first trial.

## What that left

Each trial that fails still has requests refused or kept waiting for 5 to 10 s, as the onset does.
A trial that costs clients nothing would have to load the link with something other than their requests.

Giving leaders back one at a time was not tried. We reasoned that it would stop at a load that the node can barely not carry, where it is [least sure to give them up](f12-slow-recovery.md#a-link-that-stays-slow).
Elections, new tables and the gathering of leaders for a merge take no notice of the backoff.
