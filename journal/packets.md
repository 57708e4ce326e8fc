# Half the packets

At the peak, batches make a request cheap. But in production a node's 2,500 requests a second come over 200 streams and go to 24 peers,
so nothing batches: a request took 11 packets, and 44% of them were bare acknowledgements. The targets were 6 packets, and 0.6 times the CPU of `c80e2ca` at 5,000 a second.

**The first is just missed, with 6.24: the design that gave 5.58 could hang. The second is missed by far**: packets were not what the CPU went on.

All figures are from eight cores of a virtual machine whose other cores were busy. The counts repeat to about 0.03. CPU and latency are only indicative: one build's runs differed by a tenth.

## Packets

`heatsink bench peak --preset streams --runs 1 --duration 5s --binary BUILD`, one run each. With 70% reads the floor is 4.6.

| | packets | bare | sent by nodes | by routers |
|---|--:|--:|--:|--:|
| `c80e2ca` | 11.08 | 4.87 | 9.08 | 1.88 |
| `57dfa3b`, on which the rest were built | 11.23 | 4.96 | 9.24 | 1.87 |
| **1.** A commit index waits, alone | 10.98 | 4.84 | 8.98 | 1.88 |
| **2.** One follower confirms a read, alone | 9.30 | 4.00 | 7.30 | 1.88 |
| **3.** One connection for a pair's messages, alone | 8.24 | 2.03 | 6.23 | 1.88 |
| **4.** Acknowledgements wait, alone | 10.72 | 4.52 | 8.97 | 1.62 |
| 1 and 2 | 8.42 | 3.59 | 6.44 | 1.86 |
| 1 to 3 | 6.50 | 1.66 | 4.52 | 1.87 |
| **1 to 3, and `TCP_QUICKACK` off** | **6.24** | 1.42 | 4.51 | 1.62 |
| All four, with reads that peek | 5.58 | 0.75 | 3.85 | 1.61 |

What is left over the floor, besides the 0.67 of section 4: 0.6 for routers' acknowledgements of replies, which Linux holds for only 40 ms where a stream's requests are 80 ms apart; 0.2 for pings; and 0.15 to and from control,
which is mostly an artefact of having 33 routers for so few requests.

### 1. A commit index waits

Raft's own message for a commit was already withheld, but a heartbeat followed 100 to 200 ms later, and a partition's writes are 220 ms apart. It now follows after 750 ms.
This matters more once a read's heartbeat goes to only one follower: 2 alone saves 1.9, and 2.6 on top of 1. Splits, merges and changes of membership are still told at once.
A wait of a second was tried first. Two stories rely on an idle group's having settled within one, which is a fair thing to promise, so the wait gave way.

### 2. One follower confirms a read

Raft still counts the answers, and to it the other heartbeat is merely lost. So time decides only whom to ask, and a strong read depends on no clock.
Each shard times one heartbeat at a time to each node, and its leaders ask the quickest. An answer that is still awaited counts for as long as it has taken, so a paused node is avoided within a millisecond or two, by all partitions.

In the simulation ([the patch](../experiments/packets/whom-to-ask.patch)), with one node of three in trouble, three seeds each. These are the strong reads that the other two lead, in ms: p50, p99, and the slowest.

| the follower | ask both | **the quickest, and the other after 4 ms** | after 1 ms | never, until an inspection | always the same one, and the other after 4 ms |
|---|---|---|---|---|---|
| is well | 1.73, 2.24, 2.5 | 1.82, 2.36, 2.7 | 1.81, 2.33, 2.7 | 1.82, 2.36, 2.7 | 1.82, 2.37, 2.6 |
| is slow, by up to 10 ms each way | 1.81, 2.36, 2.6 | 1.81, 2.34, 2.5 | 1.82, 2.35, 2.6 | 1.81, 2.37, 2.5 | **5.74, 6.65**, 7.2 |
| stops for 20 ms in every 200 | 1.74, 2.26, 2.5 | 1.82, 2.51, 8.4 | 1.82, 2.44, 5.4 | 1.82, **10.6, 21.8** | 1.85, **6.31**, 6.8 |
| is paused | 1.78, 2.32, 2.6 | 1.81, 2.35, 8.5 | 1.81, 2.36, 4.3 | 1.81, 2.37, **175** | 1.86, **6.51**, 7.1 |
| is killed | 1.77, 2.30, 2.6 | 1.80, 2.33, 7.2 | 1.81, 2.33, 4.5 | 1.81, 2.36, **92** | 1.82, 2.37, 2.7 |
| is in one of three zones, 2.5 ms apart there and back | 4.18, 4.80, 5.1 | 4.32, 5.03, 5.3 | 4.32, 5.03, 5.3 | 4.32, 5.04, 5.4 | 4.31, 5.03, 5.4 |
| is in a zone 30 ms away | 2.82, 3.38, 3.6 | 2.81, 3.35, 3.6 | 2.81, 3.34, 3.5 | 2.81, 3.35, 3.7 | **6.76, 7.65**, 7.9 |
| packets between nodes, when it is slow | 3.55 | 2.43 | 2.43 | 2.42 | 3.16 |

**It costs about 0.1 ms of every strong read**, which no longer gets the quicker of two answers, and a read or two take 8 ms when a node stops.
A wait of 1 ms looks better here, where nodes have no hiccups. We kept 4 ms because real ones have them, and because each timer that fires wakes a thread (reasoned; on real processes 50 ms did no better than 4).

The second ask can't add to an overload. There is one at a time for a partition, so a read never costs more than the two heartbeats that it used to. Its wait grows with the first node's usual time
and with the lateness, and it isn't sent to a node that is late too.

### 3. One connection

Either node still dials when it has something to send, since a lender may be no peer. The one with the higher address moves to the other's connection when there is one.
It sends a last batch on its own and waits for that to come back, so the move loses and reorders nothing, and changes no epoch. The price is a shared fate: whoever hangs up ends both directions.

Not built:

- **Only the lower address dials**, and the higher asks it to. That needs no move, but a request to dial that crosses a new connection can't be told from news that the old one is dead.
- **Answers return on the connection that their question came on.** Linux would then never acknowledge by itself, but a group's messages would take two paths, and replicas rely on their order.
- **Pings that ride on messages** would save 0.2 at most. A ping could then wait behind a full window or a lost packet, and failover rests on its not doing so.

### 4. Acknowledgements wait

The guess was that 3 would leave next to no bare acknowledgements between nodes. It left 0.67, one for every other question.
Linux acknowledges at once when a read empties the buffer of a second small packet, whatever `TCP_QUICKACK` says, and on a shared connection the packet before a question is as often as not an answer.
So we made reads peek, and consumed what they had seen after the next write. That took the 0.67 to 0.01, and the whole to 5.58.

**It could hang a connection for good, and is [a patch](../experiments/packets/peek-to-delay-acks.patch) now.** Under the race detector, a follower stayed at the first large entry in about half the runs of one test.
`ss` showed why: 1,960 bytes that had been peeked at kept a buffer of 109 KB alive, of a socket's 128. So its window was closed, and the reader waited for the rest of a message before it would write, and so consume.
A rule for that case could be added. But the trick leaned on one habit of the kernel's and had tripped on another, for no gain in CPU. Only `TCP_QUICKACK` stays.

## CPU

`heatsink bench peak --parts rate --keys 20000 --runs 1 --duration 5s`, which is 5,000 a second on three nodes, in turn, three runs each.

| | CPU, µs | of which nodes | wake-ups | p50, ms | p99, ms |
|---|---|---|--:|---|---|
| `c80e2ca` | 702, 705, 711 | 561 | 18.0 | 0.77, 0.78, 0.82 | 2.20, 2.22, 2.67 |
| `57dfa3b` | 726, 742, 756 | 591 | 16.7 | 0.86, 0.90, 0.96 | 2.82, 3.07, 3.15 |
| 1 to 3, and `TCP_QUICKACK` off | 717, 725, 728 | 568 | 16.1 | 0.97, 1.00, 1.04 | 2.70, 2.86, 3.39 |
| and system calls that Go's scheduler isn't told of | 668, 686, 695 | 535 | 15.8 | 0.85, 0.90, 0.93 | 2.70, 2.89, 3.14 |
| and `GOMAXPROCS=3` | 653, 657, 711 | 512 | 15.7 | 0.81, 0.81, 1.02 | 2.34, 2.61, 3.06 |
| and 2 | 641, 644, 652 | 495 | 13.8 | 0.87, 0.88, 0.92 | 2.49, 2.78, 2.92 |
| and 1 (one run) | 545 | 402 | 10.3 | 1.31 | **7.41** |

The finished build, later, took 664 to 676 µs with a p99 of 2.26 to 3.17 ms in the four runs in which the machine was calmest, where `c80e2ca` took 687 and 690 with 1.97 and 2.06.
**So its p99 is worse than `c80e2ca`'s**, as that of the build before it already was (2.77).
**In one run of the finished build's eight, requests took seconds** and 3,208 were not served. The cause is not known, and its logs were not kept. In the run just before it, `c80e2ca` had a p99 of 192 ms, so the machine may have stalled.

Two fifths fewer packets saved 2%. A bare acknowledgement wakes nobody, and wake-ups are the cost. Apart, in one run each:

| | before: CPU on nodes, and their wake-ups | after |
|---|---|---|
| strong reads alone, 5,000 a second | 371 µs, 12.2 | 306 µs and 9.5 with 1 and 2; **244 µs and 6.0** with the quiet system calls too |
| writes alone, 1,500 a second | 1,461 µs, 36.7 | 1,480 µs and 36.1 with 1 to 3 |

So **three quarters of the nodes' CPU goes on the 30% that are writes**, at twelve wake-ups on each replica. A sync passes through the shard, the syncer and Pebble's log writer and back, and Go's monitor thread ticks for as long as it lasts.
In a profile of all processes, shards took 21%, the scheduler 16%, Pebble's log writer with its system calls 11%, and sending 11%.

The quiet system calls stayed. `Read` and `Write` on a socket tell the scheduler that they may block, which wakes the monitor thread if the process was idle.
Fewer threads did not: even one misses the target, and two would halve the peak (reasoned). [Run to completion](wakeups.md) lost before, and wasn't tried again.
What could still reach 0.6 is fewer syncs, by spacing them or by letting the third replica lag. Both would lengthen a write, and neither was built.

A router that gets only 75 requests a second wakes 29 times for each, against 2.5 at 5,000. The likely cause, not checked, is the monitor thread again, while the event loop sleeps in its own `epoll_wait`.
Production's routers get 7,500, so it was left. It inflates the routers' CPU in both presets, and in any run of 200 routers on one machine.

The preset `nodes` did not fit six cores, for either build. Nor would 50,000 shared reads through 200 routers, which were not run. At 25,000 through four, the leader took 0.80 cores, against 0.91 for `c80e2ca` in a disturbed run.

## Checks

Of the first 4,500 seeds of `TestSeeds`, 5 fail before and 6 after (785, 823, 1117, 1258, 2149 and 4165), all for a bystander or a slow failover and none for a wrong answer. A change of messages draws other faults from the same seed, so they are not the same ones.
In 785 the new leader was elected in time, and in 1117 one follower was half a second slower than the other to give the old one up. The others were not traced to a cause. The other families, at ten times their usual number, pass before and after.
The simulation's links now count fewer acknowledgements, as real ones do, so its overloads begin from links that are less full.

`heatsink bench failover --runs 1 --retries 0 --warm-up 3s --fault-at 4s --surge 6s`, in turn. Served again, in ms:

| | before | after |
|---|---|---|
| crash, seeds 1 to 11 | 74, 75, 83, 89, 91, 95, 104, 122, 129, 138, 239 | 67, 71, 79, 94, 104, 116, 159, 159, 196, **321, 408** |
| pause | 559, 728 | 732, 753 |
| cut | 833, 857 | 678, 797 |

With the usual retries, which filled the routers' cores, a crash took 65 and 71 ms before and **95 and 181** after, a pause 498 and 579 against 390 and 428, and a cut 445 and 586 against 496 and 544.
**Failover after a crash may have become slower**: over all 13 runs of each, the median went from 91 to 116 ms, and two passed the target of 300. The machine was noisy. On a quiet machine, in turn with `c80e2ca`, six runs each, it had not: 65 to 108 ms against 65 to 107.

`bench shared --preset many-routers` measured nothing there. With 200 routers on one machine, `c80e2ca` served 4 to 7% of the reads and `bb0afcb` 1 to 2%. Why was not looked for, and whether sharing becomes the default is not decided.

## Why requests fail at the peak

They still do: 26 to 223 in each of eight runs, of over 500,000. [A patch](../experiments/packets/longer-write-jobs.patch) counted the causes of those 580.

| | |
|---|--:|
| A flooding key's write waited 30 ms behind that key's earlier writes | 362 |
| A request of such a key waited 30 ms in the shard's inbox | 130 |
| The rest, in runs in which routers held requests for a change of leader | 88 |
| A node was silent for 30 ms, which had been the guess | 0 |

The hottest key gets about 2,500 writes a second, a job evaluates at most 16, and at the peak a shard's turns are milliseconds long. With 64 writes to a job and four times its effort, the first cause fell from 184 to 21 in four runs each,
and all failures from 343 to 49. That makes a short job four times as long for every other table, and still isn't zero, so it was left out. Zero needs a different rule: the same 30 ms are what frees clients' connections from a slow disk.
