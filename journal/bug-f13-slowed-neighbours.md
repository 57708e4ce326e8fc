# F13: a surge slows bystanders up to twice, and another table's batches 13 times

This bug is open. Bystanders' p99 should rise at most 1.1 times in a surge, and a quiet table's 1.2 times beside a noisy one.

**How it shows.** [On a machine that ran nothing else](../docs/performance.md), the ratio was 1.5 to 2.0 under the tournament's presets `retries` and `sudden`, and 13 under `heatsink bench neighbour --preset batches`.

**Cause.** Only partly traced. In the tournaments a quiet table slows as much as the bystanders do, and the extra time is mostly outside the nodes.
In one rough run of `batches`, with the whole cluster on two cores, the ratio was 24, and 19 of 30,116 quiet requests were refused. The slowest reads spent some 710 of their 840 ms in the router.
So the likely cause is the routers' cores, on which a batch of 100 keys costs much before anything is refused.

The simulation doesn't show it: there the ratio is 1.02 under both presets, since no request waits for a router's cores.

**What was tried.** Nothing since [the work on the router's CPU](router-cpu.md) and on [the tail](tail-latency.md).

**Test.** `TestAnotherTablesBatchesDoNotSlowQuietTables` runs that benchmark on real processes, and is marked as expected to fail. The tournaments have no such test: [it takes many openings](intervals.md) on an idle machine to tell such ratios apart.

## Indexes

A flooded key is now given a ration of writes.
