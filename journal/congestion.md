# Congestion: larger batches and fewer leaders for a node that is behind

## The problem

24 storage machines served 56% of what eight times three would ([scale](scale.md#from-3-to-24-machines-56)). We knew that packets
had to do with it, but not why machines that were three quarters busy would go no faster.

All figures here are of `heatsink bench peak` as in [scale](scale.md#from-3-to-24-storage-machines), in thousands of requests a second.
"3" is the same 24 machines as eight clusters of three, added up, so linear growth would make the two equal. The machines were rented three times and differed
each time: **compare figures only within a table.** Trials are of one run unless two are given, and runs of one build differ by about 5%.

## What binds

Reading each machine apart, and not their sum, showed it.

- **Three quarters busy is full.** No machine of 4 cores ever showed much more than 3.4 busy. The worst had 3.2 busy and 0.45 taken by their hosts, and a sync took them 27 ms, against 1.4 ms on the best.
- **The slowest machine sets the pace.** Callers wait for their answers, so they pile up there: 2,334 requests in one node, 200 in another.
- **Its time goes on packets.** A request cost a machine 99 µs among 24 and 62 µs among 3. A node has 40 streams to write to and not 5, and a write to a socket returns at once, so no batch ever gathers behind it.

It wasn't one thread for a table (there are 24 tables), nor the routers, whose machines had over three idle cores.

## A gap between batches

First a fixed wait after every batch on every stream, to see what could be had.

| gap | 24 | 3 | CPU for each request among 24, µs |
|---|--:|--:|--:|
| none | 707 | 1,193 | 99 |
| 2 ms | 845 | 1,534 | 83 |
| 4 ms | 1,028 | 1,627 | 70 |
| 6 ms | 1,085 | | 65 |

That is a large gain, and at both sizes. An earlier try ([transport](transport.md#lingering)) had found none, with a gap of 0.2 ms, on one kind of stream, and over loopback.
But a fixed gap would multiply a calm request's latency, so the question is when to have one. These were *reasoned*, and only the last was built.

| the sign | what is wrong with it |
|---|---|
| The process's CPU | It was 1.5 cores of 4 on a machine that was full |
| The machine's CPU | A flood of refusals raises it, and bystanders would pay |
| Requests in flight | One starved table, whose requests wait for tokens, would slow all the others |
| **The median time that cold requests spend in the node** | It counts a slow disk or distant zones as congestion. So it is used only above 5,000 requests a second, and only beyond 4 ms |

The gap is half of that excess, and at most 8 ms. So nobody waits for a batch unless ordinary requests are already waiting twice as long. A batch of 64 goes at once, which keeps
small clusters quick. The node sends its gap with each batch, and routers and peers keep it too, since receiving costs as much as sending. Pings have their own stream and never wait.

## Fewer leaders for a slow machine

Placement weighs load, and takes all nodes to be alike. Now a node that falls behind says so, and control hands up to a third of its load to its followers with each report.

The first version went by the same time in the node, from 15 ms. That was wrong: the time includes other nodes' gaps, so healthy nodes crossed the line too, and eight of 24 gave away half their leaders or more.
The wait in the node's own inbox tells them apart: 7 and 10 ms on the two machines whose hosts were busiest, and 0.05 to 0.55 ms on the rest.

| runs of 15 s, alternately | 24 |
|---|--:|
| the gap alone | 901, 970 |
| and leaders moved by the inbox's wait | 1,012, 1,060 |

Three machines gained nothing that we could see. It can only do so much, because following is most of the work: a machine that was down to 8,000 requests a second, a fifth of its share, was still full.
A node that was relieved is given no leaders for a minute. If it is still slow after that, it gets some back and loses them again. Moving its replicas too was not built.

## What lost

They are switches in `experiments/transport/congestion-variants.patch`.

| | 24, without and with | why |
|---|--:|---|
| Flush all streams at the same instant | 969, 958 | No fewer wake-ups that we could see |
| Space the syncs too | 969, 981 | A third as many syncs, and no gain beyond the noise |
| Space the shards' turns as well, so that more reads share a round | 981, 884 | Raft messages for each request fell from 2.0 to 1.2, but the node's CPU only from 48 to 47 µs, and every hop waits longer |
| The same with gaps up to 16 ms | 884, 738 | The callers then spend their time waiting, and machines are half idle |
| Delay TCP's acknowledgements | 1,026, 1,051 | Within the noise, and for Linux only |
| Cubic in place of BBR | 969, 931 | Nothing, though another pair had 1,085 and 1,187 |
| 4 peers for a node, not 16 | 884, 997; and 1,026, 1,003 | It helped only beside spaced turns. A dead node's leaders and repairs would fall on four others |

The third row also settled two ideas that we then didn't build: sharing rounds of confirmation between groups, and asking one follower first. Both save messages, and messages are cheap. Packets aren't.

## The result, and what is left

From 636 to 1,038 among 24, and from 1,069 to 1,394 among 3: **74% of linear, and the target was 85%.** Now every machine is nearly full, so the ratio is that of the cost of a request: 71 µs against 53.
Of those 18 µs, 16 are outside our process, in the kernel and the tunnel. Longer gaps would cut them, but with 1,536 callers for each node they cost more in waiting than they save. With twice the callers, gaps of 16 ms
and spaced turns, we saw 1,117 against 1,274, which is 88%. We don't count it: it changes the benchmark, and it gets there partly by slowing the three.

What it costs elsewhere, before and after:

| | before | after |
|---|--:|--:|
| One machine of 8 cores, the median of 24: peak, a second | 58,200 | 64,100 |
| CPU for each, routers included, µs (lower in 23 pairs of 24) | 88 | 79 |
| p99 at 5,000 a second, ms (lower in 15 pairs) | 4.5 | 4.2 |
| 24 machines at a fixed 140,000 a second: p50 and p99, ms | 11, 36 | 10, 30 |
| at 200,000 | 13, 50 | 13, 38 |
| at 400,000 | 24, 102 | 20, 51 |

At 500,000 the old code refused 947 as busy, with a p99 of 257 ms. The new code's run was spoilt by a load machine that ran out of ports.
