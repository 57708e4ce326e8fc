# Finding the trouble

## The problem

Tried as a new operator would, the console failed three ways. A table with 96% of its writes refused was "Healthy", and ranked below an untroubled one.
During an outage every table was green. Twenty seconds after a storm nothing remembered it.

All three had one cause: control knew only what leaders had *admitted*. A refusal lowers that figure, and a partition with no leader reports nothing.
Everything else was recorded for one table at a time, and only while somebody looked.

## Who counts

The first two options were only reasoned about.

| option | for | against |
|---|---|---|
| Leaders add refusals to their reports | The reports and the counters exist. | They see what routers shed only as an estimate, and what routers refuse for waste not at all. In an outage there is no leader to count. |
| The router that is asked asks all the others | It works without control. | 200 calls for each look, routers don't know each other, and somebody must still keep the history. |
| **Routers count, and report to control** | They see every answer once, as the client got it. The same report shows that a router is alive, and its version. | An addition on the request's path. Nothing is recorded while no control process is elected. |

A request adds one to a counter of its table. The first addition of a second puts the table on a list, so 30,000 idle tables cost nothing.

**Keys.** The first idea was a sample of all requests into a heavy-hitters sketch. The sums ruled it out: at 200 routers and 10 million requests a second, a key with 5,000 is one
request in 2,000, and a sketch of a few hundred entries loses it. But leaders have already found the hot keys, and have told routers, which stamp their requests.
So only those are counted by key. A fixed sample would be noisy for a small table and costly for a large one, so the nth request of a second is taken with weight 1 + n/256,
and one chance in that many. That is exact up to 256, unbiased after, and takes the lock about 2,000 times for a million requests.

**Order.** Ranking by the number of refusals would repeat the original fault: a tournament's million hot-key refusals would bury the small table that is over its budget.
Unavailability comes first, then refusals of keys that aren't hot, then hot keys.

**Speed of news.** A request in an outage waits up to 4 s for its answer, and control gives a node 3 s. Both are too slow for "within 2 s", so a router also reports the partitions
for whose leader requests have waited 250 ms. A table that nobody is using still takes control's 3 s, or a second or two more if it was the followers that died.

Four real clusters of three nodes, on a shared machine, asked for their status every 50 ms:

| until the status showed | took |
|---|---|
| a storm's refusals and its key, from its first request | 1.4 to 1.6 s |
| tables in use as unavailable, from the killing of two nodes | 1.0 to 1.1 s |
| an idle table as unavailable | 2.1 to 2.5 s, which misses the 2 s |

The console asks once a second, so it can be that much later.

## Where the history lives

A file on each control process would need its own replication, and a table in the store itself would be unreadable in just the outage that it is to explain. So each minute is a record
in the catalog, rewritten every 5 s while something happens. Calm writes nothing. A minute is cut to 40 tables, 20 keys and 12 events of each kind: a test holds it under 20 KB with names of 64 bytes,
so a day of unbroken storms is under 30 MB, which a new controller must load. That load wasn't measured.
Events have a quota for each kind, since a rebuild's moves would otherwise crowd out the one split that mattered.

## Cost

On a shared machine with four times as many runnable threads as cores, one run each, so these are upper bounds:

| | |
|---|---|
| counting a cold key's answer, and a hot one's (`BenchmarkCount`) | 16 ns and 46 ns |
| control, for a second of full reports from 200 routers over 30,000 tables (`BenchmarkTrouble`) | 31 to 60 ms |
| adding those up for a look, which is done twice a second at most | 105 ms; 195 ms while it sorted every table to find the top 20 |

Both of control's figures are spent under the controller's lock. No real cluster of that size was run.

## What looking showed

- In the first screenshot of an outage a hot key's unavailable requests were violet, the colour of refusals. A key's refusals now count only limits.
- Red had meant refused and also down; blue meant refused on the map, bystanders in the charts, and links; and the heat map's ramp ran through the colours of borrowing and of failure.
  Each colour now has one meaning, written beside it in `console.css`, and the ramp has one hue.
- With wrong secrets the router's log and `/readyz` were right at once, but `heatsink status` still blamed control: the router made each try wait 2 s for keys, and the command ran out of time
  and dropped the reason. Such a router now answers at once.
- The Grafana dashboard's series are checked against a running cluster by a test. It has never been opened in Grafana.
