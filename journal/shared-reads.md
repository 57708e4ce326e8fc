# Serving the hot key: shared reads

## The problem

One key got one ceiling. With the tag off, `heatsink bench shared` offers a key 50,000 strong reads and 100 writes a second at a ceiling of 500:
1.2% of the reads are served, and 35% of the writes. Nearly all those readers want the same bytes at the same moment.

## The design

Readers gather in a group, and one read answers the group. **A group takes no member once its read has begun.** The read then lies within every
member's call, so it is as good as one that the member made itself, and so is any retry of it. There is no clock in that argument.

Gathering sits in front of the request's path, at the router and again at the leader. What comes out is one ordinary request with a number of readers.
So splits, merges, failovers and retries needed no change. Admission learned only to charge the budget for each reader and the ceiling once, and to grant a group in part.

Routers don't know tags. A reply says "gather for this item, and send this often", and a reply that doesn't say so ends it. A leader whose tag
is off grants one reader, and the router sends the others by themselves.

### When does a group set off?

This decides the latency, since the ceiling leaves a key that is written 100 times a second at most 400 reads. Only the last of these was built; the case against the rest is reasoned.

- **As soon as the last read has ended.** That is 1,500 reads a second, so the ceiling refuses most groups, and the key's writes with them.
- **When the ceiling's bucket is full.** Writes always find room, but every other request delays the read by 2 ms, and their clumps become the readers' tail.
- **At a fixed share of the ceiling.** Too slow when the key is alone, or too much when it has neighbours.
- **At a rate that follows what the others leave** ([`Pace`](../internal/fairness/share/pace.go)): one counter and one multiplication in each 100 ms. Several items in one partition get equal rates.

The leader has one read of an item under way. A router doesn't wait for its last one, which is itself waiting at the leader: its readers would wait for two gaps.
It sends four times in each of the leader's gaps.

## What it measured

On a quiet virtual machine of 32 cores, 9 of them for the generators, just before b85c9b4. Six nodes, a ceiling of 500, a budget of 60,000, and 2,100 other requests a second.
The first row is of three runs, the second of two, and the rest of one. No answer was wrong, and no bystander was refused, in any.

| 50,000 strong reads and 100 writes a second | readers served | their p99, ms | times calm (target 3) | writes served | busiest node's cores: calm, surge | bystanders' p99, times calm (target 1.1) |
|---|--:|--:|--:|--:|--:|--:|
| 4 routers | 99.1 to 99.2% | 5.7 to 6.1 | **3.5** | 100% | 0.56, 1.24 | **1.45** |
| 200 routers | **26 and 40%** | 507 and 670 | **200** | **19 and 32%** | 0.6, 0.9 | **280** |
| 200 routers, half the readers | **93%** | 93 | **32** | **90%** | 0.56, 0.95 | **32** |
| 4 routers, three times the budget | 99.9% of the room; at most 100.8% of the budget | 9.7 | 6.2 | 100% | 0.50, 0.94 | **1.36** |
| 4 routers, ten keys in one partition | 94.8% | 8.3 | 5.4 | 99.2% | 0.53, 2.07 | **1.85** |
| 4 routers, tag off | 1.2% | 34 | 21 | 35% | 0.56, 0.85 | 1.36 |

- **The p99 misses by a sixth.** The ceiling sets the gap: 4.4 ms beside 100 bystanders a second, and 2.7 ms once the key is alone (2.8 since). The router adds a quarter.
  Three times calm was 5.1 ms, which leaves 3.4 for both. The ramp, in which the key isn't yet alone, is in these figures.
- **Bystanders are slowed as much as the keys of other partitions** (1.49), and as much with the tag off (1.36). Their extra time is at the sockets and on the way to the node, and next to none is at the leader.
  So it goes with 50,000 more requests through the same routers and machine, and not with sharing.
- **200 routers did not fit the machine**, so that target is not shown. Each gets a request every 4 ms and wakes for it alone: together they took 17 of the 23 cores that they shared with the nodes, 15 at half the
  load, and requests waited hundreds of milliseconds at nodes that used under one core. This needs several machines. There, few readers meet at a router, and the leader should
  get about 49,000 requests a second and send 35,000 packets (reasoned). Whether that takes it under a core is open. If it doesn't, only a wait of 10 ms at the routers would halve them.
- Ten keys need 333 reads a second at the longest wait, which with their writes and neighbours is over the ceiling. Some are refused until the split.

## What went wrong on the way

- **"A shared key never needs a split."** At first the pace simply kept the partition under the demand at which it splits. Beside 100 bystanders a second, that left a p99 of 10 ms for good (a shared machine).
  Now what neighbours take from a shared item counts as demand, and its readers don't. A key with quiet neighbours causes no split. Otherwise it causes one, which took its p99 from 7 or 8 ms to under 6.
- **Shedding fed on itself.** A refusal by the ceiling made routers shed only if the read had one reader. But shedding makes groups of one. With 20 keys in a partition at 500 reads a second each,
  in simulated time, half were shed and 14% served. Now no shared read that the ceiling refuses counts, and 40% are served. The price: a flood over many items of one hot key is refused at the leader, and not at the routers.
- **Every run refused all readers for 90 ms**, about when the key was split off. That is the 0.8% above. We blamed the split, and then a new leader. It was neither: a story with no split did the same.
  Lenders gave their freshest tokens whenever they had plenty, and their old ones expired. Under steady borrowing the table's stock fell to where the hottest key is refused, with a sixth of the budget unused.
  Making lenders keep most of their fresh tokens cured that, but cost a cooled key a fifth more messages than `TestWorkFollowsTraffic` allows. Now the pool asks for fresh ones only while little is being lent.
  The story refuses nobody. The table above has not been measured again.
- **A new leader's ceiling starts empty**, and reads that took 95% of it never let it fill. A lone key now takes 92%. One that has neighbours still loses a few percent of its readers in the three seconds after a change of leader.

## The rival: a copy at the router

For eventual reads, a router can keep the last answer for 50 ms, and ask the leader ahead of need for as many tokens as it expects readers ([the patch](../experiments/router-copy/copy.patch)).
The same machine and load, with eventual readers, one run each:

| | sharing | a copy |
|---|--:|--:|
| p50 and p99, ms | 3.1 and 5.5 | **0.44 and 2.6** |
| the leader's cores above calm | 0.58 | **0.13** |
| routers' cores | 3.6 | **3.0** |
| readers served, before the cure above | 98.7% | 99.5% |
| readers served through 200 routers, on too few cores | 48% | **77%** |
| bystanders' p99, times calm | 1.3 | 1.5 |
| answers that missed a write which had been acknowledged | **0** | 50% |
| of a spent budget's room, served (40 routers at 250 reads a second each, a shared machine) | **98.9%** | 85.9% |

Tokens that are granted ahead of need expire unused, which is the last row. Using the copy only while the key isn't being shed mends that (97.3%), by falling back on sharing.

The copy is faster and cheaper, and serves no more where the routers keep up. **We kept sharing alone.** Strong reads need it anyway, so the copy would be a second mechanism, and what it buys is 3 ms for eventual readers.
Against that, half of its answers are out of date, where the store has so far always answered from the leader. And a router would answer with no word from a leader, so a lowered budget, and a table
that takes a deleted one's name, would depend on a router's clock (reasoned). If leaders turn out to be the limit at 200 routers, this is the design to return to.

## Should it be the default?

**Not yet.** It does no harm to a key that isn't hot, and turns 1% served into 99% for one that is. But it changes what the ceiling promises an operator: the ceiling no longer bounds a node's replies and bytes, only the budget does.
A hot key could also use up a read budget that its ceiling used to spare. And each waiting reader holds a client's connection for 3 ms, where a refusal takes 0.3: 150 connections at this rate.
It should become the default once 200 routers have been measured on machines of their own, with clients that share small pools.

## Do the tests notice?

[The planted bug](../e2e/planted/read-joins-one-under-way.patch) keeps a group open until its reply. Tests of `share` and `shard` fail on it, and so do the simulation and the torture ([figures](promises-and-their-tests.md#does-the-check-catch-bugs)).
The simulation's seeds from 1,000,000,000 have a third table, read at over three times its ceiling, whose tag comes and goes. The seeds below have no such table.
Of 1,000 such seeds at 5037d60, none gave a wrong answer or passed a budget. Two ended with a replica that a merge had left behind.

One torture of all faults at d259c67 (seed 2, on 20 cores at a load of 150) gave no wrong answer either, but broke the five seconds 118 times. All were sent in the three seconds after
routers came back from a power cut, to all three tables and all routers, refusals included. Whether the time went in the routers or in the starved client was not traced, and the run was not repeated.
