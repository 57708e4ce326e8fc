# Event loops for streams, shards and jobs

Unless a table says otherwise, figures are from `heatsink bench peak --runs 1 --duration 3s --keys 20000 --callers 1024 --cores 4 --generator-cores 2`, on an AMD EPYC virtual machine whose other
cores were overloaded. **One build's runs differ by up to a third**, so each comparison is of runs made in turn, and latencies are only indicative. CPU is in µs for each answer.

## The problem

At 5,000 requests a second, near production's rate for a router, a request cost nearly as much CPU as etcd's. `perf` on the router showed a quarter of its time in the kernel's task switch, and
an eighth in waking others. A loop read the request and woke the goroutine that sends to the node. Go's poller then woke a third thread for the reply. On nodes, each message passed a reader, the shard's worker, often a job's runner, and a writer.

[An earlier attempt](wakeups.md) let one goroutine do all of that, and gained 7%. Each socket still had a goroutine, so every packet woke a thread, even when another was about to fall idle.

## What was built

Package `evloop` has one epoll for all of a process's busy sockets, and *tasks*, which are coroutines (`iter.Pull`) that take turns on the loops.

- **Coroutines, and not callbacks.** A prototype with callbacks needed a second parser of frames and a second `Take`, and had no back-pressure. With coroutines the blocking code stays as it was. Where it would wait for its socket
  or outbox it yields, and where it would wait for anything else it first calls `Aside`, which resumes it on a fresh goroutine. With no loops a task is a goroutine, so macOS and the tests on a fake clock run the same code.
- **A write never waits inside TLS.** A reader can need TLS's lock on writing, to send an alert. Had a blocked writer held that, the loop would have waited for an event that only it could deliver. So the socket keeps the one frame that didn't fit, and its sender waits afterwards.
- **A router's answers are a backlog.** One batch can hold hundreds of replies, at over 10 µs each. Any loop takes a few at a time, and refusals have a queue of their own. Before, a bystander's reply waited for all the refusals that an inquiry ahead of it had released.
- **Turns and jobs are on probation.** Nothing can tell beforehand whether a read or a commit will wait for the disk. Keeping all of them off the loops would keep two hand-offs in each. So they run there while they have lately been quick,
  and a timer in the kernel replaces a loop that is held for 1 to 3 ms. **That is a real cost:** one slow read or commit can delay a node's other tables by up to 3 ms, once, where before it delayed none.

## What each step gained

| step | measure | before | after |
|---|---|---|---|
| The router's streams on its loops | router at 5,000 | 118, 135, 134 | 80, 73, 70, 73 |
| | its wake-ups | 2.1 to 2.3 | 0.5 to 0.7 |
| | router at the peak, one pair | 34 | 28 |
| | a refusal, one run of each | 22 | 25 and 23: **no gain** |
| | 12 routers at 75 a second each, one pair | 846 | 411 |
| Nodes' streams, turns and jobs | nodes at 5,000 | 400 to 448 in eight runs | 344 then; 383 to 435 later, under more load |
| | their wake-ups | 8.6 to 10.9 | 4.2 to 6.2 |
| The parts of a connection and of an exchange side by side, and a warm buffer for responses | router at the peak | 33, 34, 35 | 30, 33, 30, but the nodes' fell as much: **not shown** |

With [the ring](ring.md) in both builds, all three steps took the router at 5,000 from 128, 128, 124 and 134 to 80, 85, 87 and 84. **Nodes gained only 6%** on these four crowded cores: from 420, 431, 417 and 442 to 399, 402, 404 and 399.
With clients on TLS, the router's peak went from 48 to 39 in one pair, and TLS itself was about a tenth of that.

In `bench tournament --preset laptop,quick`, two openings each, no bystander was refused by either build. Their reads' p99 in the surge went from 10.8 and 12.8 ms to 6.2 and 3.6 under `retries`, and from 4.4 and 4.2 to 3.8 and 5.6 under `twice`.

The first two steps together, on nine cores of a machine that ran nothing else, but whose host took away a sixth to a half of its time (`--cores 9 --keys 30000`, 2,048 callers; `a724db4` against `81ac879`):

| | before | after |
|---|---|---|
| Router at 5,000 | 197, 227, 228 | 127, 126, 124 |
| Nodes at 5,000 | 628, 759, 780 | 572, 608, 603 |
| p99 there, ms | 19.2, 9.8, 7.5 | **23.7, 11.4, 12.4** |

Last, on nine cores whose host took nothing away (`--duration 5s --cores 9`, all else by default). The later commit also has the ring, its filter for request IDs, a new queue for admission, and a system call for each write that asks whether its client has gone.

| | `6f839f6` | `226a060` |
|---|---|---|
| Router at 5,000 | 176, 172, 169 | 101, 99, 99 |
| Nodes at 5,000 | 634, 619, 609 | 481, 475, 476 |
| Wake-ups there | 15.0, 15.1, 15.1 | 7.8, 8.1, 8.2 |
| p50 there, ms | 1.27, 1.24, 1.24 | **1.43, 1.37, 1.42** |
| p99 there, ms | 2.65, 2.48, 2.49 | **3.20, 3.03, 3.25** |
| Served a second at the peak | 87,761, 88,555, 98,675 | **81,069, 93,083, 90,465** |
| Router at the peak | 42, 42, 37 | **45, 39, 40** |
| Nodes at the peak | 49, 49, 43 | **50, 44, 45** |
| A refusal | 30, 30, 29 | 29, 23, 27 |

**So the gain at the peak that four cores showed is not there on nine, and latency at the fixed rate is worse.** Neither was profiled. Our guess for the first is that six loops pass each request's memory between cores as the goroutines did.
For the second it is what the earlier attempt found: sends that ran side by side, and beside the commit, now run in turn. Other partitions' p99 beside a crowd (`bench crowd --preset counter`) also rose over about the same commits, from 1.2 or 1.3 times calm to between 1.5 and 1.7.

Three more pairs, with `--parts rate`, gave the nodes' loops their own figures. Without them is `226a060` with `evloop.Start(0)` in `node.go`, and with them is `8c91599`.

| at 5,000 | without | with |
|---|---|---|
| Nodes | 706, 655, 692 | 518, 497, 516 |
| p50, ms | 1.66, 1.47, 1.53 | **1.80, 1.69, 1.74** |
| p99, ms | 3.71, 3.23, 3.22 | **4.23, 3.99, 4.22** |

So it is a trade: a quarter of the nodes' CPU, for 0.5 to 1 ms at the p99. We kept the loops because [the nodes' CPU](one-cell.md) is what limits a large cluster.
The next thing to try is sending a turn's messages, and starting its sync, before the rest of the turn.

## What they cost bystanders, and starting a second loop sooner

The tournament got worse too. These are from `bench tournament --preset retries,quick --openings 1 --seed 917` on 32 quiet cores, with the builds of each group in turn. No bystander was refused, and no answer was wrong.

| build | bystanders' p99 in calm, ms | in the surge | cores |
|---|---|---|---|
| `6f839f6`, with no loops and no ring | 2.2, 2.2, 2.3 | 7.2 (its host was busy), 3.9, 4.5 | |
| `29b7a83` | **3.3, 2.8, 2.9** | **6.6, 6.1, 5.9** | |
| | | | |
| No loops on nodes | 2.9, 2.8, 2.7 | 7.1, 5.9, 5.6 | |
| With them | 3.2, 3.5, 2.8 | 6.6, 8.5, 6.2 | |
| | | | |
| Another loop at 24 pieces of work | 3.3, 2.6, 2.7 | 8.2, 6.1, 5.7 | 10.1, 9.5, 9.7 |
| The same, but a round also runs the tasks that it wakes | 2.7, 2.9, 3.1 | 6.0, 6.0, 6.4 | 9.4, 9.8, 10.3 |
| **Another loop at 4** | 2.7, 2.6, 2.6 | **4.2, 4.4, 4.5** | 11.6, 11.8, 12.0 |

We had blamed the nodes' loops, and taking them away won little back. What mattered was how much work may queue behind one thread, since a strong read passes four such queues.
So the number is now 4. That was chosen on this one preset and seed, and no other value was tried. It has a price:

| `bench peak --runs 1 --duration 5s --cores 9` | 24 | 4 |
|---|---|---|
| Served a second at the peak | 81,777, 83,401, 79,324 | 82,286, **74,162**, 78,671 |
| CPU at 5,000 | 626, 614, 626 | **636, 693, 654** |
| p99 there, ms | 3.75, 3.75, 3.97 | 3.27, 3.74, 3.46 |

## What was tried and left

- **Sleeping in the kernel without telling Go** (`experiments/event-loops`). We expected this to be essential, since an ordinary blocking call makes Go's monitor thread poll every 20 µs. But a loop can also wait as any goroutine does, on an outer epoll that watches ours
  only meanwhile. That costs about five system calls. The router took 78, 71 and 68 with the raw sleep and 73, 70 and 73 without; on nine cores nodes took 508, 595 and 562 with it, against the figures above. That gain of 2 to 11% wasn't worth relying on the runtime's signals to let the collector stop the world. With the ring it gained more, and [was built after all](cheaper-nodes.md#naps).
- **Longer limits for probation.** With 2 ms for turns and 1 ms for jobs, nodes took 404 and 391, against 435 and 383, and 414 and 418 with no jobs on the loops. These runs can't tell them apart, so the limits were chosen for isolation.
- **Never sending work off the loops** is the most that any limits could gain: 380, 386 and 405 against 399, 405 and 418.
- **Letting the syncer play the turn that follows its sync** gained nothing: 437 and 387 against 380 and 440.
- **Keeping Go's monitor thread from sleeping**, with a goroutine that is always in a short system call, makes it poll every 10 ms and not every 20 µs. Nodes took 404 and 375 against 380 and 440, or 9% less if each is set against the router of its own run.
  It was left out because the monitor is also what frees the cores of threads that wait for the disk.
- **Starting a second loop sooner**, at 8 pieces of work and not 24: 31 against 28 at the peak, in one pair that also differed in how it slept.
- **A cache of compiled expressions** was not built. In `BenchmarkDoor` a whole `UpdateItem` takes 3 µs more than a `GetItem`, and less than a small `PutItem`.

## Two bugs

- **A lost wake-up.** The outer epoll is never read, so its one entry can stay on the kernel's list of ready ones. Switching the entry on then wakes nobody, though an event waits. A node hung at the peak. A sleep now looks for events once more after it has begun to watch.
- **A large message between nodes could pass an earlier small one.** `Take` woke the second sender while the batch before it was still in the first sender's hands. The race was old, and the new hand-over widened it until `TestMessagesMoveToOneConnectionWithNoneLostOrOvertaken` failed under the race detector. `TestALargeItemDoesNotPassASmallOneThatIsBeingSent` holds it.

## What is left

**The router's peak was not halved, and a refusal doesn't cost 12 µs.** At the peak 43% of its time is in system calls on sockets, most of it the kernel delivering the response, which on loopback is charged to the sender. For a refusal, reading, writing and epoll
alone took 11 µs. The rest is flat: the signature is 5%, JSON about 6%, routing about 9%, and allocating 3%, and much of each is the first touch of memory that has left the cache. A `GetItem` allocates 5 times in the front door, a `PutItem` 6 and an `UpdateItem` 16.

On nodes, with [the ring](ring.md), the largest costs were these:

| | at 5,000, % | at the peak, % |
|---|--:|--:|
| Looking for new request IDs, nearly all in the memtable | 6 | 11 |
| Inserting into the memtable | 7 | 10 |
| Syncing | 17 | 8 |
| Sending | 13 | 5 |
| Go's scheduler, and sleeping | 13 | 8 |
| Go's monitor thread | 7 | under 2 |
| Allocating | 5 | 7 |

The monitor thread makes a third of a quiet node's wake-ups. Each sync that begins on an idle node wakes it, and it then polls until the sync ends. Asynchronous writes, begun by the loop, would remove that and the hand-offs to and from the syncer. That is reasoned, and was not built.
