# Scale: what 800 processes showed

The results are in [docs/scale.md](../docs/scale.md). This is how we got them. The full shape is dear to run, and was run once for each
setting. So most changes' own figures come from a smaller benchmark.

## First, count the chores

"Work follows traffic" can't be read from latencies. Nodes now count what they send by kind, and control counts the partitions reported
and the maps fetched. `heatsink bench scale` reads every member's `/metrics` around each stage. An idle table turned out to cost exactly nothing.

## The first full run collapsed

We offered 12,000 requests a second, with two threads in each process and all 600 nodes on one disk. We expected the 32 cores to manage: three nodes serve 80,000 on fewer.
A quarter of the first 18 s was not served, and 86% of the opening. Routers gave up on nodes 68,000 times, nodes on their peers 40,000 times, and memory went from 29 to 90 GB.
Tables were created at 298 a second.

The guess was wrong because nothing is batched in this shape. Every message wakes a sleeping process, which in a virtual machine costs about 175 µs
([wakeups](wakeups.md)). 72,000 pings a second are 13 cores before any request. On real machines that is 2% of a core each.

We could have halved the pings by giving a node 12 peers and not 24. We didn't: it would double the time to rebuild a real node, to suit a benchmark. The second run
offered about 3,000 requests a second, and gave each process one thread. (Pairs without traffic [have since learned to rest](liveness.md#pairs-that-rest).) It also kept its data in memory.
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
fetches and 1,000 reported partitions a second still added 0.6 of a core. So control missed its one core, narrowly under traffic and by 64% in a rebuild ([what came of that](#control-it-is-the-calls-not-what-they-carry)).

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

## A pool that called on everyone

One key at one write a second, in a table of 50 a second on 600 nodes, caused 870 to 1,400 pool messages a second. Each host has a twentieth of a token to lend,
so no loan can take fewer than 40. We guessed that the fan, which widened fourfold every 10 ms, outran its answers. The model agreed: it sent 410 a
second on a fast network, and 2,141 when a message took 12 to 24 ms. Four changes:

- **A round is sized by arithmetic.** The pool knows the budget and the number of hosts, and so how many idle hosts have what is wanted. Widening remains, for when they aren't idle.
- **Nobody borrows part of a token ahead of need.** It spares no request its wait, and it expires.
- **The pool returns to the same lenders** once they have filled up, since a stranger costs two handshakes.
- **A slow round is waited out.** We first allowed it 40 ms. On 600 real nodes that still left 230 to 250 messages a second. From the count of pings we infer that most came from the
  first request, whose handshakes took longer than that and brought on more. Now a round that most hosts haven't answered lasts until it has been silent for 100 ms. So that
  a dead rack can't be most of a round, hosts are taken at a stride.

| in the model, three seeds | messages a second: before | after | p99 of the wait, ms: before | after |
|---|--:|--:|--:|--:|
| the one key | 410 | 71 | 21.7 | 1.8 |
| the same, 3 to 6 ms a message | 555 | 117 | 44.9 | 57.9 |
| the same, 12 to 24 ms | 2,141 | 137 | 122 | 130 |
| half that budget, on cold keys | 4,944 | 2,035 | 10.9 | 5.8 |
| 7,000 a second at once on 200 nodes, packed | 1,655 | 1,683 | 0 | 0 |
| 17,000 a second at once on 200 nodes, packed | 12,425 | 12,367 | 0 | 0 |

In the two surges no bystander waited, and the hot keys got the same share of the room. On 600 real nodes the key now causes 41 messages a second. That run's key sent ten requests
in 18 s, so it is 74 for each. Only minting such a table's tokens in fewer places could do much better, and slices are the design's.

## Control: it is the calls, not what they carry

The profile is flat: about a third in Go's scheduler, and most of the rest in gRPC and sockets. The steward is a few percent. So we went after the number of calls and commits.

- **Directories wait for reports.** By our reading of the code, each move sent two of them to a dozen nodes, each in a call of its own. They now ride on the answer to the node's next report.
- **A crowd shares commits.** The rest after one grows with its callers, up to 20 ms, and also follows a rebuild's writes. Under such a crowd a router's first request to a table waits that much longer.
- **Watchers are answered together**, every 1.9 s, and share one proof.
- **Load and size are reported when they have moved**, by a quarter, and otherwise every 10 s. That took 1,372 reports a second to 612. It saves little here, and is meant for full load.
- Control now has the other roles' limit of eight threads.

| control's cores | before | after |
|---|--:|--:|
| 150 nodes, 340 maps a second | 0.47, 0.51 | 0.34, 0.35, 0.44 |
| 150 nodes, rebuilding | 0.65, 0.49 | 0.41, 0.46, 0.43 |
| 600 nodes, 1,130 maps a second | 0.88 | 0.90 |
| 600 nodes, rebuilding | 1.25 | 0.99 |

**At 600 nodes it gained nothing under traffic**, and at the preset's present rate, with 1,590 maps a second, control uses 1.04. We think that is because the old build kept the machine nearly full, where waking a thread is cheaper: on a fuller machine the new build
used 0.5 to 0.8 cores for 2,000 maps a second or more. What is left is one call for each first meeting of a router and a table, and these routers see too few requests to batch them. Two threads were no better than eight, in one run each.

*Not built:* answering a first fetch without the proof, if control is no further behind than the router's own watch. A deposed process could then hand out a table that had been deleted and made
again, and a client would be told that it doesn't exist.

## The collapse didn't come back

We meant to damp the loop of silence, hang-ups and handshakes. First we added `--flood`, to see it. We couldn't make it happen again, so nothing was damped.

| 600 nodes on one disk, one run each | first run | now |
|---|--:|--:|
| not served, of an opening at 12,000 a second | 86% | 2.4% |
| "a peer is down", of which the 30 killed nodes explain about 750 | 39,923 | 785 |
| memory at most, GB | 90 | 42 |

At 40,000 a second the machine went on serving 4,400, or 5,700 with the data in memory. No peer was given up. The rest were never sent, since a generator has at most 4,096 requests out, so this
says nothing of clients without such a bound. After the flood nothing was refused, but the generators' own backlog took long to clear: 14 s later the p99 was 2.2 s on the disk, and 128 ms in memory.

We can't say which change cured it. Resumed handshakes, batched fetches and resting pairs all came between. The first run also logged 962 stalls of its disk, and these logged none. On 150
nodes, the build from before the resting pairs didn't collapse under a flood either. Hanging up still costs handshakes, so a disk that stalls for everyone might bring it back.

## Long waits across zones

The first runs across three zones had bystanders wait 991 ms, and 6.4 s under tenfold retries, and one crash took 500 ms to get over. To tell the machines' stalls from ours, a small separate program ran on each
machine. It slept 2 ms at a time, synced a file, echoed UDP packets to the others, and read TCP's counters, and logged whatever was late. We ran everything three more times, on three sets of machines.

- **The network stalls by itself.** Echoes took 100 to 620 ms, on one path or a few, also while no load was running. The disks never stalled. In the last set, the tournaments had six seconds with waits over 100 ms, and five
  began with a late echo between a load machine and a router. The sixth, of 197 ms, is unexplained. The 991 and the 500 ms didn't come back (nine crashes took 48 to 99 ms), so that they were such stalls is likely and not shown.
- **One load machine couldn't send 110,000 attempts a second.** Its tunnel dropped 15% of its packets, and its TCP timed out up to 21,000 times a second. Five timeouts in a row, doubling from 0.2 s, are 6.2 s, which
  fits the 6.4. A router can't answer within 5 s what hasn't reached it. With the same load from three machines, the longest waits were 37 and 191 ms.
- **One kind is ours, and isn't mended.** In all twelve failover runs whose waits we listed, 4 to 20 requests for keys that aren't hot waited over 100 ms, and up to 0.9 s, in the surge's first two seconds. That is long before the fault, and the probe saw nothing.
  There 300 hot keys share one partition that may not split, so we think that these wait at its ceiling while the hot keys are still being told apart. None was refused.

## Left as found

- **A request to a quiet cluster costs about 3 ms of CPU**, nearly all of it in waking processes. A fifth of that is the Go runtime's monitor thread, which each first system call wakes.
  Raw system calls on the sockets should avoid it, but that thread is also what preempts a long goroutine. Not tried.
- **Tables are reviewed on a grid of 50 ms**, so that a node with 25 tables in use wakes 20 times a second for them, not 100. The machine was too noisy to show the gain.
- **The tournament's p99 ratio on this machine is mostly noise.** The quiet table's moves with the bystanders', and single openings range from 0.3 to 3.9. We didn't find what stalls.
