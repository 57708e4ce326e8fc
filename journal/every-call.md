# Timing every call, and a second peer

## The problem

Our figures for speed were of `GetItem` and `PutItem`, with items of 256 bytes, through our own client. A call that was a hundred times too slow, for large items or on a large table, could have gone unnoticed. And the only peer, etcd, has no indexes.

## The instrument

[`heatsink-lab calls`](../internal/lab/calls) makes each call in turn through the AWS SDK for Go, and compares each answer, and in the end each table, with a model. It is not in `heatsink bench`, which would link the SDK's DynamoDB client into the product.

A floor worked out from bandwidths would be mostly wrong, since the SDK often costs more than the store: it takes about 20 ms to decode an item of 20,000 fields. So the floor is measured. The same SDK sends the same request to a server that hashes it, syncs the changed bytes once, and repeats the store's answer. A replicated store behind a router can't reach that: a strong read has three round trips where the floor has one, and a transaction across partitions has more.

## Results

Three runs at `866f7a12` on a 32-core virtual machine, in milliseconds. Each cell has the three medians, then the median floor in brackets, then the median with TLS. The host withheld 1.2, 3.9 and 0.2 s of CPU from them, and the second run shows it. A single run on a quieter host was about a third quicker: 0.9 ms for a small `GetItem`, and 2.0 for a `PutItem`.

| | 100 bytes | 4 KB | 400 KB |
|---|---|---|---|
| `GetItem` | 1.5, 1.8, 1.2 (0.6); 1.3 | 2.5, 3.3, 1.2 (1.0); 2.1 | 6.9, 5.6, 6.1 (1.9); 6.0 |
| `GetItem/eventual` | 1.0, 1.1, 1.0 (0.5); 1.0 | 1.5, 2.1, 0.8 (0.8); 1.8 | 5.5, 5.5, 4.5 (2.1); 5.8 |
| `Query` | 2.9, 3.7, 2.6 (1.1); 2.8 | 7.8, 8.0, 5.2 (2.1); 8.0 | 9.4, 11, 8.9 (3.3); 9.3 |
| `Query/local` | 3.8, 4.7, 3.3 (0.8); 3.8 | 11, 10, 9.3 (3.3); 9.7 | 10, 10, 7.7 (3.0); 10 |
| `Query/global` | 2.8, 3.3, 2.1 (1.1); 3.1 | 7.2, 7.4, 6.4 (2.4); 7.4 | 7.7, 7.5 (3.1); 8.3 |
| `BatchGetItem` | 4.1, 5.6, 4.3 (1.1); 4.6 | 11, 11, 7.0 (2.6); 11 | 39, 29, 26 (10); 32 |
| `TransactGetItems/2` | 1.8, 2.3, 2.0 (0.6); 2.0 | 2.9, 5.0, 1.8 (0.7); 2.9 | 9.2, 8.7, 9.0 (3.1); 9.4 |
| `TransactGetItems/100` | 6.6, 9.2, 5.6 (1.1); 6.8 | 12, 17, 7.7 (3.8); 13 | 36, 34, 29 (11); 31 |
| `PutItem` | 2.8, 2.8, 2.8 (0.8); 2.5 | 3.6, 5.5, 2.9 (1.2); 4.0 | 13, 12, 9.7 (4.5); 13 |
| `PutItem/local` | 2.9, 4.6, 2.5 (0.9); 3.1 | 3.4, 4.5, 3.2 (1.1); 4.4 | 11, 11, 8.7 (2.3); 12 |
| `PutItem/global` | 3.4, 5.5, 2.6 (0.8); 3.0 | 3.9, 3.8, 3.0 (1.0); 4.4 | 13, 11 (3.6); 14 |
| `UpdateItem` | 2.8, 3.0, 3.2 (0.8); 2.8 | 3.4, 4.9, 3.0 (0.9); 4.2 | 6.5, 7.8, 7.0 (1.0); 9.4 |
| `DeleteItem` | 2.6, 3.9, 3.0 (0.8); 2.5 | 3.7, 4.0, 3.3 (0.9); 3.6 | 5.0, 5.0, 3.6 (1.0); 4.8 |
| `BatchWriteItem` | 5.0, 7.4, 6.6 (1.0); 5.7 | 10, 12, 7.9 (1.6); 8.9 | 75, 84, 64 (22); 74 |
| `TransactWriteItems/2` | 4.6, 8.4, 4.1 (0.8); 3.9 | 6.0, 8.6, 5.1 (1.4); 6.6 | 39, 27, 21 (4.5); 24 |
| `TransactWriteItems/100` | 11, 20, 12 (1.4); 13 | 29, 33, 24 (4.4); 27 | 100, 90, 76 (21); 84 |
| `Scan` | 148, 186, 102 (78); 145 | 763, 782, 550 (321); 839 | 476, 453, 448 (211); 487 |
| `fill` | 1,338, 1,538, 1,018 (7.0) | 935, 1,346, 892 (117) | 406, 325, 306 (72) |
| `import` | 1,029, 1,505, 1,003 (4.0) | 1,836, 1,890, 1,768 (74) | 1,336, 1,279, 1,112 (65) |
| `CreateBackup` | 162, 172, 176 (3.0) | 292, 218, 185 (22) | 173, 181, 166 (22) |
| `RestoreTable` | 275, 376, 251 (5.0) | 1,267, 1,087, 816 (67) | 674, 601, 494 (59) |
| `backfill` | 1,706, 2,269, 2,087 (4.0) | 9,110, 12,096, 11,253 (65) | 1,638, 1,974, 2,014 (63) |

`fill` is eight callers of `BatchWriteItem`. The local index holds only keys, so its query fetches each item. Most calls take two to six times their floor, and nothing grows faster than the item.

The first run ended early, when a `Query` of 800 KB on the global index was refused as `unreachable` with no fault. One caller that reads such pages makes its ten keys hot, and a hot key's request [waits only 30 ms](cheaper-nodes.md#why-some-requests-are-unreachable-at-the-peak) for a silent node. That is the likely cause, but 24 more tries didn't bring it back. The command now retries, and counts its retries.

### Ten times the table

With `--scale 10` a table has 200,000 small items, or 400 MB. In one run for each size at `e50e4b62`, on another host, no call for items was more than a fifth slower than above, and the jobs grew no faster than the table. These are seconds, with the floor in brackets.

| | 100 bytes | 4 KB | 400 KB |
|---|--:|--:|--:|
| `Scan` | 0.9 (0.5) | 5.8 (2.1) | 3.5 (1.5) |
| `fill` | 7.8 (0.04) | 8.4 (0.6) | 2.1 (3.4) |
| `import` | 6.6 (0.02) | 16 (0.4) | 11 (0.4) |
| `CreateBackup` | 0.2 (0.01) | 0.9 (0.2) | 0.9 (0.1) |
| `RestoreTable` | 0.8 (0.02) | 5.8 (0.4) | 3.4 (0.3) |
| `backfill` | 12 (0.02) | 109 (0.4) | 6.4 (0.4) |

The host withheld 130 s of CPU from the round with 4 KB. The run with 400 KB had 34 retries, and the others none. The floor of `fill` is too high, because it is the first to make the floor's file grow.

## The gaps, and what we tried

None of this changed the product.

**`import` seemed the worst, and that was our mistake.** It took 6.4 s for what `fill` wrote in 1.1. We had given it both routers, of which one spoke only TLS, so half of its calls failed and paused for 200 ms. It does show that one dead router of two would slow an import sixfold. With large items it still takes two to four times as long as `fill`, probably because it reads a window on one thread, and only then writes it. That is over 20 MB a second, or more than a budget of 20,000 units allows.

**A backfill is the worst.** It moves 3.6 MB a second with items of 4 KB. A node sends one portion of 64 KiB at a time, one index key takes 24 KiB of it in a turn, and turns are 10 ms apart. [With both sizes 16 times as large](../experiments/every-call/larger-portions.patch), in turn with the runs above:

| seconds | 100 bytes | 4 KB | 400 KB |
|---|---|---|---|
| as it is | 1.7, 2.3, 2.1 | 9.1, 12.1, 11.3 | 1.6, 2.0, 2.0 |
| larger portions | 1.5, 1.7, 1.9 | 2.2, 1.7, 1.9 | 1.6, 1.9, 1.5 |

We left it out. Those sizes keep log entries short for other requests, whose p99 already rises 3.9 times beside a backfill, and we didn't measure what the patch costs them. The next thing to try is to bound a portion by its entries as well as its bytes, which would leave small items as they are, with a `bench index` that has large items.

**An `UpdateItem` of one number in 400 KB** takes seven times its floor, since the log holds the whole new item. Logging the difference would be a new stored format.

**Batches and transactions of small items** take up to nine times their floor, because each item is admitted, evaluated and remembered by itself. The transaction's profile is flat.

**Strings with escapes** cost a router two to six times what plain ones do, through boto3 on a busy machine. JSON kept in a string has many, and boto3 escapes all that isn't ASCII. [Undoing them with `jx`](../experiments/every-call/jx-unescapes.patch) took 400 KB of prose from 3.8 and 2.8 ms to 1.1 and 1.0, and JSON from 2.5 and 4.2 to 2.4 and 1.9, but boto3's form from 2.6 and 2.8 to 3.2 and 3.8. That is no gain overall. Sets, lists and maps of 30,000 members showed no quadratic work.

**The peak showed no cheap gain.** In a profile on two busy cores, system calls were 41% of the router and 19% of the nodes, and inserts into Pebble's memtable 13% of the nodes. No function of ours had 2% to itself, and we saw nothing to cut.

## MongoDB

[`experiments/mongodb`](../experiments/mongodb) runs a replica set of three, version 8.3.7, through the official Go driver, with journaled majority writes and linearizable reads. We turned off its log of slow operations and its retryable writes, both in its favour. It has one primary, where Heatsink spreads leaders over its nodes, but all share nine cores.

To be fair to it we tried other settings, in single runs of 2 s on 20,000 items:

| connections of each of two generators | reads | peak, a second | CPU for each, µs |
|--:|---|--:|--:|
| 32 | linearizable | 7,740 | 932 |
| 100, the driver's default, which we kept | linearizable | 8,050 | 910 |
| 400 | linearizable | 7,882 | 964 |
| 100 | majority | 15,414 | 511 |

In that short run its p99 at 5,000 a second was 7.6 ms, against 58 to 74 in [the longer ones](../docs/performance.md#speed). That rate takes seven of its nine cores, so its p99 there says little about a lighter load.

One call at a time, in turn with Heatsink's runs above, in milliseconds:

| | 100 bytes | 4 KB | 400 KB |
|---|---|---|---|
| `GetItem` | 2.7, 2.8, 2.3 | 3.7, 2.9, 2.1 | 5.3, 3.4, 2.9 |
| `PutItem` | 2.9, 2.5, 2.2 | 3.4, 2.6, 2.2 | 10, 7.1, 6.4 |
| `PutItem/global` | 3.4, 2.6, 2.2 | 4.2, 2.3, 2.3 | 13, 7.3, 9.0 |
| `BatchWriteItem` | 10, 8.9, 8.1 | 14, 11, 10 | 51, 49, 37 |
| `TransactWriteItems/2` | 4.0, 3.4, 2.5 | 3.9, 2.9, 2.8 | 16, 13, 11 |
| `TransactWriteItems/100` | 14, 11, 9.5 | 23, 17, 15 | 79, 68, 54 |

It wins wherever a router's hop, JSON or a second phase counts. Its transactions stay in one replica set, and its index holds only keys, where ours held whole items. The host withheld less CPU from its runs than from ours.

## Beside earlier builds

[The table](../docs/performance.md#speed) has seeds 5101 to 5103. The present benchmark drove the old builds through `--binary`, and `03e795b` through a script that drops the flag `--private-network`, which it doesn't know.

| | CPU at the peak, µs | of which the router's | refused | median at 5,000 a second, ms |
|---|---|---|---|---|
| `e50e4b62` | 94, 115, 103 | 43, 51, 47 | 0, 0, 12 | 1.5, 1.8, 1.7 |
| `2ebfe65` | 105, 93, 97 | 47, 43, 45 | 535, 27, 273 | 1.5, 1.6, 1.4 |
| `03e795b` | 156, 147, 141 | 72, 67, 63 | 0, 0, 108 | 1.4, 1.6, 1.4 |
| etcd | 140, 168, 148 | | 0 | 2.3, 2.8, 2.5 |
| MongoDB | 881, 855, 847 | | 0 | 4.2, 3.5, 3.5 |

The host withheld 4 s of CPU from the second round of the present build and its peers, and under 2 s from the others. The peak has not risen since `2ebfe65`, and its median is 9% lower, though the ranges overlap.

The last fixes are not the cause. In turn, `f29d5ffe` peaked at 83,834, 76,302 and 75,962, and `e50e4b62` at 86,364, 74,412 and, in the round that lost 130 s to the host, 52,581. A refusal cost their routers 39, 43 and 41 µs, and 38, 40 and 48.

A refusal has probably grown dearer since `226a060`. In turn, it cost that build's router 35, 41 and 32 µs, the first two on a busy host, and that of `51c8855a` 45, 45 and 46. We didn't trace it.

## A last look at tournaments and failovers

At `51c8855a`, with seeds 5301 to 5303, no bystander was refused and no answer was wrong.

| opening | ratio | bystanders' longest wait, ms | hot keys', ms | Jain's index |
|---|---|---|---|---|
| `packed` | 0.98, 1.08, 1.08 | 7, 6, 10 | 36, 35, 38 | 1, 1, **0.50** |
| `retries` | **1.67, 1.74, 1.52** | 14, 23, 22 | **74**, **132**, 46 | 0.94, 0.95, 0.95 |

In all six [failovers](figures-on-the-way-to-0.5.md#failover), hot keys' longest wait was 4,000 to 4,003 ms, which looks like a deadline. We don't know how many requests waited so long, or since which commit.
