# The router's path from the socket to the link

**Decision.** A loop takes all of a round's requests through each stage together. A loop that runs out of work stands by. Expressions that come again are filled in, and not parsed.
The path was not rebuilt as one router for each core.

## The problem

At the peak a router took 42 µs for a request, where its sockets and the signature need about 13. The whole cluster reached 1.45 times etcd's peak, though trial patches had reached 1.9.

Figures are from an idle AMD EPYC virtual machine, unless they say *Xeon*, which was busy with other work. Two clusters ran side by side, each with
`heatsink bench peak --runs 1 --duration 4s --cores 9 --generator-cores 7`, three times. One build's runs differ by about 5%, and by 2% once they are set against the same run's generators. No answer was wrong.

## What had been lost was all in the nodes

| at the peak | thousands a second | router, µs | nodes, µs |
|---|---|---|---|
| `aec8214f`, nine runs | 78 to 88 | 40 to 44 | 45 to 53 |
| `539f7ade` with the trial patches | 105, 105, 110 | 42, 42, 39 | 31, 29, 28 |
| `aec8214f`, with its heap marked for huge pages as theirs was | 84, 84, 87 | 42, 42, 41 | 48, 47, 45 |

We had suspected the pace of [huge pages](huge-pages.md), since a short run ends before the heap has any. It is 3% at most. [The nodes' savings](a-third-off-the-nodes.md) were the rest.

## The profile is flat

One `perf` profile of the router at the peak, on the Xeon:

| | % |
|---|--:|
| Writing a client's socket, of which two thirds is the kernel's delivery over loopback | 21 |
| Reading it | 10 |
| Routing under the lock: sending, packing and receiving | 8 |
| The signature, of which SHA-256 is 1.6 | 7 |
| Decoding JSON and compiling | 9 |
| Making the response | 5 |
| Streams to nodes | 5 |
| Sleeping, waking and polling | 5 |
| First touches of a request's own state when its reply comes | about 8 |
| Allocating, which the rows above include | 5 |

No function of ours has over 2%. So each guess was built and timed.

## What did nothing

| alone, at the peak | router, µs | beside it, µs | |
|---|---|---|---|
| The kernel's usual time slice | 43, 40, 41 | 42, 42, 43 | At most 3%, and [the short one](front-door.md) is for the tail. |
| A heap's floor of 16 MiB, to stay in the cache | 44, 43, 43 | 42, 43, 42 | |
| A second loop only at 32 pieces of work | 44, 42, 41 | 42, 43, 42 | |
| Three loops | 41, 39, 40 | 42, 42, 43 | The peak fell by a seventh, and nodes took 59 to 65 µs, since their batches shrank. |
| A full batch of 256, not 64 | 41, 43, 41 | 41, 41, 40 | We expected larger batches to spare the nodes, given the last row. They took 47 to 52 µs. |
| That, and gaps from a delay of 1 ms | 42, 39, 41 | 41, 41, 40 | Cores idle more, and the peak falls by 2 to 10%. |
| [Prefetching](../experiments/router-path) a request's state, in assembly | 41, 42, 40 | 41, 41, 40 | This was our best guess, from the last large row of the profile. |
| Reading all of a round's sockets before handling any | 41, 42, 41 | 41, 41, 40 | |

## Stages

What did show was to make 32 responses, and only then write them: 37, 40 and 37 µs. It showed nothing on the Xeon, whose cores share one cache.
Making a response adds to half a dozen counters that all loops share. In a short burst one core fetches each once, and between system calls it fetches each every time.

So a request is now a series of [stages](../internal/sys/evloop/stage.go): it is read, handled, passed on to the router under its lock, answered, and written. The lock's state, which is some fifteen lines of cache, then moves once for a round.
That explanation is a guess which fits both machines. We had no profile from the EPYC.

| | without stages | with them |
|---|---|---|
| The router at the peak, µs | 40.4, 42.6, 40.2 | 38.7, 39.7, 38.4 |
| The peak, thousands a second | 102, 91, 100 | **100**, 93, **100** |
| The router for a refusal, µs | 29.1, 31.3, 29.1 | **30.2**, 29.6, **29.6** |
| The same two on the Xeon, with five cores | 40.5, 38.4, 40.5; and 30.7, 31.0, 32.0 | 39.1, **41.8, 41.8**; and 30.6, 28.8, 29.4 |

**That is 5% of the router on the EPYC, where we had hoped for 20, and the peak didn't rise.** The build without stages ran beside etcd, and the other beside `aec8214f`.

In those runs a loop also [took more of a flood's backlog](../experiments/router-path) when more loops were at work. Refusals got no cheaper on the EPYC, and a bystander can wait behind that bite, so we took it out.

Without it, in `bench tournament --preset laptop,quick,retries --surge 6s` on the Xeon, bystanders' reads had a p99 in the surge of 7.3, 6.7 and **8.3** ms with stages, against 16.5, 11.1 and 4.0. Such runs can't tell the builds apart.

A router for each core would share nothing. It would also multiply streams, pings and the nodes' packets by the cores, and divide each window and each hot key's shared reads. An earlier trial of three routers with one loop each saved a tenth, so we didn't build it.

## Small savings

An item that is read is no longer copied out of its reply. A request that finds the lock free makes no closure. A key is decoded once, not twice, while none of its table's keys is being shed. Signing keys are found without a lock.
**They are too small to time apart.** Together with the deputy they gave 41, 41 and 40 µs against 42, 43 and 41.

## A deputy

Among 600 nodes, at 7,500 requests a second, 15% of the router's CPU was Go's scheduler. A burst of four events starts a second loop, about once a millisecond, and a new goroutine wakes two threads and grows its stack.
One loop that runs out of work now [stands by](../internal/sys/evloop/deputy.go), in a [nap](naps.md). Nodes have the same loops, and so a deputy too.

| | without | with |
|---|---|---|
| `heatsink-lab scale router --tables 3000 --rates 7500`, Xeon, µs | 142, 145, 145, 142 | 142, 138, 136, 137 |
| The p99 of the time in that router, ms | 3.8, 1.2, 0.5, 1.9 | 2.9, 0.9, 0.4, 0.7 |
| Three nodes at 5,000 a second: router, µs | 108, 110, 115 | **109**, 104, 113 |
| Nodes there | 378, 378, 396 | **384**, 368, 396 |

That is 4% among many nodes, where we expected 8, and nothing certain elsewhere. The second build also had the small savings.

## Four loops on four cores

A router left a quarter of its cores to new connections. With [the load of a poor host](../experiments/poor-host) but an ordinary build, on four cores of the Xeon, 28,000 requests a second were offered among 600 nodes.
Three loops served 25,200, 19,200 and 22,800, and four served 25,800, 28,100 and 28,200. At 15,000 a second four took 147 to 165 µs for each, against 143 to 148. A router now leaves out every other core beyond four, which changes nothing for eight.

**The lock is next there:** it was held 78 to 83% of the time. The beat over busy nodes was 4% of that router's CPU and about a fifth of its work under the lock, not half. It looks at each call that may be overdue, so we left it.

## Outlines of expressions

A conditional update with four clauses took 89 µs of a router on the Xeon, against 48 for the usual mix. Parsing its two expressions and their placeholders was a quarter of that.

| way | |
|---|---|
| Keep the compiled bytes, with holes for values (reasoned) | The quickest. But the checks that depend on types, bounds and names would need a second form, and queries and transactions want the tree. |
| **Keep the tree, with its placeholders open** | Filling it in runs the parser's own checks. If any fails the text is parsed, so no error is worded twice. |

A text gets an [outline](../internal/data/expr/outline.go) the second time that it comes. A fuzz test gives one outline other requests' names and values, and compares the bytes, the sizes and the errors with the parser's.
In `BenchmarkDecoding`, on the Xeon, the whole update went from 19 to 23 µs and 41 allocations to 13 µs and 20. That includes looking operators up in an array, and not a map.

With TLS to the clients, filling in those expressions was 5% of the router's profile afterwards, and TLS about a tenth.

These are such updates over TLS, on five cores of the Xeon (`bench peak --parts peak --updates --reads 0 --keys 20000 --callers 1024 --duration 3s`). The later build has all the changes here, and the nodes'.

| | `aec8214f` | `5e20e179` |
|---|---|---|
| Thousands a second | 15.4, 17.8, 15.2 | 17.1, **16.7**, 18.5 |
| The router, µs | 104, 91, 107 | 90, 90, 84 |
| The nodes | 167, 149, 175 | 151, 148, 137 |
| The generators, which did the same work in both | 72, 65, 73 | 69, 66, 64 |

Set against the generators the router saves 2 to 10%, which is less than decoding alone had promised.

## All together

`a46f3449` has these changes and the nodes'. It ran beside `aec8214f`, on the machine's other half, and etcd ran next.

| | `aec8214f` | `a46f3449` | etcd |
|---|---|---|---|
| The peak, thousands a second | 79, 76, 83 | 100, 93, 100 | 54, 49, 57 |
| The router there, µs | 44, 46, 43 | 39, 40, 38 | |
| The nodes there | 51, 54, 49 | 36, 37, 35 | 150, 164, 144 |
| CPU at 5,000 a second, µs | 549, 567, 509 | 524, 532, 491 | 881, 928, 908 |
| The router's part | 114, 118, 106 | 112, 112, 105 | |
| p99 there, ms | 4.1, 3.7, 4.2 | 3.4, 3.4, 2.9 | 6.7, 7.5, 7.4 |
| A refusal: router, µs | 34, 34, 33 | 30, 30, 30 | |
| A refusal: nodes | 9.1, 9.0, 8.9 | 7.7, 7.4, 7.3 | |
| `bench failover --warm-up 2s --fault-at 5s --surge 8s`: other partitions' reads, p99 after the crash, ms | 3.9, 3.6, 3.0 | 3.4, **3.6**, 2.8 | |
| Served again after, ms | 64, 89, 66 | **101**, 65, 63 | |
| `bench tournament --preset quick,retries --surge 6s`: bystanders' reads, p99 in the calm, ms | 3.2, 2.8, 2.5 | **3.6**, 2.7, 2.4 | |
| In the surge | 9.4, 16.9, 8.5 | **40**, 10.6, **17.6** | |

**The peak is 1.85 times etcd's, against a target of 2.2. CPU at 5,000 is 0.57, against 0.45. A refusal costs 37 µs, against 25.**

The tournaments had 16 cores each, which is too few for that preset, and the three worst ran on the machine's first half. No bystander was refused.

## Alone on an idle machine

Those tournaments left it open whether bystanders had been harmed. So the builds ran in turn with the whole machine each, three times, with a new seed for each pair. No answer was wrong, and no bystander was refused.
The later build is `c7c2b7fd` under `retries`, and `ce27a20c` elsewhere. The tournaments had `--openings 2 --surge 8s`.

| | `aec8214f` | later | etcd |
|---|---|---|---|
| `quick,retries`: bystanders' p99 in the calm, ms | 4.18, 2.65, 2.86 | 2.60, 2.57, 2.75 | |
| In the surge | 8.94, 3.86, 4.44 | 4.27, **4.08**, 4.09 | |
| Their longest wait | 38, 10, 20 | 19, **18, 34** | |
| Hot keys' longest | 108, 44, 49 | 79, 42, **90** | |
| `quick,twice`: in the calm | 3.54, 2.58, 2.91 | 2.65, **2.82**, 2.64 | |
| In the surge | 4.88, 3.37, 3.66 | 3.36, **3.48**, 3.32 | |
| Their longest wait | 19, 15, 14 | **20, 20, 48** | |
| Hot keys' longest | 42, 42, 42 | 40, 40, **98** | |
| `failover --warm-up 2s --fault-at 5s --surge 9s`: other partitions' reads, p99 after the crash | 3.12, 3.39, 3.22 | 2.69, 3.24, **3.28** | |
| Their writes | 4.95, 4.57, 4.78 | 3.77, **4.85**, 4.55 | |
| Served again after | 91, 70, 61 | 79, **112, 341** | |
| The peak on nine cores, thousands a second | 78, 95, 95 | 111, 117, 111 | 62, 65, 59 |
| The router there, µs | 44, 38, 38 | 35, 34, 36 | |
| The nodes there | 54, 44, 44 | 31, 30, 31 | 132, 128, 139 |
| Refused there as `hot-key` | 32, 0, 4 | **34, 1, 20** | 0 |
| And as `unreachable` | 0, 4, 0 | **57, 36, 68** | 0 |
| CPU at 5,000 a second, µs | 591, 511, 532 | 491, 508, 503 | 895, 860, 889 |
| p99 there, ms | 4.25, 3.17, 3.34 | 2.82, **3.22**, 3.10 | 6.66, 6.42, 7.98 |
| A refusal, router and nodes, µs | 43, 36, 35 | 34, 33, 34 | |
| The peak with `--updates`, thousands a second | 79, 72, 78 | 99, 92, 92 | |
| The router there, µs | 47, 52, 50 | 39, 42, 40 | |
| Refused there | 12, 38, 93 | 11, 1, 8 | |

In the old build's first run of `retries` the host withheld 37 CPU-seconds, against at most 7 in any other run.

**Bystanders' p99 is no worse.** Their single longest wait was longer in five pairs of six, though under 50 ms. The peak brings more refusals as `unreachable` than it did, which the old build also showed once with updates (53). We traced neither then. The refusals were [F840](bugs/f840-unreachable-with-no-fault.md).

Because of the failover that took 341 ms, against a target of 300, each build ran six more, with `--surge 7s`. The old one took 57, 112, 70, 78, 58 and 63 ms, and the later one 63, 82, 91, **179**, 55 and 72. So the two slowest of eighteen were both the later build's. That is too few to tell, and we have no logs of them. [Later runs](bugs/f841-a-new-leaders-first-tokens.md) showed the same tail in both builds.

## What stands in the way

- **The floor is higher than we had it.** A load generator only signs, writes, reads and checks, and takes 46 to 50 µs for a request at the peak and 37 for a refusal. The router takes less than that. A third to a half of its time is the kernel's, on clients' sockets.
- **The cluster uses 7.5 of its nine cores at the peak**, where etcd uses 8.1. One table has one thread on each node. The idle time was [traced later](the-idle-cores.md).
- **At 5,000 a second the nodes are seven tenths of the cost.** Control is 32 µs, mostly waking for its catalog's heartbeats. Beating less often would save perhaps 12, but changes its failover for a twentieth of a core in a whole cluster, so we left it.
- **A refusal's 7 µs in the nodes** is a thousand logged inquiries a second. Longer gaps [have starved pools](checking-every-throttle.md#what-it-costs).
- **Not timed:** the presets `nodes` and `streams`; four loops under a flood of handshakes; and [a build without the shared counters and the tables' lock](../experiments/router-path), which would bound what sharing still costs.
