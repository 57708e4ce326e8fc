# Overload: bound the work, not the number of requests

## The problem

Overload must cause no election, and the cluster must recover when a storm ends. Our floods had shown neither, since their generators
keep at most 4,096 requests out, and those were all cheap. So we sent a storm that waits for nothing, of requests that are dear to a node and cheap to a router.

Three nodes shared one core, with budgets and ceilings out of reach. For 8 s they got 3,000 requests a second, each on a connection of its own if need be:
either updates of 200 items of 300 KB, in six partitions, or scans of them in one. *Recovered* is when a small write next took under 100 ms.
Old and new ran alternately, on a machine that was busy with other work, so the times are rough.

| | before (a707217) | after |
|---|---|---|
| updates: served in the last 2 s | **0, 0, 0** | 298, 358, 266 |
| elections | 3, 4, and one run in which the count could not be read | 0, 0, 0 |
| recovered, s after the storm | 23, 38, 40 | 1.9, 1.8, 2.0 |
| scans: served in the last 2 s | 1,368, 1,112, 1,037 | 1,363, 820, 1,388 |
| recovered | 7.3, 4.1, 8.3 | 2.4, 2.8, 3.5 |

Every queue had a bound, but in requests, sized for ones that cost microseconds. Four things followed from that.

## What was wrong, in the order in which we found it

**The inbox held ten seconds of scans**, and a request's time was counted from when it left. So after the storm the node went on working for clients that had gone.
A request that has spent half its time there is now refused as `busy`, unless the backlog fits in one turn. That exception is for a node that was only held up.

**A long turn passed for a stalled disk.** A worker that stays in one turn for 2.5 s was taken to be stuck in the disk. Its node then stops answering pings, on purpose,
and its leaders are replaced. Each use of the disk now counts as progress.

We thought that would be the end of it. But with six partitions there were still three elections, and recovery took 24 s.

**The backlog had moved into the logs.** Admitting and proposing a write is cheap, so the inbox drained at once. What is logged must be applied by all three replicas, and an entry of a
hundred bytes can rewrite 400 KB. Admission bounds a partition's work in flight by its budget, which says nothing of the node. The options:

| | |
|---|---|
| Apply fewer entries in a turn | Shortens turns, but the backlog stays where it can't be refused. Only reasoned |
| A limit on requests in flight that follows the turns' times | General. But any hiccup would lower it, and a stuck partition's requests would fill it. Only reasoned |
| Refuse large writes beyond a fixed number of bytes | One batch of 25 large items would be refused on an idle table. Only reasoned |
| **Make them wait, for up to a second** | Built: `internal/node/shard/bulk.go`. A shard logs 8 MiB of writes of 16 KiB or more. Smaller ones never wait for them, unless their partition's items are mostly large |

The first version went by what a write had paid. With 128 partitions, 1,000 items and a ceiling of 5,000 it still served nothing for three seconds together, because an update pays one unit
until it has read its item. Counting it as at least its partition's mean item kept that storm at 76 to 162 served a second. A reader then found that an update which was
waiting for tokens kept its place, and so could hold up other tables. It now gives it back.

**A turn took 256 requests whatever they cost.** With the race detector on two cores, the first form of the test below served nothing. A turn whose requests took over 50 ms
now makes the next ones smaller. That form also starved the routers, so it was changed at the same time, and we don't know how much each change did.

## The test

`TestOverloadCausesNoElectionAndEndsWithTheStorm` times one request, and then sends five in that time, with a recorded crowd beside them. At full size it also demands that the last third
of the storm is partly served and partly refused. With the first three changes taken out, an earlier form of it served none of that third.

## Not solved

- **Strong scans with no limit in reach** wait for their round of heartbeats and then run all together. In one such storm nothing was served for four seconds out of twelve. There was no election,
  and it recovered in 2.9 s. With a ceiling of 5,000 the ceiling refused them first.
- A write's cost is judged by size. Small items with very dear expressions are bounded only by their budget (reasoned).
- An open loop of *cheap* requests, at 20,000 and 30,000 a second, used up the generator's 20,000 open files. The nodes served 6,000 to 20,000 a second meanwhile, and
  logged no lost peer.
