# F13: floods slow the requests beside them

This bug is partly mended. Bystanders' p99 should rise at most 1.1 to 1.2 times. It rose about twice under the tournament's `retries`, and 6 to 13 times beside another table's `batches`.
[Performance](../../docs/performance.md) has the present figures, and [a later look](../what-floods-cost.md) at indexes, transactions and batches corrects some of the guesses below.

Those here are from a 32-core virtual machine that ran nothing else, with 2 to 4 s of calm, 6 s of surge and seed 31. Each is one run, and **one build's runs differ by a third**, so they chose what to keep and prove little more.
Times are the p99 of bystanders' reads in the surge, where the calm's is 2 to 3 ms.

## The store, or the machine?

The benchmark already gives routers, nodes, the bystanders' generator and the surge's generators cores of their own. What they still share is the host: its caches, its disk, and probably two threads of each core.
To see that alone, we ran `retries` on 20 cores, and a cluster with no surge on the other 12. The calm cluster's p99 rose 1.53 and 1.14 times. So **a ratio of 1.2 can't be shown for `retries` on one machine**, where that storm keeps 18 cores busy.

## Where the time went

Mean ms of the slowest 1%, from the `Server-Timing` header, before any change. These are reads, but for the index's rows.

| | socket | router | network | queue | tokens | disk | log | execute |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| calm | 0.6 | 0.2 | 1.0 | 0.1 | 0 | | 1.2 | 0.1 |
| `twice` | 0.9 | 0.2 | 1.5 | 0.1 | 0 | | 1.3 | 0.1 |
| `retries` | **3.4** | 0.7 | **2.8** | 0.4 | 0 | | 1.5 | 0.1 |
| `crammed` | 1.1 | 0 | 0.3 | 0 | **228** | | 0.9 | 0 |
| `batches` | 1.4 | 0.7 | **15.1** | 0.9 | 0 | | 3.8 | 0.3 |
| `huge` | 1.2 | 0.2 | **3.7** | 0.3 | 0 | | 1.8 | 0 |
| a crowd's `counter` | 0.8 | 0.2 | 0.9 | 0.1 | 0 | | 1.8 | 0 |
| an index's `flood` | 0.4 | 0.2 | 2.6 | 2.0 | 0 | **4.9** | **3.5** | **6.4** |
| its `backfill` | 0.2 | 0 | 0.8 | 0.5 | 0 | 1.1 | 2.1 | 1.1 |

So `crammed` is a matter of [ranking](f9-bystanders-that-wait.md), and not of scheduling. Our first guess for the rest was the collector. With it off, `retries` had 6.3 ms against 6.5, and `twice` 3.6 against 3.4.

## A storm of retries

Refusals were already written last. But a router can't know that a request is hot until it has read it and checked its signature, and sockets were read in the kernel's order.
So a bystander waited behind the storm twice: once as a request, and once as its node's reply. And each burst of refusals started every loop that the router may have.

Now a connection whose last request was refused is read after the others, and 16 waiting refusals count as one piece of work in deciding to start a loop. Nothing is held back while a loop is free.

| | `retries` | `retries,sdk`, whose bystanders share the storm's connections |
|---|---|---|
| Before | 8.1, 5.8 | 5.6, 4.3 |
| Only fewer loops for refusals | | 4.9 |
| Both, with unread connections counting a sixteenth too | 3.7, 3.6; later 4.4, 3.9 | 4.1, 4.1 |
| **Both, with those counting in full** | 3.8, 3.5, beside the later two | 4.0, 3.7 |

These were tried on top of the third row, and left out (`experiments/floods`):

| | `retries` | why not |
|---|---|---|
| Inquiries every 12 ms, not 4 | 4.0, 3.8 | No gain. By itself it gave 3.8, in one run |
| That, and short time slices on nodes | 3.7 | No gain |
| That, and a new loop for each waiting piece of work, not each fourth | 3.0 | The calm gains as much, so the ratio stays, and nodes take a quarter more CPU |
| That, and three loops, 64 refusals to a piece and less spinning for the lock | 5.2, 4.5 | Hot keys waited up to 451 ms |

**A refusal is no cheaper.** Half of the router's time in the storm is in system calls, and no function of ours takes over 1.2%. Allocating takes 2.3%.

## Batches and huge requests

There were three causes.

1. A router decodes entries much faster than nodes serve them, and the excess waited in the streams' sockets, where nothing can pass it. Now four large batches are on their way at a time ([`pacing.go`](../../internal/router/dynamo/pacing.go)).
2. The bound on [waste](../../internal/router/dynamo/waste.go) counted only replies. Whenever there was room for one batch, all 512 callers got in. Near the bound, requests now count as waste while they are under way.
3. Callers that ask again at once kept 7.2 of the routers' 8 cores busy with refusals. A refusal for waste now takes 20 ms, which left 2.3.
   We had [rejected holding refusals](../tail-latency.md) for hot keys, since that ties up pooled connections. This applies only to the large requests of a table that has thousands of entries refused each second.

| | `batches` |
|---|---|
| Before | 17.4 |
| Four at a time | 7.6 |
| And a quarter of the waste, with the changes for retries | 5.3 |
| And the second and third fixes, which weren't measured apart | 3.8, 3.6 |

What is left is mostly the first second, in which 512 connections open and send 51,200 entries.

**Pacing is a trade.** With a budget and a ceiling that refuse nothing, and 64 callers:

| at a time | keys read a second | others' p99 |
|---|--:|--:|
| any number | 409,000 | 14.3 |
| 8 | 305,000 | 10.6 |
| 4 | 191,000 | 5.2 |

We took four, and pace only while the router has had a call for one item in the last second.

`huge` had another cause. Its deletes have 2 MB of values and cost one unit, so a budget of 200 could let 400 MB a second through the streams. Prices must be DynamoDB's, so such a write now counts as waste even if it is served.
That took 6.0 ms to 4.3 and 4.6. Its refusal was then made to take 250 ms, which took the routers from 3.0 cores to 1.2.
We also gave threads that do costly work a longer time slice, so that the kernel would let a waking loop preempt them. The host was overloaded in the only runs of that, so it is unproven, and was left out.

## Indexes

A flooded index key was either open or shut for 50 ms at a time, so its writers came in pulses at the flood's full rate. It now gets a ration. In the unit test, the largest pulse fell from eight times what drains to under twice.
**No gain was shown on real processes:** on a quiet host the ratio was 3.8 in one run before, and 7.3 in one after, with another seed and other changes. An earlier set of three had 7.6.

That does nothing for the flood's first half second, in which all 25,000 writes a second are within the table's budget, and are served. They wait for the same thread, log and syncs as the table's other writers.
A write with an index is slower than one without for a like reason (reasoned): it causes up to two more log entries, which share the nodes' syncs.

### The refusals are the cost

We had taken the served writes for the cause. So we cut a run of `bench index --preset flood` at `f29d5ffe` into parts, and ran three variations ([the patch](../../experiments/floods/index-flood.patch)). Each is one run, and the times are of the other writers, in ms.

| | the flood's writes served a second | median | p99 | the store's cores |
|---|--:|--:|--:|--:|
| calm | 0 | 2.4 | 4.5 | |
| the flood's first half second | 24,700 | 14 | 187 | |
| from 1 to 2 s, while the queue drains | **0** | 7 to 8 | **28 to 30** | |
| from 4 to 6 s | 4,100 | 7 | 20 | |
| all 6 s | 5,200 | 7 | 76 | 14.2 |
| only 4,500 a second are offered | 4,400 | 2.8 | **5.8** | 8.7 |
| all 25,000, rationed from the start | 3,500 | 7 | 22 | 13.8 |
| all 25,000, over 5,000 index keys | 25,000 | 37 | **155** | 14.2 |

- **The writes that the hot key is served cost others little**: alone they give 1.37 times the calm p99.
- **The 20,000 refusals a second take about five cores.** A write's index key is known only once its leader has admitted it, looked for its ID, read its item and evaluated it. The flood is spread over 20,000 items, so none is hot, and routers shed nothing.
- The store takes 14 cores in every case with 25,000 writes, so we take its nodes to be out of CPU. A profile has no one culprit: shards' turns are 48%, of which writing to the store is 13, and evaluating is 8%.
- **The same load with no hot key is worse.** It is within the table's budget, and more than this machine serves quickly.

**Rations from the start** would remove most of the first second's peak, but leave over four times the calm p99, serve a third less, and refuse bursts that the queue now absorbs. They were left out.

**Without rations**, in runs that alternated on seeds 61 to 63, the ratio was 5.5, 7.1 and 8.3, against 30.4, 4.4 and 5.7 with them. The host withheld CPU in all, and most in the first pair.
That shows nothing either way, since the builds differed as much in the first half second, before any ration applies. They stay, for the bound on pulses that their test shows.

What would close the gap is a refusal at the router (reasoned). A router can see a `PutItem`'s index key, but not that of an `UpdateItem` that only sets a score, which is how most leaderboards are written. We did not build the half that would help only the benchmark.

### Two more designs, and a ceiling of 10,000

These are one run each of `bench index --preset flood`, with 8 s of flood, on an idle machine, once [writes were evaluated in their own turn](../a-third-off-the-nodes.md). The calm's p99 was 3.8 to 5.2 ms. The last columns are the mean of the slowest 1%, in ms. No answer was wrong.

| | others' p99, ms | ratio | network | queue | disk | log | execute |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before, on a noisier host | 25.7 | 6.4 | 3.1 | 3.1 | 6.6 | 6.2 | 10.4 |
| As it is | 21.5 | **4.1** | 2.6 | 3.5 | 11.2 | 5.2 | 3.1 |
| Lone entries of denials every 100 ms, not 15 | 17.6 | 4.7 | 3.1 | 2.8 | 8.3 | 5.2 | 1.5 |
| Rations after 30 ms, not 500 | 13.9 | 3.4 | 1.8 | 2.2 | 7.8 | 4.4 | 1.6 |
| Both | 9.9 | 2.6 | 1.7 | 1.7 | 5.8 | 3.7 | 1.7 |
| As it is, at a ceiling of 10,000 | 14.0 | 3.6 | 2.4 | 2.0 | 5.6 | 3.8 | 1.7 |

An earlier set on a noisy host had 37.2, 19.3, 17.9, 77.5 and 27.2 ms for the last five rows.

**At a ceiling of 10,000 the whole flood is served**, and others still slow 3.6 times. So what remains is 25,000 writes a second on one table's threads and on one disk that six nodes share, whether or not they are refused. The longest wait is now for the leader's own sync.
**Neither design reaches 2, and [both were left out](../../experiments/floods/rations-and-denials.patch).** Later denials hold clients' connections several times as long, which [has starved bystanders in pools](../checking-every-throttle.md). Early rations refuse bursts that the queue absorbs today.

Three later pairs on an idle machine, with 8 s of flood, had ratios of 3.5, 3.6 and 3.2 at `ce27a20c` (13.2, 14.6 and 16.7 ms), against 3.3, 3.7 and 4.3 at `aec8214f` (16.2, 15.1 and 19.7 ms). So most of the fall from 7.6 came before `aec8214f`, or from the machine.

Beside `batches` at a ceiling of 10,000, others' p99 rose 2.2 times in one run. The extra time was in the network, the log and the router, and not in the nodes' queues. Two designs were tried for that later, below.

### At production's ceiling, three times each

These are ratios of others' p99 to the calm's, at a ceiling of 10,000 on an idle machine, with 3 s of calm and 5 s of surge, on seeds 851 to 853. No bystander of the storms or the batches was refused, and no answer was wrong.

| | ratios | where the slowest 1% lost their time |
|---|---|---|
| `index --preset flood` | **5.8, 4.4, 4.3** | 5 to 8 ms more for the disk, 3 for the log, 2 on the network, and 1 to 6 in the queue |
| `neighbour --preset batches` | 1.9, **2.1**, 1.7 | About 1 ms each in the router, on the network and for the log |
| One batch at a time, not four | 1.6, 1.8, 1.8 | The router's part falls to 0.3 ms |
| A burst of waste of 1 s, not 4 | **2.2, 2.0**, 1.8 | As it was |
| `tournament --preset write-storm` | 2.5, 1.9, 1.6 | 1 to 3 ms waiting for the client's pool, and up to 2 for the log |
| The same with 10 keys and 5 pools | 1.8, 1.6, **14** | 3, 8 and 43 ms waiting for the pool, and under 1 ms more anywhere else |

- **Batches are at about the target of 2.** One at a time gains less than runs differ by, and fewer at a time cost batches throughput, so neither design was kept.
- **The flood is as it was**: all of it is served, on the disk and threads that its table's other writers use.
- **In a storm of writes the store isn't slow. The pools are full**, since each throttle holds a connection while it is checked. Seats can't help, as those requests are already being refused. [Three ways to shorten the check](../checking-every-throttle.md) have been tried, and denials logged ahead of time have not.

## Crowds

A crowd's answers and connections now wait with the refusals. **No gain was shown:** `counter` had 3.1 ms before, and 3.0 and 3.3 after; `top-100` had 2.5, and then 2.8 and 2.5.
We kept it since it is the same rule. What is left is probably the leader's one thread for the table, which admits and answers 10,000 writes a second.

## With the other changes of the release

On the seed that they were chosen on, the changes for retries gave ratios of 1.35 and 1.43. **That gain did not show on fresh seeds**, in a build that also [naps between packets](../cheaper-nodes.md) and logs each answer to an inquiry.
These are seeds 841 to 843, with the builds in turn:

| `retries` | ratio | p99, ms | of the slowest 1%: socket | log |
|---|---|---|---|---|
| `1e091b4` | 2.37, 1.52, 1.52 | 7.6, 4.3, 4.0 | 3.5, 1.4, 1.3 | 2.0, 1.5, 1.4 |
| `99f4aa9` | 1.89, 1.84, 1.81 | 4.9, 5.2, 4.9 | 0.7, 0.5, 1.5 | 2.7, 3.3, 2.1 |
| With inquiries every 10 ms | 1.82, 1.84, 1.62 | 5.7, 4.9, 5.0 | 0.6, 0.8, 0.8 | 3.7, 2.8, 2.6 |
| And without the rule that a loop works alone for its first 400 µs | 1.79, 1.63, 1.58 | 4.8, 4.4, 3.8 | 0.6, 0.9, 1.0 | 3.0, 2.1, 1.9 |

So the wait has moved from the routers to the nodes, where a strong read is confirmed. The 400 µs rule was taken out. The logged answers are the likely rest, but were not timed apart.

The runs that were to confirm this, at `f0104e1`, had a starved host: `retries` gave 14.9, 3.1 and 3.5, and without naps 4.3, 3.3 and 7.7. They decide nothing. In the most starved of them some of a crowd's `counter` also failed. No bystander was refused in any.

## Tests

Each rule has a test of its order or its bound. `TestAnotherTablesBatchesDoNotSlowQuietTables` runs the benchmark on real processes, and is still marked as expected to fail.
`TestARepairKeepsTheTailOfASlowDiskFromItsStart` is marked too: on a modelled disk of 50 MB a second, a repair's first 2 s take that minute's p99 up to 7% past its limit.
The tournaments have no such test: [it takes many openings](../intervals.md) on an idle machine to tell such ratios apart.
