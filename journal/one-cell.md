# One cell on separate machines

**Decision.** A node keeps its 24 peers, and sends to them at once unless it is late. Slots of 2 ms lost. Eight peers are quicker on full machines, and lost only narrowly: see [the trade-off](#fewer-packets-between-nodes).

## The questions

Cells, their pools and the answer to lateness have run only in the simulation and on a few dozen processes. One machine of 32 cores can't stand in for a cell at its true rate:
with 200 routers nothing is batched, so 150,000 requests a second take about 90 cores, and loopback has no limit on packets. So these need separate machines:

1. Does one cell of 60 nodes serve its share of production, 150,000 a second from 200 routers, through a tournament, a lost machine, a restart of the routers and a lost zone? And twice that?
2. How many packets can a machine pass when it talks to over 200 others? Earlier runs suggest anything from 23,000 to 93,000 a second.
3. Where packets are dear, what do 8 peers for a node, and slots of 2 ms between nodes, gain and cost?

The smallest cluster that gives every node and stream its true rate has 30 storage machines of 4 cores, 200 routers with two cores each, and three machines for control.
A trial on seven small machines showed that one core is too few: a router and its load took 62 to 73% of it at 1,500 requests a second, and filled it when a zone was lost.

## The first set of machines

At `6f839f66`, with [switches](../experiments/cells/peers-and-slots.patch) for the peers and slots. Each trial started a new cluster on the same 233 machines, and was run once.

**Nothing collapsed, but the cell was slow at its share of the load.** At 150,000 a second, bystanders' reads took 57 ms at the median and 750 at the p99. Of their requests, 149 in 124,061 were refused in the calm,
16 in the surge, 94 after the machine was lost, 164 while routers restarted, and 8,892 in 142,688 after the zone was lost. All 30.6 million answers were right.
At 300,000 the nodes served 273,000 a second, and 196,000 with a zone lost. **That trial's answers count as unchecked**: our script allowed the generators 12 s to finish, and two thirds of them needed more.

**We had expected packets to be the limit, and it was the storage machines' processors.** A machine sent 15,000 packets a second, and the busiest 22,700 in the surge, for which the tunnel took 0.5 of a core.
Of its four cores, the two nodes got 1.8, the tunnel 0.5 and the machine's other work 0.6, and the host withheld 0.5. The nodes were 10 ms late from about 120,000 a second on, and paced their batches.
Twice the load then took only 7% more packets. So the second question no longer decides anything, and we didn't run a test of packets alone.

A node's profile was flat: 10.5% in the memtable's inserts, 11% in writing and syncing files, 15% in sockets, 7% in allocation and 4.5% in Go's scheduler. A request cost the nodes 357 µs, or 220 when they were saturated.

**One machine spoilt the calm.** Its host withheld 2.7 of its cores, and it was over 100 ms late. One of its nodes handed over everything after four seconds. The other stayed just under the 150 ms for that,
and still led 85 of its 174 partitions 15 s later, since control moved only eight for each report. That number had been chosen on clusters whose nodes lead a few dozen.
Control now moves up to a third of them. In placement's test world, a node with 170 then leads none after ten reports, where it still led 98.

### The questions that this left

Nodes have since got event loops and a log of their own, which should cut exactly this cost. Loopback can't say by how much, since the tunnel and the host take their share only on these machines.

1. Do two nodes on four cores now have room at 150,000 a second? The full size can't be given more.
2. With four cores for each node, does the cell meet its targets, at that load and at twice that?
3. Do 8 peers gain anything beside a plain trial of the same length? The first set had none, and its slow machine came and went.

That takes 60 storage machines. Since the number of machines proved not to matter, the routers now share 67, three to each.

## The second set

At `15be8c16`. [The results](#four-trials-in-full) answer the first two questions: two nodes on four cores still have no room, and with four cores each no ordinary request was refused, though latency missed its targets.

**The faster paths gained far less on nodes than we expected.** These are one trial each, at 150,000 a second with two nodes on a machine:

| | nodes' CPU for a request | router's | reads' p50 and p99, ms |
|---|--:|--:|---|
| `6f839f66` | 344 µs | 279 µs | 30, 211 |
| `15be8c16` | 331 µs | 213 µs | 30, 180 |

We didn't find out why. A full machine batches just enough to keep up, so a saving could show as less lateness and not as less CPU, but lateness fell only from 6.4 to 5.5 ms.
Searching the memtable's list was still 10% of a node's profile, and writing to sockets 11%. The old build also did far better here than on the first set, so **the two sets can't be compared**,
and neither shows what the quicker relief gains by itself.

What we had put down to the kernel proved to be mostly the virtual machine's own service process and the kernel's workers, which grow with the load.
Of the 44 bystanders' requests that two-core nodes refused before the zone was lost, 34 were refused as hot. The likely cause is that late nodes rank keys that come in bursts, and we didn't trace it.

## Fewer packets between nodes

One trial each, in the calm, with two nodes on a machine. Compare rows only within a set. † had a machine that lacked over half of its cores.

| set | offered | design | packets that nodes send for a request | nodes' cores on a machine | reads' p50 and p99, ms | bystanders refused: calm, surge |
|--:|--:|---|--:|--:|---|---|
| 1 | 150,000 | 24 peers† (a longer trial, and the machines' first) | 3.0 | 1.79 | 57, 750 | 149, 16 |
| 1 | | 24 peers, and the [gap](congestion.md) from 1,000 requests a second | 2.7 | 1.75 | 48, 279 | 6, 0 |
| 1 | | 8 peers† | 2.6 | 1.73 | 38, 340 | 6, 93 |
| 1 | | 8 peers and slots† | 2.2 | 1.73 | 39, 220 | 0, 10 |
| 1 | 300,000 | 24 peers: 273,000 served | 1.8 | 2.00 | | |
| 1 | | 8 peers and slots: 287,000 served | 1.6 | 1.99 | 211, 3,659 | 12,230, 12,552 |
| 2 | 150,000 | **24 peers** | 3.6 | 1.66 | 30, 180 | 0, 0 |
| 2 | | 8 peers | 2.9 | 1.64 | 21, 96 | 0, 0 |

**Slots** saved a further 15% of the packets, but no CPU and nothing of the median. They were meant for machines that run out of packets, and these ran out of CPU, by when the pace is already longer than a slot.
To spare a network with room, they would also need a rule for when to begin. An **earlier gap** has such a rule, but would take distant zones or a slow disk for congestion at production's ordinary rate.

**Eight peers** saved up to a fifth of the packets and about 30% of the median, and add no delay. We had feared that new nodes couldn't be filled, but [in placement's test world](../experiments/cells/rearranging.patch) they reached 122 replicas of 150, against 131.
The price is in failures. The busiest peer sends 27 of a dead node's 150 replicas, against 17, so a rebuild takes 1.6 times as long; an earlier count, without cells, gave 3.5 times. And each survivor takes on 12% more leaders, against 4%.

We kept 24. The gain was seen only on machines that were too small anyway, the price is paid on any, and no fault was run with eight. It is one constant, `peersForNewTables`, and the first thing to try if the full size falls just short.

## The simulation at twice the full size

1,200 nodes served 3 million requests in one simulated second, and [only routers' packets had grown](#many-cells-simulated). The usual three seconds would have taken over an hour, and no fault was played.
The first try never began: its largest table asked for more than the 10,000 partitions that one may start with. The simulation's own check also sorts a table's whole map for each request, which [the patch](../experiments/cells/what-grows.patch) skips.
Control's longest flush in the calm was 31 ms, and 428 ms while 60,000 tables were created at once. A benchmark found more that grew than the simulation did: [control's plans](cells.md#controls-plans), once a zone is dead.

The machines took 283 core-hours in all.

## Four trials in full

There were 60 nodes, about 200 routers, 3,000 tables and about 11,000 partitions, so each node and each of its streams had the rate that it would have at full size.
In the surge, a tournament asks one table for twice its budget, and its hot keys' clients try ten times. The faults follow while that goes on. Each column is one run, and misses are in bold.

| | target | four cores for each node | four cores, twice the load | two cores | two cores, 60% of the load |
|---|---|---|---|---|---|
| Commit | | `15be8c16` | `15be8c16` | `9feba310` | `9feba310` |
| Requests served a second, in the calm | 150,000 | 151,000 | 301,000 | 151,000 | 91,000 |
| Wrong answers | 0 | 0 in 29 million | 0 in 12 million | 0 in 29 million | 0 in 17 million |
| Bystanders' requests refused: in the calm | 0 | 0 of 125,705 | **90** of 198,506 | **17** of 123,229 | 0 of 75,421 |
| in the surge | 0 | 0 of 107,779 | **206** of 164,299 | **1** of 105,064 | 0 of 64,179 |
| then a hot leader's machine is lost | 0 | 0 of 106,951 | not run | **8** of 106,495 | 0 of 64,719 |
| then routers restart, a tenth at a time | 0 | 0 of 322,469 | not run | **16** of 317,604 | 0 of 192,670 |
| then a zone is lost | 0 | 0 of 143,759 | not run | **7,394** of 139,859 | **144** of 87,159 |
| Other requests refused, of keys that aren't hot | 0 | 0 of 12.7 million | **2,486** of 6.2 million | **137**, and **87,093** without the zone | **2,445**, all without the zone |
| Most of the budget admitted in 10 s | 110% | 102% | 102% | 97% | 103% |
| Bystanders' reads in the calm: p50 | | 9 ms | 26 ms | 28 ms | 14 ms |
| p99 | 10 ms and the network's | **94 ms** | **361 ms** | **327 ms** | **52 ms** |
| Their p99 in the surge | 1.2 times calm | **1.9** | **1.8** | **1.6** | **1.6** |
| Bystanders' longest wait in the faults | 2 s | 1.9 s | | **5.7 s**, and **16 s** without the zone | 0.8 s, and **6.5 s** without the zone |
| CPU for a request: nodes, and router | | 440 and 210 µs | 290 and 180 µs | 330 and 220 µs | 500 and 260 µs |
| Packets that nodes send for a request | | 4.3 | 2.4 | 3.7 | 4.5 |
| Cores of the elected control process, at most | 2 | 1.2 | 0.8 | 1.1 | 1.1 |

A write whose outcome was unknown counts as refused. The last two columns have 1,319 and 13 of those, and the others none.

**What runs out first is the storage machines' CPU, beginning with the slowest machine's.** Its nodes then [send fewer, larger batches](../docs/fairness.md#overload) and give leaders to others, and what is still too much is refused.
**Two cores for each node leave no room for the loss of a zone**, though most of that miss was [the routers' machines'](full-size.md#the-cells-5-after-a-zones-loss). On faster machines, `15be8c16` refused 426 bystanders' requests there.

**One large budget holds.** A table of 100,000 writes a second, offered three times that through all the routers, admitted 99.8 to 107.5% of it in every 10 s. The writes that were served had a p99 of 1.0 s,
and about half of the refusals were `busy`, not `table-budget`.

### The machines

These were virtual machines of 4 cores, in three zones with no delay added. Each had one or two nodes (`--shards 2 --cache 1024`), or three or four routers and their load. Control had three of 2 cores, and `--grace 10m`. The data fitted in memory.

**They are much worse than real ones, so the latencies say little about a real fleet.** Their packets pass through a tunnel in user space. That and the machine's own services took about one core of a busy storage machine.
Its host withheld a quarter to a third of a core on average, and over two from the worst. The two commits ran on different sets of machines, whose speeds differed by about a fifth. A bare round trip took 2.7 ms when idle, with a p99 of 11 ms, and in the first column's calm its p99 was 26 to 35 ms. A strong read takes two.

A lost machine's processes were frozen. In the lost zone, nodes and control were frozen and routers killed. Generators stood in for a load balancer, and each checked its reads against its own writes.

```sh
flags="--preset tenth --overload 2 --warm-up 24s --calm 14s --surge 76s --endpoints … --spares … --machines 67 --machine $I"
heatsink bench fleet $flags --create       # once, when all nodes are up
heatsink bench fleet $flags --event machine=12s --event routers=24s --event zone=60s --start-at $START --record $I.rec
heatsink bench merge *.rec --by-second
```

60% of the load was `--rate 84000 --budget 9600`. Twice the load was `--rate 280000 --budget 32000 --warm-up 12s --calm 12s --surge 10s`. The large budget was `heatsink bench budget --budget 100000 --duration 15s`, with a ceiling of 10,000.

## Many cells, simulated

The simulation runs the real routers, controller and shards, but has no limit on CPU. It shows what grows with the cluster, and not what machines can carry. These are one simulated second of calm traffic each, and neither broke a promise.

| | 60 nodes, 20 routers | 1,200 nodes, 400 routers |
|---|--:|--:|
| Requests a second | 150,000 | 3,000,000 |
| Tables | 3,000 | 60,000 |
| A node's peers, at most | 25 | 25 |
| Packets a second from the busiest node | 10,100 | 10,700 |
| Packets a second from the busiest router | 7,900 | 14,000 |

Only routers' packets grow. With more nodes, a stream's requests are too far apart to carry the acknowledgement of the last answer. That can add at most one packet to a request.

In these runs, a tournament asks one table for twice its budget, which is 267 units a second for each node:

| nodes in the cluster | 60 | 150 | 600 | 1,200 |
|---|--:|--:|--:|--:|
| Most messages about the budget that one node sent in a second | 2,900 | 1,800 | 3,100 | 2,900 |
| Bystanders refused | 0 | 0 | 0 | 0 |

```sh
go test ./internal/lab/sim -run WideTable -hosts 1200 -v    # six minutes
```

The first table needs [a patch](../experiments/cells/what-grows.patch), half an hour and about 28 GB of memory.

The most that was seen in any scenario is 5,400 messages a second, with ordinary keys over the budget of a table on 48 nodes. An item or a page that costs over 0.3 s of its table's budget is still [gathered](admission-rules.md#large-items) straight from all of the table's nodes, in three rounds or more. That matters only for a very large table with a budget under 1,400.
