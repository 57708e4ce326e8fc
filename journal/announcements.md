# Letting an owner announce an event

## The problem

In the [scorecard](scorecard.md)'s hard shapes, about 3 in 1,000 requests of bystanders were refused, and 10 waited for over a second. Nearly all of that comes in the seconds in which a surge's keys can't yet be told from returning players.
Three other ways of ranking were tried first, in a trial of 30 shapes with 1.53 million requests of bystanders.

| design | refused | why it lost |
|---|--:|---|
| The rules as they were | 4,848 | |
| Least demand first, with no baselines and no visits | 70 times as many, in 13 of the shapes | A player's burst is more than a hot key's share |
| One number for each key, in place of the classes | 1,504 | It broke 26 tests, was worse after faults, and lost equal shares among hot keys |
| One priority queue, in place of the rules for waiting | 1,022 | It broke 13, and was worse after faults. It is still worth pursuing |
| The one number, told which keys are hot | 131 | Nothing can know that by itself |

But a studio does know when its tournament opens, and what its keys are called. So `PrepareTable` lets it say so.

## What was chosen

**The announcement is part of the record that every partition logs.** It thereby survives splits, failovers and restarts, and needs no new message. Of listed keys only the hashes are kept, so 1,000 keys of 2 KiB take 8 KB and not 2 MB.
Prefixes must be kept whole, and are limited to 16 KiB in all. It is stored apart from the state that each batch of entries rewrites, and left out of lists of tables and of backups.

**Matching is two binary searches**, over the sorted hashes and over sorted prefixes of which none begins with another. That took 137 ns with 100 prefixes and 1,000 keys, on a busy machine, and needs nothing compiled. A table with no announcement pays one test for nil.

**Announced is not the same as proved hot.** The easy way was to stamp such requests with the heat that routers already carry. But a key with that stamp waits only 30 ms for a leader, and leaders name every hot key to every router each second.
A prefix can name millions of idle keys, and each failover would have refused them (reasoned). So it is a bit of its own, which puts the request last in each queue, and changes nothing else.

That was still too harsh at a router's window, which also closes for a failover. These are three seeds of a table at a third of its budget, with three keys in four announced and one node cut off, and of `links300`.

| at a full window, an announced key | refused in the failover, of 3,000 | bystanders' p99 in `links300`, ms |
|---|--:|--:|
| is refused at once | 19 to 30 | 182 |
| waits 400 ms, as a mildly hot key does, until the node proves overloaded | 0 to 41 | **308** |
| the same, until the link is late | 0 to 41 | 180 |
| **waits as a suspect does, until the link is late** | 0 to 1 | 180 |

The one that is left was refused by a leader, as the budget's level dipped when the cut healed. That was not traced.

**`shifting` still refused steady keys**, 85 in four seeds. They send 3 requests a second of up to 6 units, and so ask for as much as the surge's slowest keys. A key is mild only if it asks for clearly less than those, since nothing else sets it apart.
Once announced keys are being refused, not being announced does. Dropping that test ended the refusals. Its cost is in a wrong announcement: hot keys that it misses go ahead of the others, and Jain's index in `twice` falls from 0.96 to 0.86.
`large-cold` refused bystanders too, for [a reason of its own](bugs/f22-large-bystanders.md).

**Control spreads the listed keys at once**, and not shortly before the event, since it may be down by then. It halves each partition that holds several, and then evens those partitions out over the nodes.

- Placement could have been given an expected load, and left to do that. It hands over two such leaders from a node in half a second, so 300 would take about a minute (reasoned). And it goes by a node's total, in which one table's pieces can be lost.
- The first version split all that it could at once. On links of 90 KB/s that dropped 3,298 packets and had made 208 partitions after 30 s. Eight at a time, and none on a late node, finished the 300 with 213 dropped in the whole run.
- The first version also moved only the follower on the fullest node. If its zone held it there, nothing moved, and one node of four ended up leading 1 partition in 24.
- It first gave up to 500 keys a partition each, whatever the budget. On real processes with a budget of 500, the calm p99 was 10 ms with 300 partitions, and 5 or 8 ms with two. The machine was too busy to trust that, but such a table can't use them, so the number now goes by the budget.

## Results

| what is announced | requests of other keys | refused | took over 1 s |
|---|--:|--:|--:|
| nothing | 684,513 | 198 | 2,451 |
| the hot keys, by a prefix | 684,510 | **0** | 669 |
| the hot keys, as a list | 684,508 | **0** | 671 |
| only half of them | 684,475 | 24 | 953 |
| the hot keys, and three in four of the bystanders too | 182,854 | 0 | 117 |

These figures are from `ca6b1b4f`, and those below from an earlier build. All are from seeds 7001 to 7005, which nothing was tuned on. Announced, no bystander was refused in 39 shapes, against 2,026 unannounced.
The longest that a hot key waited for a refusal fell from 4.0 s to 1.0.

**A wrong announcement.** With half of the hot keys missed, 783 were refused. Two shapes refused more than unannounced: `ticks3` 37 against 32, and `ticks10` 42 against 29. On seeds 301 to 304 the same two had refused fewer, 23 against 31 and 29 against 56, so we take that for chance.
The p99 of `ticks10` was higher in both sets: 284 ms against 167, and 264 against 122. With most bystanders named as well, none of the rest was refused.

**What it costs.** Hot keys no longer get a limit's savings while they pass for players. In `waves`, whose surge lasts 2 s in every 8, they got 47% of the room, against 81%. Behind full links they got 15% against 21 to 27%.

**Where the p99 of 1.1 times calm is missed**, with no fault and small items:

| shape | calm and surge, ms | why |
|---|--:|---|
| `ticks-together` | 3.7, 13 | 1,000 requests reach one shard in 10 ms, and reading them takes it 25 ms. Routers shed by rate, which such keys don't pass |
| `tiny` | 4.0, 9.3 | Each of four nodes holds about two tokens, so a second bystander waits for a loan |
| `links20`, `links300` | 157, 177 and 182 | The links are paced even in calm. Unannounced it is 334 and 835 |

On real processes under `laptop,quick,crammed`, neither way refused anyone. The ratio was 0.74, 1.72 and 1.57 announced, and 1.03, 0.68 and 1.07 unannounced, each with an interval of half or more either way.
Other programs kept over 20 cores busy, so that needs a quiet machine. If it is real, shared reads that set off together are the first thing to look at.

Writes to announced keys are not combined, since nothing can combine writes yet.

## The bound on spreading

Spreading adds at most 16 partitions for each ceiling's worth of the two budgets, and that bound is always between 128 and 500.
