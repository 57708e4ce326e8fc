# A third off the nodes

**Result.** At the peak a request costs the nodes about 15% less in [the last comparison](#all-of-it), and cost 28% less in longer runs before it. In production's shape **nothing was gained that shows, where the target was a third**.

## The problem

On one idle machine, the prototypes of [the first trial](gathered-writes.md#what-is-left) took 28 to 31 µs of the nodes' CPU at the peak, and the product 45 to 53. Their routers were alike. So all of the lost gain was in the nodes.
A profile at the peak put 39% in the store, in five parts, and nothing else over 6%:

| | % of the nodes' CPU |
|---|--:|
| Flushes and compactions | 13 |
| Draining gathered writes into the memtable | 5 |
| Reading items that the cache had dropped | 5 |
| Committing to the ring's index and the layer | 4 |
| Looking for request IDs that are new | 4 |

The savings that had been left out were each within the noise, and together most of the gap. Longer gathering had never been timed.

## What was built

**A filter of all request IDs** (`disk/known_ids.go`). The trial's never forgot. We had planned one for each volume, dropped with it. But each partition turns its volumes at its own time, and splits and merges move them, so the store would have had to know partitions.
Now a scan in the background fills a new filter once the old one is full. The new one gets every write from before the scan begins, and none is begun while a snapshot's IDs are out of sight. The same scan makes the first filter of a run, so a start doesn't wait for it.
It replaces the filter of unflushed IDs. It takes about 6 bytes for each ID, and at most an eighth of `--cache`. A production node would scan its 4 million IDs about once in an hour and a half (calculated).

**Writes are evaluated in their own turn** if the item is cached and the filter says that the ID is new. The job runs against a reader that knows only what is absent, and is handed out as usual if it asked for anything else. Inquiries go the same way. In the simulation, every other machine of a seed with faults does so.

**The item cache has no pointers, and is twice as large.** Entries lie in chunks, and a map leads from a key's hash to its place. Our first version appended each new value, and its misses didn't fall at all in the profile: the hot items' rewrites pushed the others out within seconds. Values of the same length are now renewed in place.
The trial's cache was eight times as large, and the benchmark's items happened to fit. A third of them, which is what one node leads, fit this one too. So its gain is smaller for a larger working set.

**Writes gather for 250 ms or 4 MiB**, and not 100 ms or 1 MiB. A busy item is then inserted, flushed and compacted fewer times. A batch that bypasses the layer waits for a longer drain, but only one of over 1 MiB now does.

The builds that are timed below also [confirmed reads outside the library](reads-outside-raft.md), unless they say otherwise. That was taken out again.

## Each change by itself

`bench peak --parts peak --cores 6 --generator-cores 4 --duration 10s`, three builds side by side on an idle machine, in three rounds, with [switches](../experiments/cheaper-nodes/third-switches.patch). The machine's speed drifted by a tenth, so the figure is the nodes' CPU over that of the same run's router, which no switch touches. No answer was wrong.

| | nodes over router | alone |
|---|---|--:|
| Before | 1.19, 1.14, 1.14 | |
| Reads outside Raft and the new cache, with no filter of IDs at all | 1.07, 1.09, 1.04 | |
| With the filter | 1.00, 0.94, 0.93 | −10% |
| **And writes evaluated in their turn** | 0.97, 0.91, 0.90; again 0.92, 0.90, 0.93 | −4% |
| The same with the cache's old size | 0.99, 0.98, 0.99 | the size is −7% |
| **The same, gathering 4 MiB** | 0.84, 0.85, 0.81 | −9% |
| The same, compacting at four layers and not two | 0.84, 0.84, 0.88 | −7% |
| Both | 0.80, 0.84, 0.82 | |

The filter's 10% is over no filter, and not over the one that it replaced. **Later compactions were left out**: they add nothing to the longer gathering, each `Query` would search more layers, and in a run this short they may only put the work off.
The switch gathered for a second, but at the peak it is the size that ends a gathering.

## Production's shape

`bench peak --preset nodes --routers 20`, likewise. Each node has production's 2,500 requests a second.

| | nodes' µs for a request | their wake-ups |
|---|---|---|
| Before | 428, 434, 441 | 3.3, 3.1, 3.2 |
| Reads outside Raft, with no filter of IDs | 434, 434, 434 | 3.2, 3.2, 3.3 |
| With the filter and the larger cache | 422, 423, 429 | 3.3, 3.3, 3.2 |
| **And writes evaluated in their turn** | 417, 420, 425; again 421, 415, 422 | 3.2 to 3.4 |
| And longer gathering | 422, 420, 421 | 3.2 to 3.4 |

## All of it

`aec8214f` and the finished build ran in turn for 6 s, with the three loads side by side. The latter has the router's changes too. The host withheld much CPU from the first run of `aec8214f`. No answer was wrong.

| nodes' µs for a request | `aec8214f` | after |
|---|---|---|
| The peak, on six cores | 56.0, 48.1, 43.8 | 41.1, 36.9, 40.9 |
| and requests a second | 49,117, 57,581, 65,222 | 61,643, 69,675, **64,293** |
| `--preset streams` | 875, 770, 732 | 787, 750, **793** |
| `--preset nodes --routers 20` | 405, 441, 430 | **438**, 431, **437** |

The preset's own 200 routers were not run.

## What stands in the way

At production's rate a node's CPU is elastic: whatever a turn saves makes the next batch smaller. The same build took 292 µs with 1.2 wake-ups on a starved host, and 412 with 3.1 on a quiet one. This is one profile of that shape on an idle machine:

| | % of the CPU | % of the switches between threads |
|---|--:|--:|
| Sockets, TLS and encoding | 28 | 11 |
| Syncs, with their stamps and the syncer's wake-ups | 18 | 39 |
| Go's scheduler, and the loops' sleeps | 15 | 40 |
| Raft, and the groups' turns | 17 | 4 |
| Admitting, evaluating, applying and committing | 15 | 3 |

So even with no store at all, a third would not be saved. A fifth of the switches follow goroutines that end, which are extra loops and tasks that have stepped aside. **That is the next thing to trace.**

[Three changes to syncs](../experiments/floods/rations-and-denials.patch) had one or two runs each, beside a build without, most of them on a starved host. `O_DIRECT` with `O_DSYNC` saved 3 and 6%. Letting the syncer's thread play the turn that follows saved 1 and 3%. Syncs 1 ms apart saved nothing. None was kept on so little evidence.
