# Waiting suspects and their clients' pools

**Decision.** Routers tell leaders whose request each is, and whether it followed the last response on its connection within 3 ms. A leader that sees a long run of those takes the client's pool to be full. Only then does it limit that client's waiting suspects, to six tenths of what they held ([`seats.go`](../internal/fairness/admission/seats.go)).

Figures are from the simulation unless they say otherwise. "49/3" means 49 of the bystanders' requests refused, and 3 slower than a second. With pools, times include the wait for a connection, and a refusal is what is left after an SDK's retries.

## The problem

A suspect's request waits for up to 3 s, because the wait tells a player from a slow hot key. A game server sends 900 requests a second through 50 connections, so its pool is full once its requests take 55 ms on average. Its other keys then wait in the client, where no leader can rank them.

The scorecard couldn't show that, since each of its requests had a connection of its own. It now has `--clients pooled`, and `--budget`, which multiplies the shapes and sets production's ceiling. At a budget of 2,000, seed 100 gave **66/15,093** of 437,004, leaving out faults and full links. Nearly all were in six shapes: `heating600`, `growing`, `ticks3`, `heating300`, `large-both` and `waves`.

## First, the scenarios had to check their throttles

Scenarios used to throttle an SDK's first attempts without asking the leader, as [no router does](checking-every-throttle.md). With the check, six tests failed. For four, we played other seeds both ways:

| scenario | seeds that fail: unchecked | checked | the failure | what the test does now |
|---|--:|--:|---|---|
| Players who return, on full links | 8 of 30 | 8 of 30 | One refusal (F1) | Its seed is marked |
| Steady keys in a shifting surge | 4 of 20 | 4 of 20 | One refusal (F6) | One seed of three is marked |
| A backlog after an outage | 8 of 60 | 6 of 60 | Five waits of 1.7 s (F9) | Its seed is marked |
| 300 keys on full links | 0 of 40 | 1 of 40 | One connection stalls for 1.5 s (F1) | One seed of 32 is marked |

So those tests had passed by their draws, and the check costs nothing that so few seeds can show.

The other two are its true cost, on a disk whose reads take 200 ms ([F330](bugs/f330-a-refusal-waits-for-a-cold-disk.md)). A write that is refused after one job needs another to look for its ID. Those scenarios now allow a throttled write that one read more, and hold its try at the leader to the old limit. F330's marked test allows nothing.
Answering 503 when a check takes long would end that wait, but would also turn throttles into 503s on any busy machine (reasoned).

Logging denials by lot ahead of time wasn't built. Checks of about 5 ms hold 4 of a game server's 50 connections, and none of the waits below came from them.

## The designs

All are in [`experiments/pools/designs.patch`](../experiments/pools), behind switches.

| | how it works | what it needs |
|---|---|---|
| **Seats** | Each client may have 24 suspects waiting, divided among the table's nodes | The client's address |
| **One cap** | All suspects together may be 25 ms of the table's traffic, and at least 100 | Nothing |
| **Last connection** | A router marks a request that brings its client back to the most that it has had under way. That displaces the client's hottest suspect | The address, and several of its connections at one router |
| **A flat queue** | Once a leader's queue has stopped growing for 150 ms, it is cut to six tenths | Nothing |
| **Back to back** | The same cut, once requests keep following the last response on their connections at once | That the connections are the clients' own |

These are one seed of `growing`, `ticks3`, `large-both` and `heating600` with pools, and four seeds of small shapes without. The sets without pools differ, so each has today's figure beside it.

| | pools, budget of 2,000 | no pools, small budgets | where it fails |
|---|--:|--:|---|
| Before | 48/14,188 | | |
| Seats | 0/0 | **374**/54, from 20/314 | Any client without a pool, and all that share an address |
| One cap | 0/0 | **141**/179, from 20/314 | Likewise, and at three times the traffic for each pool: 35/2,187 |
| Last connection | 22/0 | **58**/224, from 20/314 | With 40 routers: 33/12,826. If a proxy picks a router for each request: 19/7,252. With one address for all: 11/110 |
| A flat queue | **204/8,254** | **142**/208, from 20/314 | Everywhere: one node's queue is never flat, and a healthy one often is |
| Back to back | 3/0 | 13/240, from 12/242 | Behind a proxy for HTTP: 190/9,649 |

**Fixed seats are best for clients with pools**, since no pool ever fills. But nothing says in advance whether a client has a pool, and for one without, the wait is what saves its returning players. So any rule that serves both must let the pool fill once, and notice quickly.
Back to back needs no count of connections, so it doesn't care how many routers a pool is spread over.

## What shaped the winner

Each row is one change, on the shapes that showed it.

| change | without it | with it |
|---|---|---|
| Judge each client, and not only all together. A tenth of the traffic comes from servers whose pools never fill | 2/10,005 | 28/2 |
| Judge all together too, for a node may see few of one client's requests | 66/6 | 28/0, for all together alone |
| A run must also last 50 ms. Without pools, a fast client has runs of 16 by chance | 93 refused without pools | 13 |
| But not 100 ms, since the line that builds meanwhile stretches players' bursts into several visits | 58/6 in three seeds of `ticks3` | 9/1, at 40 ms |
| A key's first visit needs no seat, as promise 6 demands | 23 to 39 large first visits refused in `large-both` | 0 |
| Count a suspect whatever it waits for. Its obstacle flickers between the level and a loan, and its client was forgotten each time | 319/1,485 in `growing` | 0/0 |
| Take no seat away beside a line of ordinary requests. Those only fill it, and the refusals hid the flat queue | A table at three times its budget served with a p99 of 1.2 s | Under 10 ms, as before |
| Watch for a flat queue while the pools are seen to stay full, though something is being refused | Another table waited 5.2 s, and 10.9 before seats | 0.48 s |

**Wrong guesses.** Cutting only while the limit is refusing others came too late (59 refused in `ticks3`, for 6). Taking any lost seat for a stuck queue doubled the refusals in `heating300`. With a pause of 10 ms as back to back, clients without pools lost ten times as many requests.

## Results

These are new seeds, from 990,001, with the final rules. *Before* is the same build with no seat ever cut. Faults and full links are left out.

| clients, budget | shapes and seeds | bystanders' requests | before | after |
|---|---|--:|--:|--:|
| Pools, 2,000 | the eight hardest, one seed | 123,110 | 132/27,725 | **27/3** |
| | all 40, one seed | 439,124 | | **27/3** |
| | the eight hardest, announced | 123,110 | | 0/0 |
| Pools, 10,000 | five hard ones and three openings, one seed | 370,799 | | **16/15** |
| Pools, 100,000 | three openings, one seed | 661,353 | | 0/0 |
| Pools, small | nine, three seeds | 62,106 | 869/12,974 | 591/1,137 |
| No pools, small | the same | 62,106 | 1/242 | 1/241 |

The targets were under 1 refusal in 20,000, and no request over a second. **Both are missed at 2,000, and the second at 10,000.**

- At 2,000, 18 refusals and all 3 long waits are in `heating300`. That makes 1 in 16,000 in all, and the shape varies much. Three other seeds refused 82. Two more, before the last rule was added, refused 114, which made 1 in 7,600 over all shapes. On seed 990,001 it refused nobody before, and kept 2,458 waiting for over a second.
- At 10,000, all are in `heating600`.
- A request that is refused, and served when its SDK retries, often takes over a second. We didn't count how many of the long waits are such.
- Keeping eight tenths of the seats refused 95 in three seeds of `heating300`, against 82.
- No table passed 110% of its budget.

### On real processes

[`experiments/pools`](../experiments/pools) sends a shape at a budget of 2,000 through the AWS SDK for Go, with a real pool and an address for each game server, to three nodes and three routers. It reads back 300 of the bystanders' items, and none was wrong in any run.

The old build (`af5ca1a1`) and the new ran alternately, on three seeds. These two shapes had eight cores each of an otherwise idle 32-core EPYC, whose host held up the first old run:

| shape | bystanders' requests | before | after | their p99, ms |
|---|--:|---|---|---|
| `heating600` | 22,400 | 0/11,473, 0/11,118, 0/9,625 | 0/0 in all | from 4,055–4,495 to 10–36 |
| `heating300` | 22,400 | 0/1,602, 7/701, 0/1,117 | **16/9, 26/6, 17/6** | from 1,214–1,337 to 22–53 |

`ticks3` and `large-both` ran out of time there, as reading back takes long on their tiny read budgets. So these ran on a machine with more busy threads than cores. A star marks runs whose generator sent over 0.7 s late at p99.

| shape | bystanders' requests | before | after |
|---|--:|---|---|
| `ticks3` | 5,900 | 0/1,134, 0/1,321, 0/1,303 | **39/4, 19/1,331\*, 56/6** |
| `large-both` | 1,750 | 79/93, 0/808, 38/814 | 0/0, **0/1,666\***, 0/0 |

Three earlier pairs ran at the same time, on a still busier machine, and didn't record the generator's delay. `growing` went from a p99 of 421–608 ms to 15–57. But `ticks3` gave 0/5,189, 35/133 and 40/2, and `large-both` 0/961, 0/1,654 and 0/8, against 1,678 to 5,071 and 22 to 1,642 long waits before.

- **`ticks3` refuses more than in the simulation**: up to 1 in 100, where the old build refused none and kept a fifth waiting. A late generator would stretch a player's burst into several visits, but we didn't trace it.
- **On a starved machine seats can't be relied on.** Throttles then took 25 to 36 ms, which by itself takes half of a pool.

On the idle machine, `heatsink bench tournament --preset twice,sdk` with one short opening raised bystanders' p99 1.26, 1.38 and 1.26 times, and before 4.49 (the run that the host held up), 1.40 and 1.34. Nobody was refused. Apart from that run, the slowest reads spent no time waiting for a pool, so seats play no part there.

## What it couldn't replace

We had hoped to delete one of the two older rules that keep pools free. Both still have work, so admission has grown by about 80 lines.

- **The demand by rank.** With only ordinary keys' demand, a table that is steadily over its budget served 26,147 of 26,928 requests slowly to clients without pools, and four tests of the simulation failed.
- **The guess from a flat queue.** It is what frees pools that first visits fill, and all that works behind a proxy for HTTP.

## What is left

The first of these has [since been traced and mostly mended](slow-crowds-with-pools.md).

- **Keys that heat up slowly** ([F82](bugs/f82-keys-with-a-past-in-a-crowd.md)). In `heating300`, the players who were refused had come three or four times in 2 s by chance. The crowd's keys came about as often, and had baselines to excuse that. Without pools, seed 100 refused 9, and kept 229 waiting for over 100 ms. With pools there are no connections for that wait, and each design refused 43 to 49.
- **A proxy for HTTP, or a client that picks a router for each request.** A connection's pauses then say nothing of the pool. The benchmarks' game servers are of that kind: they share a limit, and not sockets.
- **A table that goes far over its budget on first visits** still fills its clients' pools for about half a second. Promise 6 lets a burst of 2 s of the budget wait, the savings cover at most 0.8 s, and until the pools drain nobody can see that more is behind them (reasoned).
- **A first visit can still be refused behind a full pool.** The small `slow-ramp` broke promise 6 in one seed of three, before and after, and at 2,000 only before. We reason that the line in the client reaches the leaders as a burst, which the traffic itself never had. `TestNoFirstVisitIsRefusedThoughPoolsAreFull` is marked.
- **Full links.** Requests then take 130 ms, which no pool of 50 can carry at 900 a second. Bystanders waited up to 23 s in the `links` shapes. No queue at a leader is involved.

## A budget of 100,000

In `opening-crammed`, 1 to 3% of bystanders took 100 to 250 ms. They spent none of that waiting for tokens, and under 40 ms for a connection. All the hot keys lay in one partition, which split at once. But its pieces were still led by one node when the run ended, and a table's requests have one thread on each node.
That thread got over 45,000 requests a second, at a modelled 10 µs each, beside its Raft messages. With a tenth of those costs, no bystander took 100 ms.

`opening-twice` gives each of six nodes 31,000 a second, and the hottest key's node more. In seed 990,001, 10,970 bystanders took over 100 ms, and with a tenth of the costs none did.

So it is [that limit of the design](../docs/architecture.md#limits-of-the-design), and no rule of admission. Seats don't change it. Listing the crammed keys in an announcement, which spreads them beforehand, left no bystander over 10 ms. More nodes should do the same for the other (reasoned).
