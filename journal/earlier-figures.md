# Figures from before the scheduler

What the page on performance said at `d4b09e7`, kept for comparison. None of it describes [the present admission](scheduler.md).
Unless a figure says otherwise it is from `f6d0e98`, on a quiet 32-core virtual machine.

## What was missed

| target | result |
|---|---|
| Bystanders' p99 at most 1.1 times calm, with tenfold retries | **2.0 to 3.3** for reads (2.5 to 5.0 ms in the middle run), and up to **1.66** for writes |
| The same at twice the budget | 1.04, **1.21** and **1.69** for reads; 1.00, 1.05 and **1.49** for writes |
| The same with large hot items | **1.23** for reads and **1.18** for writes, and one bystander waited **540 ms**. Not measured again since `2f98932` |
| The same on a small table whose players send bursts | **9 to 15** times at `28ead10`, and one waited **225 ms**. If its hot keys were warm before, **86** times |
| The same within budget | Met for reads and writes. Steady keys had **1.11** in one run of three, and bursts **1.37** in one of three with warm hot keys |
| No bystander is refused | None was, in any benchmark at `f6d0e98` or later. But some are [around faults](../docs/promises.md#where-the-promises-stop), and [a model](habits.md#what-is-left) still refuses steady keys in two corners |
| No bystander waits over 100 ms | In one partition with 300 hot keys that may not split, a few wait **up to 0.9 s** as the surge begins |
| Other partitions' p99 at most 1.2 times after a failover | **1.5 to 2.1** for reads when the pool's node is paused, and **3.3 to 6.6** in the first 2 s. After other faults the medians meet it, but single runs had **up to 1.52**, and once **9.83** in the first 2 s |
| Hot keys share equally (Jain's index 0.9) | **0.8** where a share is only two or three requests, and **0.25 to 0.7** where they have habits and can't be split apart |
| A refusal costs a router a third of a served request | **0.36 to 0.38**: serving has become cheaper, and refusing has not |
| 1.5 million requests a second on 600 nodes | Refusals from **380,000**, and a [**collapse** at 500,000](scale.md#what-gave-way) |
| From 3 to 24 machines at 85% of linear | **74%** |
| Control under one core, at 600 nodes | 0.85 to **1.04** under traffic |

[Scale](scale.md#what-was-missed) lists the other misses at 600 nodes and across zones.

## A hot key costs only itself

![One opening of the tournament](opening-2f98932.png)

```sh
heatsink bench tournament --preset packed --openings 2
```

Three runs of two openings. 70% of the traffic moves onto 300 keys in four partitions, whose ceilings can't serve them until they split.

| | target | the three runs |
|---|---|---|
| Bystanders refused | 0 | 0, and no other key that wasn't hot |
| Their reads' p99, calm and surge, ms | | 2.88 and 2.78, 2.37 and 2.50, 2.20 and 2.38 |
| Their writes' | | 5.63 and 4.91, 4.45 and 4.29, 5.40 and 4.51 |
| Reads' ratio | 1.1 | 0.98, 1.05, 1.07 |
| Writes' ratio | 1.1 | 0.87, 0.97, 0.92 |
| In the first 2 s (few requests, so rough) | 1.1 | reads 0.85, 0.96, **1.10**; writes 0.85, 0.83, 0.91 |
| Bursts, steady keys, the quiet table | 1.1 | at most 1.00, **1.11** and 1.07 |
| Longest wait, through the splits | 100 ms | 30, 33, 25 ms |
| Splits are over | 5 s | 2.47, 2.46, 2.45 s; 40 partitions become 59 or 60 |
| Hot keys' share of the room | 95% | 99.8% |
| Most of the budget admitted | 110% | 80%, which is what was offered |

The plot is of five openings at commit `2f98932`, on an idle 32-core Xeon virtual machine. None of 30,900 bystanders' requests was refused, and the longest wait was 8.5 ms.
Their reads' ratio was 0.97 (0.87 to **1.20**), and their writes' 0.97 (0.44 to **1.19**). The quiet table's writes just missed, at **1.10**.

### Since the changes for failover

One opening a run, `a707217` and `28ead10` in turn. No bystander was refused. The host took CPU away in the first run of the one and the last of the other.

| | `a707217` | `28ead10` |
|---|---|---|
| `packed`: reads' ratio | **1.21**, 0.98, 1.02 | 1.00, 1.07, 0.73 |
| writes' ratio | 1.01, 0.54, 0.84 | 0.97, 0.92, 0.68 |
| bursts' ratio | 1.10, 0.94, 0.82 | 0.90, **1.18**, 0.61 |
| longest wait, ms | 25, 16, 17 | 45, 29, 34 |
| `small-table`: bursts' p99 in the surge, ms | **13, 15, 19** | **23, 32, 25** |
| `bench peak`, a second | 78,824, 91,657, 80,703 | 82,811, 94,505, 88,804 |

The longest wait grew, and we haven't traced why. The small table looked worse too, so we ran it six more times each on the Xeon, beside other work: 18 to 32 ms before, and 11 to 29 after.

### The other openings

`heatsink bench tournament --preset NAME --openings 1`, three runs. No bystander was refused in any, and at most 106.2% of the budget was admitted.
The host took CPU away during the first run.

| preset | reads' ratio | writes' ratio | bursts' ratio | longest wait, ms | hot keys' share of the room |
|---|---|---|---|--:|---|
| `warm,packed` | 1.02, 0.96, 1.00 | 0.92, 0.40, 0.81 | 0.90, **1.37**, 0.86 | 40 | 99.7% or more |
| `twice` | **1.69, 1.21**, 1.04 | **1.49**, 1.05, 1.00 | **1.71, 1.33**, 1.08 | 50 | 97.7% or more |
| `retries` | **3.28, 1.99, 1.96** | **1.66**, 0.78, **1.65** | **2.51, 1.51, 1.73** | 53 | 98.2% or more |
| `small-table` | | | **8.0, 10.1, 4.9** | **199** | 99.3% or more |

Under `retries` the quiet table slows about as much (1.7 to 2.9 times). Its 100,000 attempts a second nearly fill the machine, and at an earlier commit the same storm at a quarter of the size cost nothing.
So we believe that the cause is the CPU spent on reading and refusing, and that routers need room for it. One opening's noise is larger than the target: `no-surge` has given 1.11 and 1.23.
[The journal](habits.md) has `warm` and `slow` on a small table, and where partitions may not split.

These are from commit `2f98932`, with `--openings 3`, on that Xeon. Other programs kept 9 to 14 cores busy during the rows marked †, so their ratios are rough, and those under 1 are noise.
No bystander was refused in any, and at most 105.4% of the budget was admitted. Ratios are the median and range.

| preset | reads' ratio | writes' ratio | first 2 s: reads, writes | hot keys' share of the room |
|---|---|---|---|---|
| `retries,fixed` | **1.38** (0.84 to 1.42) | **1.91** (1.05 to 2.33) | 0.82, 0.64 | 99.6% or more |
| `twice,fixed` † | **1.30** (1.23 to 1.51) | **1.35** (1.33 to 1.57) | **1.25**, 1.06 | 100% |
| `large-items,packed` | **1.23** (1.22 to 1.25) | **1.18** (1.00 to 1.50) | **2.69, 1.33** | 99.4% or more |
| `hot-reads,packed,fixed` † | 0.89 (0.59 to 1.73) | 0.82 (0.57 to 1.13) | **1.36, 1.39** | 98.7% or more |
| `hot-writes,packed` † | 0.89 (0.53 to 1.08) | 0.51 (0.45 to 0.90) | 0.73, 0.40 | 99.4% or more |

In the first three the quiet table missed too, at **1.14 to 1.92**. With large items, bursts slowed **7.6** times in the first 2 s, one bystander waited **540 ms**, and Jain's index was **0.69 to 0.73**.

[The journal](admission.md#on-real-processes) has older runs still, in the worst of which tenfold retries behind six routers gave 9.6.

Not measured for this page: `one-key`, and the other combinations of the presets. Scattered hot keys within budget were measured
[across three zones](scale.md#three-zones): 1.03 and 1.05 for reads, and 0.99 and **1.11** for writes.

## Failover

`heatsink bench failover --preset NAME --runs 1`, three runs each at commit `28ead10`. Hot keys' clients retry tenfold. The host took CPU away during the first run of `rebuild` or `pool,pause`.
**No key that wasn't hot was refused in any of the 21**, in the victim's partitions or any other.

| preset | served again, ms | target | at `1091ebf` | most of the budget |
|---|---|--:|---|--:|
| `crash` | 71, 72, 67 | 300 | 95, 117, 60 | 59% |
| `pause` | 979, 1,056, 1,164 | 1,500 | 1,379, 1,243, 1,371 | 59% |
| `cut` | 1,080, 1,007, 1,065 | 1,500 | 1,183, 1,194, 1,236 | 59% |
| `rebuild` | 66, 77, 50 | 300 | 111, 69, 55 | 59% |
| `pool` | 120, 160, 107 | 300 | 126, 139, 106 | 103.6% |
| `pool,pause` | 1,139, 1,000, 1,045 | 1,500 | 1,255, 1,432, 1,331 | 104.3% |

The older figures were taken on another day, not in turn with these. The gain is from [serving a backlog in order](failover-queue.md#the-oldest-were-still-served-last).

In the partitions that the victim didn't lead, the p99 after the fault may be 1.2 times what it was before, which was 2 to 8 ms. `no-fault` shows what comes about by itself.

| preset | reads | writes | the new leader's node | first 2 s: reads | first 2 s: writes |
|---|---|---|---|---|---|
| `no-fault` | 1.17, 1.04, 1.03 | 1.13, 1.02, 1.09 | | 1.05, 1.03, 0.93 | 1.08, 1.05, 1.11 |
| `crash` | 1.04, 1.00, 1.05 | 1.01, 1.03, **1.28** | 0.94, 1.07, 1.17 | 1.06, 1.03, 1.09 | **1.22**, 1.09, 1.03 |
| `pause` | 1.17, 1.14, 1.06 | 1.13, 1.10, 1.00 | 1.12, 1.08, 1.11 | 1.08, 1.10, 1.05 | 1.01, 1.13, **9.83** |
| `cut` | 1.06, 1.11, **1.52** | 1.16, 1.10, 0.91 | 1.13, 1.14, **1.23** | 1.07, 1.08, **1.80** | 1.17, 1.09, **1.22** |
| `rebuild` | 0.99, 0.99, 1.10 | 0.71, 0.64, 0.99 | 0.84, 0.78, 1.00 | 1.11, 0.96, 1.00 | 0.80, 0.61, **1.80** |
| `pool` | 1.17, 0.91, 0.78 | 1.19, 1.00, 0.90 | 1.01, 0.98, no sample | 0.97, 1.01, 1.03 | 0.89, 1.04, **1.67** |
| `pool,pause` | **2.07, 1.48, 1.54** | **1.63**, 1.18, **1.33** | **1.56, 1.36, 1.33** | **6.55, 3.29, 3.52** | **4.06, 2.19, 2.47** |

The rebuild took 14 to 15 s in a cluster that held 600 MB. The ratio during it was 0.87, 0.84 and 1.02, and in its first 2 s 0.80, 0.82 and 0.97.

Outside `pool,pause`, every median meets the target, and nearly all the misses are in the third runs. We didn't trace those; the 9.83 is a p99 of 56 ms.
At `1091ebf` the writes' median after a pause was 1.52, mostly from [flushes, the removing of files and the installing of snapshots](tail-latency.md#the-disks-chores), which are now paced.
A node whose log takes over 12 MiB a second isn't paced, and keeps that tail.

`pool,pause` is not mended. Thousands of waiting clients open new connections, and [the routers collect garbage](tail-latency.md#when-the-pools-node-is-paused) on a machine that is nearly full.
[Scale](scale.md#three-zones) has failover across three zones, from before these changes.


## The tournament at a6e4dc9

One opening each with seeds 71, 72 and 73†, and one more from game servers with an SDK's pools and retries. The ratio is the bystanders' p99 in the surge to that in the calm, which is about 2 ms.
The targets are no refusal, a ratio of 1.1, and no wait of 50 ms. One opening's 95% interval is 35 to 50% either way, so **these runs can't tell 1.1 from 1.3**.

| opening | bystanders refused | ratio | with an SDK | at `d4b09e7` | longest wait, ms | hot keys' longest, ms | their share of the room, % | Jain's index |
|---|---|---|---|--:|--:|--:|--:|--:|
| `packed` | 0 | 1.00, 1.06, 1.06 | 1.02 | | 8 | 39 | 99 | 1.00 |
| `warm,packed` | 0 | 1.05, **1.11**, 0.99 | | | 24 | 36 | 99 | 1.00 |
| `fixed,packed` (once) | 0 | 0.98 | | | 8 | 8 | 99 | 0.99 |
| `costly` | 0 | 0.96, 1.05, 1.07 | | 32 | 10 | **328** | 98 | 0.95 |
| `small-table` | 0 | 1.02, 1.10, 1.02 | **1.12** | 11 | 35 | **2,488** | 96 | **0.73** |
| `large-items,packed` | 0, **54**, 0 | **1.19**, 1.08, 1.02 | 1.02 | 126 | 6 | **1,852** | 97 | **0.70** |
| `crammed` | 0 | 1.04, 1.02, **1.31** | | | **1,280** | **2,248** | 95 | 0.97 |
| `twice` | 0 | **1.27, 1.21, 1.16** | **1.22** | | 10 | **185** | 98 | 0.92 |
| `sudden` | 0 | **1.24, 1.14, 1.66** | | | 23 | 40 | 99 | 0.93 |
| `shifting` | 0 | **1.23, 1.28, 1.34** | | | **338** | **800** | 100 | **0.51** |
| `retries` | 0 | **1.69, 1.73, 1.69** | **1.79** | 15 | 19 | 42 | 99 | 0.95 |
| `huge-items` | 0 | **1.85, 1.77, 1.67** | **1.73** | 296 | **605** | **3,564** | **92** | **0.07** |

The last four columns give the worst run. The figures for `d4b09e7` are single openings, made earlier and not in turn with these.

- Under `twice`, `sudden`, `retries` and `huge-items` a quiet table on the same machine slows about as much, and the extra time is mostly outside the nodes.
- The long waits are for tokens, in the first seconds, while [hot keys can't yet be told from returning players](../docs/fairness.md#where-it-stops).
  In those seconds the ratio under `crammed` was **2.4, 102 and 521**.
- With seed 72, `large-items,packed` refused **54 to 124** bystanders' requests in 5 runs of 17, and its ratio was once **1.39**. [That has been mended since](a-quiet-past.md).

## Speed before the event loops

Three runs each, in turn on nine quiet cores. `bb0afcb` still had reads that peek, and one of its runs† lost much CPU to the host.

| | `c80e2ca` | `bb0afcb` | target |
|---|--:|--:|--:|
| CPU for a request at 5,000 a second on three nodes, µs | 960, 917, 958 | **840, 887†, 814** | 555 |
| p99 at that rate, ms | 2.7, 2.5, 2.6 | 2.6, **3.8**†, 2.5 | no worse |
| The peak, against etcd's on the same nine cores | 1.44, 1.45, 1.62 | **1.56, 1.35†, 1.40** | 2 |
| CPU for each at the peak, against etcd's | 0.69, 0.68, 0.60 | **0.63, 0.66†, 0.70** | 0.5 |

At `f6d0e98` the peak was 82,043, 98,712 and 82,960 a second, against etcd's 56,015, 68,286 and 62,760. At 5,000 a second a request took 981, 899 and 940 µs, against 940, 920 and 881.
[The baseline](baseline.md), run in turn with those, served 55,957, 73,835 and 50,816. At `a6e4dc9` the peak was 90,014, 94,678 and 97,117, against 82,119, 87,864 and 89,511 at `d4b09e7`.

## Other runs from before admission and execution were redesigned

Where no commit is given it is `f6d0e98`.

### Budgets

`heatsink bench budget --preset NAME`. One run each, at earlier commits and on a busy machine, but for the first row.

| | target, in every 10 s | result |
|---|---|---|
| 100,000 writes a second behind 200 routers, offered three times that, [on separate machines](scale.md#200-routers-against-one-budget) | 95 to 110% | 99.9 to 107.9% |
| 50 a second behind 200 routers (`tiny`) | 95 to 110% | 99.6 to 105.8% |
| Even traffic at 80% of it (`even`) | nothing refused | nothing refused |
| After idleness (`idle`) | 110% | 107.8% |
| The pool's node is killed, or paused (`crash`, `pause`) | 110% | 105.8% |
| Tiny updates to large items (`large-items`) | 110% | 99.5 to 106.5% |

One item that costs more than a table can gather may [pass the bound](admission.md#items-larger-than-the-bucket): in a model, 400-unit items on a budget of 50 reached **160%**.

### go-ycsb

Its DynamoDB binding, unmodified (upstream commit `d383d2b`), against `heatsink dev --nodes 3 --routers 1 --ceiling 10000000`. One run each, at an earlier commit, on a 32-core Xeon
virtual machine with some other load: 16 cores for the cluster and 16 for the client. Keys were uniform, and there were no errors.

| workload | operations a second | reads' p99, ms | writes' p99, ms |
|---|--:|--:|--:|
| load | 19,214 | | 16.9 |
| A | 20,962 | 10.1 | 15.6 |
| B | 29,387 | 12.6 | 15.6 |
| C | 28,519 | 14.1 | |

Set `dynamodb.endpoint` to the router, and `dynamodb.region=local`, `dynamodb.rc.units=1000000`, `dynamodb.wc.units=1000000`,
`dynamodb.consistent.reads=true`, `recordcount=100000`, `operationcount=300000` and `threadcount=128`.

### A long run

```sh
heatsink bench peak --runs 1 --parts rate --duration 36m --keys 3000000 --skew 0.5 --rate 3000 --procs 2 --generator-cores 2 --node-flag=--cache=64
```

One run, at commit `9d8137e`, on 8 cores of that Xeon while other work kept 13 more busy. Each node held about 900 MB, which is 14 times its cache.
None of 6.5 million requests was refused or wrong.

- A node's resident memory went from 204 to 211 MiB in the first four minutes, and then to 215.
- Its disk rose from 907 to 1,079 MB while request IDs gathered. After that it stayed between 975 and 1,052 MB (sampled every four minutes).
- The median of each second's p99, in steps of four minutes, was 4.0, 3.8, 3.7, 3.8, 3.2, 3.1, 3.7, 4.1 and 4.5 ms. So it ended 12% above where it began, within a band
  of a fifth either way. The last three steps rise; a longer run would be needed to tell that from the machine's other load.

### Scale

From [earlier runs](scale.md#earlier-results), which have the commands; [scale](../docs/scale.md) has one cell at full load. Mostly one run each. The 600 nodes shared one disk, and served about 5,000 requests a second.

| | target | result |
|---|---|---|
| From 3 to 24 storage machines | 85% of linear | **74%**: 174,000 to 1,038,000 a second |
| Control's CPU at 600 nodes | 1 core | 0.40 idle, 0.85 to **1.04** under traffic, 0.87 in a rebuild |
| A tournament among 30,000 tables | none refused, 1.1 times | none refused; 1.06 for reads, **1.40** for bursts |
| A tournament across three zones | none refused, 1.1 times, 100 ms | none refused; at most **1.11**, but **1.6 to 2.0** with retries; one wait of **191 ms** |
| Failover across three zones | 300 ms, 1.5 s, none refused, 1.2 times | 57 to 99 ms; 1.16 to 1.36 s; none refused; up to **1.8** times |
| Work follows traffic | | Idle tables add nothing. One slow key causes 41 pool messages a second |
| Tables created a second | 500 | 660 to 803, but **452** on a host that was short of CPU |
| Memory for an idle replica | 20 KiB | 19.4 KiB in one run; **26 to 28** with more threads or fewer nodes |
| A node with 10,000 idle replicas | 5% of a core, back in 10 s | 0.9% and 1.9 s at worst |
| 200 routers restart, or 30 nodes are lost | no stampede | see [scale](scale.md#work-follows-traffic) |
| Rebuilding | to be measured | 28 MB a second for each node |

## The soak behind the sums for disks

The soak was one run at commit `27d1519`, on three nodes with a small cache and 768 MB of items. (There has been [a lighter one](earlier-figures.md#a-long-run) since.)

```sh
heatsink bench peak --runs 1 --parts rate --duration 36m --keys 3000000 --skew 0.5 --rate 5000 --procs 3 --node-flag=--cache=64
```

A node's memory stayed at 184 to 186 MiB. Its disk grew until the first request IDs expired, and then stayed between 1.11 and 1.19 GB; that is only one whole cycle of expiry.
IDs were then kept for 11 to 22 minutes. They are now kept for 26 to 52, so allow 2.4 times as much for them: about 0.1 MB for each write a second, on each replica, beyond these figures.
To follow the disk and the cache in a run of your own, read the nodes' [metrics](../docs/reference.md#metrics) `disk_bytes` and `cache_misses_total`.

## Speed before naps

`peak --runs 1 --duration 5s --cores 9`, with the stores in turn on an idle machine. The targets are those of the time.

| | requests a second at the peak | CPU for each at 5,000 a second, µs | p99 at that rate, ms |
|---|---|---|---|
| Heatsink, at `e50e4b62` | 79,378, 64,145, 73,944 | 632, 675, 659 | 3.5, 5.3, 3.6 |
| at `2ebfe65`, before indexes and transactions | 74,319, 85,573, 81,215 | 884, 936, 836 | 6.4, 5.5, 3.0 |
| at `03e795b`, the first version | 50,628, 54,531, 57,593 | 1,049, 1,086, 1,057 | 3.3, 6.0, 5.1 |
| etcd 3.7.4 | 57,475, 48,608, 55,510 | 900, 957, 926 | 7.1, 9.7, 8.3 |
| MongoDB 8.3.7 | 8,671, 8,879, 9,038 | 1,433, 1,380, 1,387 | 58, 74, 71 |
| Heatsink over etcd | **1.38, 1.32, 1.33** | **0.70, 0.71, 0.71** | **0.50, 0.55, 0.43** |
| the target | 2 | 0.4 | 0.38 |

- Heatsink's figures include its router and control. The other stores run without TLS or authentication.
- A linearizable read costs MongoDB a replicated write. With the weaker `majority` reads, one shorter run peaked at 15,414.
- Heatsink refused 0, 0 and **12** requests at the peak, the 12 as `hot-key`. A refusal costs a router **38 to 48 µs**, against a target of 12.
