# F108: a few bystanders are throttled as a cluster recovers from a power cut without one node

**Found by** CI, in `TestTorture/a_member_stays_down`.

**How it showed.** After `trust-disks`, 2 to 6 quiet players' writes waited about 3.5 s, and were then refused as `table-budget`. No other promise broke. The case failed in both runs at `f34440c4`, and once on a branch whose main addition was the escrow. It passed in both at `27c4f313`, and in both at `c780d16c`, which has the escrow.

**Cause**, from the history of a failed run, one of six that shared four cores. A router with no keys held every request for 2 s, however long it had been waiting for control. When the keys came, three routers let 2 s of all traffic go at once. The table's budget needed over 2 s to work that off, and the oldest requests had only 1.5 s of patience left. The two that were refused had been sent 1.9 s before their router got its keys.

[The escrow](../escrow.md) only made that visible. With a node down, routers get their keys 3 s after control's election, and by then the checker no longer excuses refusals for the partitions' outage. Our guess that clients' retries were to blame was wrong.

**Fix.** The 2 s count from the router's start, which is the gap that they are meant to bridge. After that, a router with no keys holds a request for 250 ms, so at most that much piles up.

We kept the escrow's 3 s, which guard against a keeper whose disk has gone back with the catalog.

**Cost.** A request that reaches an unready router between 250 ms and 2 s before its keys do gets a 503, where it was mostly served. A router that gets its keys just 2 s after its start still lets as much go as before, as routers do after a failover ([F9](f9-bystanders-that-wait.md)).

**Tests.** `TestARouterThatWaitsLongForItsKeysPilesUpFewRequests`. The torture's case has lost its mark, and is otherwise unchanged.
