# Scale: what 800 processes showed

The latest results are in [docs/scale.md](../docs/scale.md), and [one cell on separate machines](one-cell.md) says how we got them. This page has the runs before cells. The full shape is dear to run, and was run once for each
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

(It [did later](#the-collapse-came-back), on separate machines.) We meant to damp the loop of silence, hang-ups and handshakes. First we added `--flood`, to see it. We couldn't make it happen again, so nothing was damped.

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

## Production's load, on separate machines

A record of every attempt would be 12 GB, so `bench fleet` checks answers on each machine and merges histograms. The machines are [described below](#the-machines). These are all the runs, one each.

| | size, and requests a second | what differed | result |
|--:|---|---|---|
| 1 | a tenth, 151,000 | two threads a node, and a slower disk | Calm p99 253 ms. Fell apart in the router restarts, with 39 "wrong answers". Both were the benchmark's faults |
| 2 | the same, no faults | eight threads | Calm p99 173 ms, and 2.1 times that in the surge. None refused |
| 3 | the same | batches held for at most 2 ms, not 8 | p99 2 s, and 9% of bystanders refused in the calm |
| 4 | the same, all faults | the benchmark mended | [Below](#runs-4-and-7) |
| 5 | a tenth, 75,000 | tables created while nodes were still joining | Two thirds of all attempts not served, hot ones included. No report |
| 6 | full, a ramp to 1.5 million | | Collapsed on the ramp. Routers' CPU ran away at about a million offered. The generators hadn't finished 35 s after the end, so there is no report, and its answers count as unchecked |
| 7 | full, a ramp to 500,000 | a new cluster on the same machines | Refusals from 380,000, and collapse at 500,000. [Below](#runs-4-and-7) |

**Run 1.** The generator's stand-in for a load balancer sent an unanswered write to a second router. If that one refused it, the write was recorded as refused, though the first try might have taken effect, and a read of it was condemned.
It is now recorded as unknown, and the check is unchanged. We didn't trace the 39 one by one: all were of that kind and came after the first such time-outs, and runs 4 and 7 had none.
The stand-in also kept thousands of dead connections to a restarted router, and shunned it for each in turn. When its neighbour restarted too, the load went to other machines and swamped their network.

**Run 3** tested a wrong guess, that the 8 ms for which a congested node holds a batch kept the congestion going. But it had run 5's flaw in a mild form (432 to 691 replicas a node), so it doesn't show how much the holding helps.
A node's profile at that load is flat: 22% in system calls, 8% in the memtable, and nothing else of ours above 1% by itself. We found nothing cheap to gain, and changed nothing in the store.

**Run 5.** Replicas were placed on the nodes that had joined, which to judge by their CPU were mostly of one zone. Two minutes later most of the others had about 210 each, where 550 was even, and when that zone went a router had 1,307 partitions without a leader.
Wait until `heatsink status` shows every node before creating tables.

**Run 4's 30 bystanders** were refused as hot (11) or busy (18), and one's outcome was unknown. Thirteen came in the second after the first routers restarted. We didn't trace them.

### Runs 4 and 7

| | target | a tenth (`b07aff2`, with this benchmark added) | full size (commit `0205efa`) |
|---|---|---|---|
| Nodes, routers, tables, partitions | 600, 200, 30,000, 100,000 | 60, 20, 3,000, 10,000 | 600, 200, 30,000, over 100,000 |
| Requests served a second | 1,500,000 | 151,000, all that was offered | **357,000** in the last second with no refusal, and that on a ramp. At **500,000** it [collapsed](#what-gave-way) |
| Wrong answers | 0 | 0 in 31 million attempts | 0 in 75 million, of which 8 million were served |
| Bystanders refused: the tournament, with retries | 0 | 0 of 103,488 | **nearly all**: it had collapsed before the surge |
| then the hot leader's machine is lost | 0 | 0 of 103,836 | not reached |
| then routers restart, a tenth at a time | 0 | **13** of 293,881 | not reached |
| then a zone is lost | 0 | **17** of 189,752 | not reached |
| Other keys that aren't hot, refused | 0 | **4** of 12.7 million | **nearly all** |
| Most of the budget admitted in 10 s | 110% | 99.8% | not tested |
| Bystanders' reads in the calm, p50 and p99 | | **42 and 151 ms** | p99 **142 ms** at 357,000 |
| Their p99 in the surge | 1.1 times calm | **1.5 times** | |
| in the three faults | | **3.0, 1.9 and 5.9 times** | |
| Their longest wait | 50 ms | **1.1 s** in the calm, **2.6 s** in a fault | |
| Cores of nodes, routers and control | control under 2 | 66, 21 and 0.5 in the calm; control at most 0.6 | 332, 92 and **2.1** at 325,000; control **3.4** after the collapse |
| One key read strongly 50,000 times a second, through 200 routers | 99% served | 99.8%, and 99.7% of its writes | |
| Those reads' p99 | 3 times calm | 2.9 times (1.9 to 4.4), and **3.3** for its bystanders | |
| Their leader | under 1 core | 1.5 cores, or **1.2** more than in the calm | |
| From 3 to 24 storage machines | 85% of linear | not run again; [**74%** before](#from-3-to-24-storage-machines) | |

```sh
heatsink bench fleet --preset tenth --create --endpoints …       # once, when all nodes are up
heatsink bench fleet --preset tenth --overload 2 --event machine=12s --event routers=24s --event zone=58s \
  --endpoints … --spares … --machines 10 --machine $I --start-at $START --record $I.rec
heatsink bench shared --runs 1 --baseline-every 0 --endpoints … --machines 10 …     # 20 routers on each machine
heatsink bench merge *.rec --by-second
```

The full size had `--preset production --rate 400000 --warm-up 24s --calm 6s --surge 70s --machines 100`. A run at the preset's own rate had collapsed before it.

### The machines

Virtual machines of 8 cores, in three zones with no delay added: one for every four nodes (`--shards 2 --cache 1024`), and one for every two routers and their load. That is 25 at a tenth, and 250 at full size.
Control had three of 4 cores, and `--grace 10m`. CPU was read from `/proc`. The data fitted in memory.

**They are much worse than real ones.** All of a machine's packets pass through one thread in user space, an idle round trip took 2 to 3 ms, and the hosts withheld up to half of a machine's cores.
At a tenth, storage machines were three quarters busy and that thread up to 92%, so nodes [held their batches back](congestion.md). Of a calm request's 49 ms, 44 were in the network and the log.

A lost machine's processes were frozen. In the lost zone, nodes and control were frozen and routers killed. Generators stood in for a load balancer. The hot keys' generators fell behind during the faults,
and never sent 42,003 of their 13 million attempts.

### Second by second

At a tenth, the p99 of bystanders' reads, in ms:

| from second | +0 | +1 | +2 | +3 | +4 | +5 | +6 | +7 | +8 | +9 |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 40 (calm) | 129 | 129 | 121 | 108 | 110 | 157 | 536 | 151 | 108 | 160 |
| 50 (surge) | 167 | 207 | 203 | 142 | 211 | 177 | 195 | 184 | 327 | 467 |
| 60 (machine at 62) | 180 | 327 | 1,256 | 486 | 431 | 268 | 279 | 258 | 308 | 375 |
| 70 (routers from 74) | 536 | 796 | 569 | 243 | 211 | 216 | 224 | 263 | 233 | 390 |
| 80 | 279 | 327 | 707 | 258 | 163 | 423 | 375 | 414 | 327 | 263 |
| 90 | 268 | 279 | 233 | 184 | 233 | 495 | 308 | 290 | 347 | 273 |
| 100 (zone at 108) | 290 | 248 | 248 | 258 | 224 | 263 | 229 | 845 | 2,144 | 1,414 |
| 110 | 879 | 495 | 320 | 211 | 188 | 191 | 224 | 229 | 383 | 314 |
| 120 | 308 | 248 | 243 | 448 | 290 | 229 | 211 | 243 | 314 | 320 |

At full size, traffic grew to 500,000 a second over 18 s, and stayed there:

| second | 0 | 4 | 8 | 11 | 12 | 13 | 15 | 18 | 20 | 21 | 22 | 23 | 24 | 60 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| served, thousands | 114 | 204 | 291 | 357 | 382 | 403 | 448 | 499 | 483 | 435 | 207 | 6 | 0.1 | 0.2 |
| bystanders' reads, p99 ms | 55 | 49 | 77 | 142 | 154 | 308 | 383 | 666 | 1,256 | 2,020 | 2,613 | 2,414 | 1,256 | 9,656 |
| not served | 0 | 0 | 0 | 0 | 26 | 588 | 893 | 4,283 | 20,749 | 68,620 | 296,481 | 497,288 | 504,310 | 488,810 |

### What gave way

First the packets. With 120,000 streams between routers and nodes, hardly anything shares a packet, and a request cost the nodes 1.0 ms of CPU, against 0.43 ms at a tenth.
The busiest storage machine's network thread reached 91% as refusals began, and then all of them filled.

**Then Heatsink made it worse.** Nodes that were late were given up by routers and peers. Looking for new leaders then took more packets than serving had, so the cluster served under 3%
of its load for as long as that lasted. Since then, [lateness reduces traffic](../docs/fairness.md#overload).

### The collapse came back

In both full runs the storage machines' network threads filled, and then throughput fell to almost nothing, and stayed there. In run 7 it went from 483,000 a second to 123 in four seconds. What we saw, 42 s into run 6 unless it says otherwise:

- One machine's two routers logged 19,245 times in 70 s that a node was silent, and 18,543 times that it answered again. The nodes were alive.
- A router was holding requests for 1,900 partitions, and had sent 930,000 probes (means of 40). Each such partition probes each of its members every 50 ms, and nothing bounds their sum.
- Routers had asked control for 7,800 refreshes each. When control takes over a second, a refresh asks 32 nodes or more instead, each in a gRPC call, and only one table's refreshes are bounded. Probes and those calls were each about a fifth of the routers' profile, and serving the calls a quarter of the nodes'.
- Nodes gave up their peers too. Control counted 103,176 of 108,622 partitions as leaderless, and 82,756 two seconds after run 7's collapse.

So the work of finding leaders grows with the partitions in trouble, times the routers, and comes just when packets are short. The profiles show that this work is there. They don't show which part keeps the collapse going,
nor why run 7 gave way at a lower rate than run 6, unless because its ramp was slower. We also don't know whether the cluster recovers once the load stops.

*Not built, only reasoned:* one allowance for all of a router's probes, and one for its refreshes; no asking strangers because control is slow; and patience that grows when many nodes fall silent at once, since that is more likely the network than the nodes.
Each changes how long a failover takes, and we had no machines left to measure that on. Fewer streams, by giving each router a part of the tables, would put off the start.

## Earlier results

Production's shape on one machine, and lighter loads on 52 separate ones, from before the present scheduler. **Most figures are of one run.**

### What was missed

| target | result |
|---|---|
| From 3 to 24 storage machines at 85% of linear | **74%** ([below](#from-3-to-24-storage-machines)) |
| Control under one core, at 600 nodes | 0.40 idle, but 0.85 to **1.04** under traffic. That is its three processes together |
| 500 tables a second, at 600 nodes on one disk | Met in three runs (660 to 803), but **452** in one whose host was short of CPU |
| Bystanders' p99 at most 1.1 times calm, at 600 nodes | Reads 1.06, but **1.40** for players in bursts, and **1.41** for reads in a lighter run. The longest wait was **105 ms**. None was refused |
| Bystanders' p99 at most 1.1 times calm, across zones | **1.6 to 2.0** with tenfold retries. Without them, met on one set of machines and **1.11** for writes on a slower one. None was refused |
| Splits over within 5 s, across zones | **6.2 s** at worst, on the slower set; the median was 2.7 s |
| No bystander waits over 100 ms, across zones | Met in three tournaments of four; **191 ms** in the other, whose network stalled. **Up to 0.9 s** for a few, as a surge begins in one partition that may not split |
| Other partitions' p99 at most 1.2 times after a failover, across zones | Missed in four crashes of six and five pauses of six: **up to 1.8**, and 2.4 in the first 2 s |
| Pool messages follow traffic | A write to a table of 50 a second that is spread over 600 nodes takes about **74** of them |

No run lost a write or gave a wrong answer. Two were reported as wrong through faults of our own measuring; the journal has both.

### 600 nodes and 200 routers on one machine

```sh
heatsink bench scale --preset production --openings 3 --idle 5s --generator-cores 3 --dir /var/tmp/scale
```

One run, at commit `db52580`, on a 32-core AMD EPYC virtual machine with **all 600 nodes on one real disk**: 30,000 tables, 100,000 partitions, and about 5,000 requests a second
during an opening. That is a little under half of what it [can serve](#other-loads), though it keeps 22 of the cluster's 29 cores busy: nearly every message
wakes a sleeping process. It took 36 GB of memory.

| | target | result |
|---|---|---|
| Tables created a second | 500 | 683 |
| Memory for an idle replica | 20 KiB | 19.4 KiB |
| Bystanders refused in the tournament | 0 | 0 of 31,767; and 0 of 197,798 in the other tables |
| Their longest wait in the surge | 100 ms | **105 ms** (103 in the calm) |
| Their reads' p99, calm and surge | 1.1 times | 47 and 44 ms; 1.06 times (0.59 to 1.21) |
| Their writes' | 1.1 times | 40 and 35 ms; 0.88 times (0.63 to 1.55) |
| That of players in bursts | 1.1 times | 34 and 57 ms; **1.40** times (1.22 to 2.25) |
| Hot keys' share of the room | 95% | 100% |
| Most of the budget admitted | 110% | 82%, which is what was offered |

**These ratios say little either way.** The generators themselves sent 20 to 39 ms late at the p99, and a quiet table's reads rose 1.41 times.
The tournament is a quarter of the usual one, so no partition reached its ceiling and none split.

#### Work follows traffic

For the whole cluster, a second. The last column is a count.

| | pings | Raft messages | pool messages | partitions reported | catalog writes | maps fetched | nodes' cores | control's cores | routers' streams |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 3,000 idle tables | 18,012 | 0 | 0 | 0 | 0 | 0 | 3.5 | 0.37 | 0 |
| 30,000 idle tables | 18,285 | 0 | 0 | 0 | 0 | 0 | 3.5 | 0.40 | 0 |
| one key among 3,000 partitions, 10 writes in 18 s | 18,259 | 9 | 41 | 0.4 | 0 | 0.6 | 3.6 | 0.39 | 11 |
| 3,000 requests a second begin | 27,440 | 13,611 | 548 | 757 | 0 | 1,936 | 15.8 | 0.85 | 36,287 |
| they go on | 27,601 | 13,591 | 694 | 828 | 0 | 1,587 | 15.7 | **1.04** | 58,901 |
| all 200 routers restart | 26,941 | 12,644 | 586 | 802 | 0 | 1,648 | 15.0 | 0.98 | 24,160 |
| 30 nodes are lost | 28,068 | 17,307 | 730 | 1,607 | 0 | 1,687 | 17.0 | 0.95 | 49,530 |
| their replicas are being rebuilt | 34,646 | 28,465 | 727 | 1,050 | 780 | 1,501 | 21.1 | 0.87 | 67,357 |

- Ten times the tables add nothing. Each node has 24 peers, whatever it holds. It pings one ten times a second (five, in these runs) while they share traffic, and otherwise [about once](liveness.md#pairs-that-rest).
- The one key doesn't make its table's partitions report to control. But that table's budget is spread so thinly, a twelfth of a token a second on each node, that one write has to borrow from 20 nodes or more.
- Most of control's work under traffic is maps for routers that meet a table for the first time.
- A router opens a stream to a node when it first has a request for it, and closes it after five idle minutes. With enough traffic that does reach routers times nodes.
- **Routers restarting:** 3,764 requests weren't served. Of those, 3,734 found no router in the 1.7 s that the processes took to start, and 30 had been due before the restart. The longest wait was 774 ms.
- **30 nodes lost:** nothing was refused, and the longest wait was 849 ms. During the rebuild nothing was refused either; the p99 rose from 94 to 264 ms, and the longest wait was 1.4 s.

At this rate each router sees 15 requests a second, so the restart is gentle. [Capacity](../docs/capacity.md#what-breaks-first) works out the same at full load.

#### Other loads

One run each, in the same shape, at slightly earlier commits. All but the fourth were on the disk. In the third and fifth the host withheld 2 to 3% of the CPU.

| flags | requests a second in an opening | bystanders' reads: p99 calm, surge (ms) | ratio | bystanders refused | control's cores, at most | tables a second |
|---|--:|---|--:|--:|--:|--:|
| `--rate 2000`, before pairs of nodes could rest | 4,000 | 52, 39 | 1.05 | 0 | 1.25 | 661 |
| `--rate 2000` | 4,000 | 4.9, 6.8 | 1.41 | 0 | 0.99 | 803 |
| `--rate 4000 --flood 40000` | 6,000 | 96, 86 | 0.91 | 0 | 0.95 | 660 |
| the same, with the data in memory | 6,000 | 25, 31 | 2.19 | 0 | 1.12 | 948 |
| `--rate 5000 --budget 10000 --quiet-rate 600 --procs 2` | 12,000 | 753, 642 | 0.85 | 0 | 0.71 | 452 |

The last is more than the machine can serve: 2.4% of the opening's requests were not served, and the other tables' p99 was 4 s. With two threads, an idle replica there took **26 KiB**.

**Overload didn't feed itself.** Under the flood of 40,000 a second, spread evenly over the tables, the machine went on serving 4,400 a second (5,700 in memory), and no live node was given up
by its peers. The generators keep at most 4,096 requests out, so most of the flood was never sent, and their backlog still showed 14 s after it. An early build
[collapsed](#the-collapse-didnt-come-back) at 12,000.

### 10,000 replicas on a node

```sh
heatsink bench scale --preset dense --openings 1 --rate 1000 --budget 2000
```

Two runs, on a real disk and a machine that was busy with other work.

| | target | results |
|---|---|---|
| Memory for an idle replica | 20 KiB | 9.2 and 12.2 KiB |
| CPU of the idle node | 5% of a core | 0.9% and 0.4% |
| Ready after a crash | 10 s | 1.9 and 0.5 s |
| Tables created a second | 500 | 1,623 and 3,693 |

### Rebuilding

```sh
heatsink bench failover --preset rebuild --runs 1 --ballast 1500 --surge 70s
```

A dead node's 750 MB were rebuilt in 27 s, which is 28 MB a second. With six nodes all of it goes to the one that is left in that
zone, and `--snapshot-rate` allows a node 32 MiB a second. Other partitions' p99 didn't rise (0.6 times; a busy machine).

### On separate machines

24 storage machines of 4 cores, 25 of 8 cores for routers and load, and 3 for control. They are virtual machines whose traffic
goes through a tunnel in user space, on the same cores. That makes each packet dearer than on a real network, and their processors may differ by up to two times.

Each load machine runs the command below against its own routers, with `--endpoints … --ceiling … --machines N --machine I --start-at T --record I.rec`,
and `heatsink bench merge *.rec` gives the report. CPU was read from `/proc` on each machine.

#### From 3 to 24 storage machines

```sh
heatsink bench peak --parts peak --runs 1 --duration 6s --tables 24 --keys 96000 \
  --partitions $N --callers $((1536*N))        # N nodes, and N machines with a router each
```

The machines differ, so the figure for three is the mean of eight clusters that the same 24 machines formed side by side. The builds before and after
[nodes learned to handle congestion](congestion.md) ran alternately, three times each.

| | storage machines | requests a second | of linear | p99, ms | node's CPU for each | the rest of its machine's | packets that it sends for each |
|---|--:|---|--:|--:|--:|--:|--:|
| before | 3 | 134,000 (128,000 to 135,000) | | 126 | 48 µs | 22 µs | 1.0 |
| | 24 | 636,000 (615,000 to 652,000) | 59% | 469 | 57 µs | 52 µs | 3.5 |
| now | 3 | 174,000 (172,000 to 180,000) | | 69 | 45 µs | 8 µs | 0.5 |
| | 24 | 1,038,000 (1,017,000 to 1,079,000) | **74%** | 113 | 47 µs | 24 µs | 1.0 |

Packets are all the TCP segments that the machine sent. Rates are the nodes' own counts, and the p99 for three is of one of the eight clusters. Runs of 20 s gave 174,000 and 1,066,000, which is 77%. Nothing is refused now; before, up to 0.3% was, as busy.
An earlier, faster set of machines had given the old code 184,000 and 819,000, or 56%.

The same traffic is spread over eight times the streams, so packets are more. The node's own CPU for a request scales at 96%, and nearly all the loss is in the kernel and the tunnel.
A real network should do better, but we haven't shown that.

#### 200 routers against one budget

```sh
heatsink bench budget --budget 100000          # 24 nodes, ceiling 10,000; 25 machines of 8 routers
```

Offered 299,900 writes a second for 25 s, the table admitted **99.9% to 107.9%** of its budget in every 10 s. The most is the first
window, which spends what the idle table had saved; every later second was within 1% of the budget. Served writes had a p50 of 9 ms and a p99 of 73 ms.

These keys are all cold, so routers can shed none. Each request, served or not, cost the routers 190 µs and the nodes 83 µs.

#### What a hot key's refusal costs

```sh
heatsink bench peak --parts refusal --runs 1 --callers 2000     # the same 200 routers
```

One key was refused 3.5 million times a second. Each refusal cost a router **27 µs**, against the 100 µs that a served request cost routers and nodes in the
24-machine run above. All 24 nodes together used 0.4 of a core, pings included: **0.1 µs** for each. The rate is the generators' count over the
whole 13 s, and the CPU is of 8 s within them.

#### Three zones

Six nodes and three routers, two and one in each zone. The load came from another machine, or from three with retries. It was all run on two sets of machines, with the round trip between
zones set to 1 ms. Set A (commit 849adf8) could do that. Set B (7c2b5f5) was slower, and could go no lower than 3 ms.

```sh
heatsink bench tournament --openings 5 --endpoints …
heatsink bench tournament --openings 5 --preset retries,packed --endpoints … --machines 3 …
heatsink bench failover --runs 1 --seed $I --fault crash --victim … --start-at … --endpoints …     # and pause
```

| | set | bystanders refused | reads' p99, calm and surge | ratio: reads, writes | longest wait | hot keys' share of the room | most of the budget |
|---|---|---|---|---|--:|---|---|
| within budget | A | 0 of 211,355 | 6.6 and 6.7 ms | 1.03, 0.99 | 27 ms | 99.7% or more | 81% |
| | B | 0 of 209,349 | 12.5 and 16.9 ms | 1.05, **1.11** | 67 ms | 99.7% or more | 81% |
| packed, twice the budget, tenfold retries | A | 0 of 71,801 | 7.8 and 12.3 ms | **1.74, 1.66** | 37 ms | 97.6% or more | 104.8% |
| | B | 0 of 70,907 | 18 and 37 ms | **1.99, 1.60** | **191 ms** | 98.9% or more | 105.0% |

| fault | set | served again, ms | refused in its partitions | other partitions' reads, p99 ratio | the same in the first 2 s |
|---|---|---|---|---|---|
| crash | A | 57, 73, 84 | 0, 0, 0 | 1.05, **1.49**, 0.87 | 1.14, **1.71**, 1.07 |
| | B | 99, 74, 84 | 0, 0, 0 | 1.16, 1.07, 0.90 | **1.30**, 1.06, 0.93 |
| pause | A | 1,167, 1,191, 1,214 | 0, 0, 0 | 1.15, **1.52**, 0.65 | **1.49, 1.73**, 0.99 |
| | B | 1,161, 1,273, 1,360 | 0, 0, 0 | **1.56, 1.51**, 1.14 | **1.73, 2.42, 1.32** |

These machines' network stalls, for up to 0.6 s and even when idle. A probe beside the processes saw it do so in five of the six seconds in which a tournament's requests waited over 100 ms.
[The journal](#long-waits-across-zones) has that, the earlier runs' waits of up to 6.4 s, and one kind of wait that is our own.
