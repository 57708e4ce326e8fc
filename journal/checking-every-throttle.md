# Checking every throttled write

**Decision.** A router asks the key's leader before it throttles any write that has an ID. The leader logs its answer, a *denial*, which also stops the write's late copies.

Most of a hot item's throttles have since been [denied ahead of time](bans.md).

## The problem

"Throttled" tells an application that nothing was stored. Retries were checked already. An SDK's first attempts were not, if the router could argue that no other router would have let a copy through: the write drew a lot from its ID, and that lot had lost under the key's last 24 hints.

The argument guessed at three things, and independent testers broke each on real processes:

- Other routers had the same hints. One that had just started had none ([K16](bugs/k16-repeated-first-attempt-throttled-but-stored.md)).
- The key would stay hot. A copy that came after the surge was stored, 29 times in 34 ([D203](bugs/d203-a-late-copy-of-a-shed-write.md)).
- The client's clock told the write's age ([D204](bugs/d204-a-repeat-from-a-fast-clock.md)).

Each patch had narrowed one of these, and left a rarer case.

| option | |
|---|---|
| Check only behind a proxy that marks requests, or by a flag | That was the last patch. Nothing in a request shows an unmarked proxy, and a default must be right |
| **Check every write that has an ID** | Chosen. It deletes the lots, the past hints and the search for proxies' headers |

## Batches

A router used to refuse a large batch undecoded, if its table was far over its budget. It can't ask about items that it hasn't decoded, so checked batches got a 503, and with every write checked all would have ([F100](bugs/f100-batches-over-budget-are-busy.md)).
Such a batch is now decoded in its table's turn, and only its keys go to the leaders. It still waits 20 ms for its refusal, which is what keeps a flood from filling the router. We didn't time such a flood.

A large transaction on such a table still gets a 503, as it did whenever it had a token, and SDKs always send one.

## What it costs

A refusal that holds a pooled connection for 10 ms in place of 1 can starve the bystanders that share the pool. The benchmarks couldn't show that: their writes carry `X-Heatsink-Request-Id`, and were checked already. So we added `--sdk-ids`, and this storm of 35,000 hot writes a second, of which about 97% are throttled:

```sh
heatsink bench tournament --preset write-storm --hot-keys KEYS --game-servers POOLS --openings 2 --warm-up 1s --calm 2s --surge 5s --ramp 1s
```

Every pool has 50 connections. The machine was an otherwise idle 32-core EPYC, and old and new builds ran alternately, three times each. Cells list the three runs in order.
**In no run was a bystander refused, or an answer wrong.** Bystanders' p99 in the calm was 2.4 to 4.0 ms for reads, and 3.5 to 5.4 for writes. Two openings are few, so the p99s are noisy.

### First series: the check alone, and two ways to make it cheaper

- *Before* sheds first attempts unasked. *Checked* asks about all, with the old gaps: 4 ms between a router's inquiries to a node, and 15 ms between a partition's entries of denials.
- *Full entries* has inquiries every 1 ms, and logs an entry once it has 16 denials.
- *Short gap* has inquiries every 1 ms, and entries every 3 ms.

| 300 keys, 20 pools | a throttle's median, ms | bystanders' median | reads' p99 | writes' p99 | cores |
|---|---|---|---|---|---|
| before | 1.2, 1.2, 1.2 | 2.0, 1.8, 2.1 | 9.8, 14, 28 | 12, 16, 32 | 9.6, 8.8, 9.2 |
| checked | 17, 17, 17 | 2.0, 2.0, 2.0 | 24, 33, 18 | 25, 38, 19 | 9.2, 9.4, 9.3 |
| full entries | 11, 11, 11 | 1.9, 1.8, 2.0 | 6.8, 13, 11 | 7.9, 15, 14 | 10.2, 9.8, 10.5 |
| short gap | 6.1, 6.0, 6.7 | 2.1, 2.1, 2.5 | 6.4, 5.6, 18 | 8.1, 7.7, 22 | 12.6, 12.5, 13.1 |

| 10 keys, 5 pools | | | | | |
|---|---|---|---|---|---|
| before | 1.0, 0.8, 0.9 | 38, 2.8, 3.5 | 210, 197, 211 | 210, 201, 213 | 8.4, 8.1, 8.4 |
| checked | 11, 10, 11 | **177, 188, 194** | 239, 287, 246 | 241, 297, 246 | 7.2, 7.0, 7.3 |
| full entries | 5.9, 5.4, 8.0 | 3.8, 2.9, **137** | 140, 29, 222 | 139, 30, 223 | 9.3, 9.8, 9.4 |

*Short gap* has no row there, because we had set the runs' time limit too low.

**So bystanders did pay.** With 5 pools each carries 7,000 throttles a second, and at 10 ms those need 70 connections. The pools were full for the whole surge, and the generators fell over 2 s behind. Two hot attempts in each of those runs were neither served nor throttled.

### What was built

- **Inquiries leave every 1 ms.** The gap doubles for each inquiry beyond six that a node owes, up to 32 ms.
- **An entry of denials leaves once it has 8**, unless two are still being committed. That bounds both the connections that wait for a partition, and the log's cost for each refusal. 16 was at the edge, as its third run shows. We didn't time 8 against 16 by itself.

| option that lost | why |
|---|---|
| A short gap for all entries | 3.3 more cores, against 0.9, and mostly for partitions that hold few connections |
| Look up first attempts only in the leader's memory, by their dates (reasoned) | A client that signs `attempt=1` anew would be throttled though its write is stored |
| Log ahead of time that a key's IDs with certain lots are denied, so that routers needn't ask (reasoned) | It could be exact, and would make the wait zero. But it brings lots back, with a new record and a new hint. It is the next thing to try |
| One inquiry for each partition (reasoned) | An inquiry is answered once its slowest partition has committed, which is why the median is still 9 ms with 300 keys. But it would take nearly a request for each refusal |

### Second series: before, against what was built

The new build also had other changes of the same day, none of them meant for speed.

| | a throttle's median, ms | bystanders' median | reads' p99 | writes' p99 | cores |
|---|---|---|---|---|---|
| 300 keys, 20 pools: before | 1.3, 1.1, 1.2 | 2.0, 1.8, 1.9 | 18, 16, 21 | 20, 19, 22 | 9.5, 8.9, 9.2 |
| after | 9.2, 9.9, 9.5 | 1.9, 2.2, 2.0 | 5.7, 13, 12 | 7.7, 17, 13 | 10.5, 11.2, 11.1 |
| 10 keys, 5 pools: before | 0.8, 0.9, 0.8 | 2.7, 4.1, 3.2 | 191, 241, 213 | 196, 241, 217 | 8.1, 7.9, 8.0 |
| after | 4.9, 4.4, 5.0 | 2.2, 2.0, 2.4 | 42, 42, 81 | 42, 43, 84 | 10.2, 10.2, 10.2 |
| 10 keys in one partition, 20 pools: before | 0.8, 0.9, 0.7 | 2.0, 2.2, 2.0 | 5.9, 17, 5.3 | 8.6, 6.9, 6.7 | 7.7, 8.0, 7.6 |
| after | 8.4, 8.1, 6.8 | **2.5, 2.4, 2.2** | 4.9, 6.2, 13 | 7.9, 7.1, 9.6 | 8.8, 8.9, 9.6 |

The last pair adds `--pack 1`, so that the partition splits during the storm.

- **Bystanders' tails are better than before in the first two storms, and alike in the third**, where their median is 0.2 to 0.5 ms worse. We had expected to break even at best. Our guess is that the old build checked nearly every write as a surge began, with the long gaps.
- **The check costs 1.0 to 2.3 cores**, or 30 to 65 µs for each refusal.
- **The target is still missed**, before and after: bystanders' p99 rises 1.8 times or more in all these storms, and not 1.1.
- **A pool has less room.** At 5 ms, 50 connections carry 10,000 throttles a second, and at 9 ms about 5,500. Beyond that its bystanders wait for as long as the storm lasts. The old build's steady state was several times higher (calculated).
- **No hot write got a 500.** During splits, 2 of about 830,000 unserved hot attempts were `unreachable`, against 3 before. The other two storms had none.

### A slow disk

The simulation's scenarios send first attempts as if they had no ID, so they never check them. We made them do so, with the old gaps, and ran the tests that play scenarios. Two failed:

- `TestSeedsWithAColdDisk`, where each of a table's jobs takes 150 to 250 ms. Hot keys' refusals took up to 390 ms, presumably because inquiries had taken all the node's 64 runners. That is why the gap doubles.
- `TestSteadyKeysWithDearerItemsAreNotRefusedAsASurgeShifts`: one seed refused 2 of 13,469 bystanders' requests. That was not traced.

With the new gaps both still fail, less often: 160 late refusals in place of 6,740 ([F330](bugs/f330-a-refusal-waits-for-a-cold-disk.md)), and 1 refused bystander. So the scenarios still send first attempts unchecked, unless they set `OwnIDs`. That understated what routers do, and has [since been mended](pools.md#first-the-scenarios-had-to-check-their-throttles).
