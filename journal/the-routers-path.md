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
A flood's backlog is also taken in larger bites when more loops are at work, so that all of them together poll as often as one did.

STAGES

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

UPDATES
