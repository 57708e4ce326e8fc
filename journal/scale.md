# Scale: what 800 processes showed

The results are in [docs/scale.md](../docs/scale.md). This is how we got them. The full shape was run twice, once before the changes
below and once after, with other settings too. So each change's own figure comes from a small benchmark.

## First, count the chores

"Work follows traffic" can't be read from latencies. Nodes now count what they send by kind, and control counts the partitions reported
and the maps fetched. `heatsink bench scale` reads every member's `/metrics` around each stage. An idle table turned out to cost exactly nothing.

## The first full run collapsed

We offered 12,000 requests a second, with two threads in each process and all 600 nodes on one disk. We expected the 32 cores to manage: three nodes serve 80,000 on fewer.
A quarter of the first 18 s was not served, and 86% of the opening. Routers gave up on nodes 68,000 times, nodes on their peers 40,000 times, and memory went from 29 to 90 GB.
Tables were created at 298 a second.

The guess was wrong because nothing is batched in this shape. Every message wakes a sleeping process, which in a virtual machine costs about 175 µs
([wakeups](wakeups.md)). 72,000 pings a second are 13 cores before any request. On real machines that is 2% of a core each.

We could have halved the pings by giving a node 12 peers and not 24. We didn't: it would double the time to rebuild a real node, to suit a benchmark. The preset
now offers about 3,000 requests a second, which takes 10 of the 16 cores that the pings leave, and gives each process one thread. The second run also kept its data in memory.
It created 742 tables a second; we can't say how much of that gain is the disk's.

The profiles also showed two costs that a real fleet would have.

### Maps were fetched one at a time

Control used 1.4 cores, nearly all in gRPC and the collector. With 30 nodes, 400 fetches a second had added 0.26 of a core, or 650 µs each. An answer waits for
proof that control's term still stands, and at that rate each call had a round among the three processes to itself.

| | verdict |
|---|---|
| Answer without the proof | *Reasoned.* A deposed process could hand out a deleted table after the router had heard of its deletion |
| Give a starting router the whole catalog | *Reasoned.* Its memory and its fetches would grow with idle tables |
| **One call in flight for each router, naming all the tables that came up meanwhile; and 5 ms between proofs** | Built |

`BenchmarkControlAtScale`, 200 callers, one run each on a busy machine:

| | maps a second | control's CPU for each |
|---|--:|--:|
| one a call | 34,000 | 124 µs |
| 64 a call | 168,000 | 18 µs |

That helps when it matters most, when routers start under load. It doesn't help a router that sees 7 requests a second, whose batches hold one name. In the second run 900
fetches and 1,000 reported partitions a second still added 0.6 of a core. So **control misses its one core**, narrowly under traffic and by 64% in a rebuild.

### Every pair shook hands in full

Dialling was 29% of the routers' CPU, since 200 routers meet 600 nodes. Ordinary session tickets don't help, because each of those meetings is a first. But all members hold
one private key, so they can derive one ticket key from it and honour each other's tickets. Both ends together, three runs each on a busy machine (`BenchmarkHandshake`): 1.07 to 1.69 ms in
full, and 0.64 to 1.05 ms resumed. The rest is mostly the post-quantum key exchange, which we kept.

## Two wrong answers that weren't

**One read in 280,465** returned "a version that had not been sent". It came 2.6 s into a run, after about 1,560 writes, and carried version 9,124. The runs of this benchmark share their tables,
and each numbers its writes from 1, so it had drawn a key that an earlier run wrote. Now each run has players of its own. The check itself is unchanged.

**1,488 "no such table"** came in the last second of the first run on separate machines. The script that drove them had gone on to its next experiment and wiped the cluster. It now waits.

## From 3 to 24 machines: 56%

We first thought that the callers were too few, since no machine was fully busy. Doubling them took 24 machines from 664,000 to 819,000, but three machines rose as much, from about 143,000 to 184,000.

Counting packets showed the cause: a storage machine sends 1.0 for each request among 3, and 2.6 among 24. An outbox never waits to fill a batch, so eight times the connections means
smaller batches. The node's own CPU rose only from 36 to 43 µs, but these machines pass each packet through a tunnel, and the rest of the machine's CPU rose from 16 to 42 µs. Even so the machines were
only three quarters busy at either size, so something else binds as well. With even shares in a closed loop, the slowest of 24 machines sets the pace; we didn't measure by how much.

*Not built:* let a busy process hold each stream's batch for a fraction of a millisecond. It should cut the packets. But it would add that delay to bystanders exactly when a flood makes the process busy, and they come first.
A later design does so only when cold requests already wait: see [congestion](congestion.md).

`heatsink bench merge` had a bottleneck of its own. It sorted all samples again for each machine, and hadn't finished 46 million after 100 s. It now sorts once.

## Left as found

- **A pool calls on too many hosts.** One key at one write a second, in a table of 50 a second on 600 nodes, caused 1,400 pool messages a second; on 30 nodes, 5. About 15 hosts hold a token between them.
  We think the fan, which widens fourfold every 10 ms, outruns answers that first need a handshake, and that topping up the reserve keeps it wide. It should widen by what the answers say that hosts hold, and not by the clock.
- **Busy partitions report every second**, whether or not their load has changed enough to matter. At full load that is all of them ([capacity](../docs/capacity.md#what-breaks-first)).
- **An overloaded machine makes more work for itself.** In the first run, silence led to hanging up, and that to new handshakes.
