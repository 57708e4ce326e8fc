# What floods cost their neighbours

**The problem.** Three loads still raised bystanders' p99 far past the goal of 1.1 times ([F13](bugs/f13-slowed-neighbours.md)): a flood on one key of a global index, a hot item's transactions, and another table's batches.

**Decision.** A pass through a long queue now skips those who can't be paid yet, which gains a little beside batches. Two other cures were built and gained nothing beyond the noise. **None of the three loads reaches the goal**, and each section ends with what stands in the way.

Figures are from a 32-core virtual machine that ran only the benchmark, with 3 s of calm and 4 or 5 s of surge, or 2 s for transactions. Nodes have 12 cores. Each is one run, in ms, and only those in one table share a machine.
A short surge gives its first second more weight than the benchmarks' usual 12 s do. [`probe.patch`](../experiments/floods/probe.patch) has the switches, the controls and the script.

## A flood on an index's key

`bench index --preset flood` offers 25,000 writes a second, over 20,000 items that all feed one key. We began with controls.

| | served a second | calm p99 | the surge's | from 2 s on | nodes' cores |
|---|--:|--:|--:|--:|--:|
| As it was, twice | 5,800; 5,600 | 5.2; 3.9 | 87; 14.0 | 19.0; 9.5 | 10.1; 9.9 |
| With the data in memory | 5,700 | 3.4 | 16.6 | 11.5 | 10.3 |
| The flood is in another table | 5,700 | 4.1 | 9.3 | 7.2 | 10.4 |
| It is on **one item**, so routers shed it | 540 | 4.5 | **4.7** | 4.5 | 4.9 |
| Only 4,500 a second are offered | 4,500 | 3.7 | **4.9** | 5.2 | 6.9 |
| At a ceiling of 10,000, so nothing is refused | 24,900 | 3.6 | 15.0 | 13.8 | 10.0 |
| That, over 5,000 index keys, so no key is hot | 24,900 | 4.2 | 21.1 | 24.3 | 10.5 |

We had blamed the shared disk, since the time shows under `disk`. It shows there in memory too, so we take it for the wait for the table's thread, which must also hear of a sync. **At production's ceiling the hot key costs others nothing of its own**: the same load with no hot key is worse.

### What a refusal costs

| | calm p99 | from 2 s on | nodes' cores |
|---|--:|--:|--:|
| As it was | 4.8 | 14.9 | 10.2 |
| All partitions log their denials at the same moments | 3.9 | 12.7 | 9.9 |
| Lone denials are logged every 100 ms, not 15 | 4.5 | 12.9 | 8.9 |
| No inquiry and no denial, which would break a promise | 4.2 | 8.5 | 8.0 |

So 19,000 refusals a second cost 2.2 cores for their inquiries, of which the log entries are at least 1.3. The trip to the leader and the evaluation are at most the 1.1 by which the last row exceeds the 6.9 above.
One item's 24,000 refusals share few entries. These are spread over every partition of the table, so nearly each has its own.

### Even rations, which lost

Without inquiries the p99 still doubled, which we hadn't expected. A key's ration was all there at each review, so a flood took it in the first fifth of those 50 ms, and was served at its full rate meanwhile.
So we gave it [at an even rate](../experiments/floods/spread-rations.patch) to a key that had run out of room in the last 2 s. With that rule for all keys, a test's burst lost 59 of 100 writes.

| | served in 5 ms: median, 95th percentile | calm p99 | the surge's | from 2 s on |
|---|---|---|---|---|
| As it is | 19, 54; 19, 56 | 3.9; 4.0 | 14.5; 12.8 | 12.1; 10.2 |
| Even rations | 20, 23; 20, 23 | 3.8; 3.7 | 14.1; 15.6 | 10.0; 10.8 |
| *While the host withheld CPU:* as it is | 18, 43; 21, 51 | 5.7; 4.5 | 105; 33 | 35; 24 |
| Even rations | 19, 26; 20, 24 | 5.8; 4.6 | 45; 21 | 24; 16 |

We first believed the last two rows. But the host's interference fell from run to run, and **on a quiet machine the pulses went and the p99 stayed**. So they aren't the cause, and the change was taken out again.

Rations from 30 ms on, not 500, were tried again on top of this. The host withheld much CPU, and they gained nothing that showed: 53 ms against 45. They still refuse bursts that the queue absorbs, and stay out.

### What stands in the way

**The refusals' cost, and then the served writes'.** As a bound, routers refused 83% of the flood unasked, from its first request, by a key that was written into the build. Others' p99 then rose from 3.6 ms to 7.0, or **1.9 times**, with 7.2 cores on the nodes. With no refusals at all, the served writes alone give 1.3.
That bound needs three things that we lack: a throttle with no log entry in the item's partition, a router that knows the index key of an `UpdateItem` that only sets a score, and refusing a burst that the queue could absorb.
Shedding at the router with inquiries would spare only the trip, which is at most a third of the refusals' CPU. Its runs timed out while their tables were filled, so that is reasoned.

## A hot item's transactions

`bench transactions --preset prize-pool` has 2,500 players a second pay into one item. These are ratios of bystanders' p99, for reads and then writes.

| | at a ceiling of 500 | at 10,000 | nodes' cores |
|---|---|---|--:|
| As it is | 1.7, 1.7; 1.6, 1.5 | 1.9, 1.5 | 2.6 to 2.7 |
| As many transactions, into 5,000 items | 2.3, 2.2 | 1.9, 1.7 | 2.8 to 3.4 |
| No transactions, but as many items updated | 1.6, 1.7 | 1.5, 1.3 | 2.4 to 2.6 |
| As it is, with the data in memory | 1.9, 1.8 | | 2.5 |

On another machine, it was 1.6 and 1.4 without [naps](naps.md), and 1.9 and 1.6 with four threads for each process.

**The hot item costs bystanders nothing of its own.** The same transactions with no hot item are no better, and next to nothing is refused. The table's writes rise ninefold within its budget, and plain updates of as many items take most of the same toll.
The median rises as much as the p99, from 0.9 ms to 1.4 for reads, so there is no tail to cut. We take it for the longer turns of the table's thread, and a wait for the sync that is under way (reasoned). Only cheaper writes would lower it.

## Another table's batches

`bench neighbour --preset batches` has 512 callers read 100 keys at a time from a budget of 200. Times are the quiet tables' reads' p99, with a calm of 2.3 to 2.7.

| | the surge | its first second | from 2 s on |
|---|--:|--:|--:|
| As it was | 8.2 | 11.4 | 4.3 |
| A refusal takes 250 ms, not 20, so there are a tenth as many | 7.5 | 10.2 | 4.2 |
| An eighth of the waste | 4.0 | 5.8 | 3.5 |
| One batch at a time | 4.7 | 5.8 | 4.1 |
| And one core to decode them | 4.3 | 4.9 | 3.7 |
| *On another machine:* as it was, twice | 5.5; 5.9 | 9.6; 8.5 | 3.8; 4.5 |
| A queue of 512, not 4,096 | 5.3; 5.8 | 14.1; 9.4 | 3.7; 3.2 |
| Passes through a long queue every 100 ms | 4.8; 4.2 | 14.7; 10.3 | 3.3; 3.2 |
| The short queue, and one batch at a time | **3.4** | **4.6** | 3.2 |

So the routers' 19,000 refusals a second matter little. We built a cure for each of two other causes.

1. **The nodes' queue.** A profile put 15% of the nodes' CPU in passes through it. Each tried all 4,096 requests, for over a millisecond of a thread that other tables share.
   Now a cold key's request that stands far behind the tokens at hand is tried once in 100 ms, or as soon as those ahead of it leave. A second of such a queue takes 32 ms, where it took 113. A shorter queue would refuse bursts that a larger budget serves.
2. **The routers' burst of waste.** Its 16,000 entries left as fast as nodes could refuse them. We had a table's next batch [wait 49 µs for each entry that was just refused](../experiments/floods/rests-for-waste.patch), in a line of its own.
   A table that is refused nothing is then paced as before, which one batch at a time would not give. Less waste would refuse bystanders' batches before a surge's hot keys are known.

These are three rounds in turn on a third machine, with a calm of 2.0 to 2.3 but for one disturbed run.

| | the surge | its first second | from 2 s on | nodes' cores |
|---|---|---|---|---|
| Neither, though with a cheaper rebuilding of the queue's places | 5.5, 3.8, 4.5 | 7.7, 5.6, 8.6 | 3.7, 3.3, 3.4 | 2.0, 1.8, 1.9 |
| **Cheaper passes** | 4.4, 3.9, 3.7 | 6.1, 5.9, 7.0 | 3.5, 2.7, 3.0 | 1.7, 1.7, 1.8 |
| Rests for waste | 4.3, 3.7, 3.7 | 6.7, 7.5, 6.6 | 3.4, 3.1, 3.1 | 2.0, 2.0, 1.9 |
| Both | 3.6, 3.8, 3.8 | 5.4, 12.2, 10.3 | 3.2, 2.9, 2.9 | 1.8, 1.7, 1.7 |

Cheaper passes took about a tenth off the nodes' CPU and off the later p99, in all six pairs, and were kept. Over the whole surge their gain is within the noise, and the ratio is 1.8 to 2.0.
The rests added nothing to that, made the first second worse in two runs, and held the flood's connections longer, which pools can't spare. They were left out.

### What stands in the way

With an eighth of the waste and a tenth of the refusals together, the p99 was still 4.6 ms against 2.4. The slowest 1% then lost their time in the routers' sockets and on the network, and not at the nodes. With one caller the ratio is 1.1.
So it is the routers' own work for 512 callers, above all as they connect. **We didn't trace that further.** One lead is that a refused batch's JSON is scanned twice, which is a quarter of a router's CPU in the flood.
