# Rationing the questions about throttles

**Decision.** A node that gets too many packets which only [ask about throttled writes](checking-every-throttle.md) gives its routers a gap to keep between them. A question waits in that gap for any other packet, for up to 20 ms, and only as far as its client's pool can surely afford. If that isn't enough, and more than 24 routers are asking, each router gets turns. Between its turns, hot keys' writes get a 503 at once, which promises nothing about earlier attempts and so needs no question.

A throttle means what it did: it still follows a logged denial.

## The problem

[At full size](where-the-time-goes.md), a tournament took bystanders' median from 15 ms to 57, on nodes whose packets had risen by half or more. [A rig that counts packets](../experiments/throttles) showed why. Questions were batched for 1 ms at each router, and from eight routers on a batch held one question. The hottest leader then got three times the packets of a *control*, a build that never asks. The target was 1.6.

**Something has to give.** If N routers must each be heard within a time T, the leader gets N/T packets a second, or one for each throttle if that is fewer. With 128 routers and 20 ms, that is no bound at all. So a design can keep any two of these three: few packets, short waits, and a throttle for every refused write.

Each has a price:

- **A wait holds a connection**, and a pool that is full holds up its bystanders for as long as the storm lasts.
- **A 503 is a worse answer than a throttle.** The application can't tell from it that nothing was stored. And in the SDK for Go, its retry costs 14 of the client's 500 tokens, where a throttle's costs 5, and backs off from 25 ms, where a throttle's starts at 1 s. The router's advice of 250 ms lengthens that only in SDKs that read it.

## The designs

All have the same meter at the node, which wants at most 400 such packets a second, or a share of its routers' other packets if that is more. Every 100 ms it scales the gap by what came over what it wants. So there is no gap in the calm, and one busy router can use what the others leave.

| | |
|---|---|
| **Riding** | Questions wait for the gap, up to 20 ms, or leave with any other packet. A client whose pool is seen to be full doesn't wait |
| **Turns** | Nobody waits. Each router may ask once in a gap, and gives 503s in between. An SDK's last attempt may take the next turn early |
| **First mix** | Riding, and turns beyond twice the wanted packets |
| **Chosen** | As under *Decision* |

The rig has six nodes, and plays `bench tournament --preset retries --budget 2000 --hot-keys 30`, which refuses about 5,500 writes a second. It ran three at a time on an otherwise idle 32-core EPYC. Cells list the runs. **No run refused a bystander or gave a wrong answer.** Which node is hottest, and how hot, varies from run to run by up to half. With 128 routers on four cores, latencies mostly show the routers' own load.

### First series

| packets a second at the hottest leader | 8 routers | 32 | 128 | refusals that were 503s, with 8, 32 and 128 |
|---|---|---|---|---|
| Control | 1,683, 1,779 | 2,291, 1,831 | 2,166, 2,126 | none |
| Before | 6,737, 5,149 | 4,855, 5,958 | 6,483, 5,846 | under 1% |
| Riding | 3,276, 4,402 | 3,876, 4,020 | 5,625, 4,932 | under 2% |
| Turns | 3,401, 2,562 | 3,077, 2,926 | 3,349, 3,027 | 53%, 62%, 62% |
| First mix | 4,046, 3,697 | 3,333, 4,910 | 4,765, 4,654 | none, under 1%, 31% |

A second load, `--preset write-storm --budget 3000 --hot-keys 30 --game-servers 2` with 32 routers, has 5,200 throttles a second for each pool of 50 connections:

| | packets | bystanders' median, ms | their p99 | a throttle's median | 503s |
|---|---|---|---|---|---|
| Control | 2,363, 2,144 | 1.2, 1.1 | 5.7, 4.0 | 0.3 | none |
| Before | 6,709, 8,889 | 2.7, 1.9 | 17, 12 | 4.5 | none |
| Turns | 2,626, 3,129 | 1.4, 1.2 | 7.0, 3.8 | 7.3 | 76% |
| First mix | 3,804, 3,755 | **610, 685** | 706, 717 | 19 | 7% |

- **Riding alone doesn't bound anything.** With 128 routers it saved a seventh of the packets.
- **Watching for full pools failed.** It used the sign that [seats](pools.md) use, a long run of requests that each follow the last on their connection. In the simulation that saved every pool. But these clients pick a router for each request, and so show no such sign, as nobody does behind an HTTP proxy. To a router, that storm looks just like the first load, which has no pools.
- **Turns alone were best by every number but one.** On eight routers and a healthy node, they turned half of the throttles into 503s.

## What was chosen

**Waits are budgeted, and no pool is watched.** Each client address may have a quarter of a connection waiting at each router, on average. So a pool of 50 that has its connections at 50 routers loses at most 12, and only one that was three quarters full can fill up. A game server with 150 throttles a second hardly meets that limit. An address that sends thousands, whether it is a proxy or one busy pool, hardly waits at all. Each 503 also earns its client 3 ms, which a check would have taken.

**Up to 24 routers never give a 503 for the ration's sake.** A hot key's refusal is documented as a throttle, and a small cluster that isn't overloaded should keep to that. Their packets are still bounded, but only by each router's own gap of 1 ms. This is a judgement, and it costs the target for eight routers whenever the clients share an address. We didn't try other numbers than 24.

**Only hot keys' writes go unasked.** Other refusals were sent to the leader anyway, so their questions at most double their packets. A write that is in doubt is always asked about, since a 503 would be false.

### Second series

*Bans* let routers throttle most writes with no question at all. They were built at the same time, and this was an early build of them. Ratios are of the medians. The first series' *Before* makes 3.4, 2.9 and 2.7 of this control.

| packets a second | 8 routers | 32 | 128 | over the control |
|---|---|---|---|---|
| Control | 1,769, 1,816, 1,609 | 2,321, 1,587, 1,897 | 2,254, 2,245, 2,449 | |
| The ration alone | 4,184, 4,051, 4,822 | 4,238, 3,753, 2,810 | 4,095, 2,584, 3,697 | **2.4, 2.0, 1.6** |
| Bans alone | 2,290, 2,862, 2,527 | 2,867, 3,173, 2,782 | 4,053, 3,278, 2,957 | 1.4, 1.5, 1.5 |
| Both | 2,298, 2,486, 2,875 | 2,867, 2,431, 2,809 | 3,780, 2,562, 3,411 | 1.4, 1.5, 1.5 |

With the ration alone, under 0.1%, 46% and 57% of the refusals were 503s. With both, at most 0.2% were, as with bans alone. Bans leave fewer questions than the ration allows, so it adds nothing there.

**It is needed for what bans can't cover**, such as an SDK's retries. This is the same load with `--sdk-ids`, on 32 routers:

| | packets | over the control | 503s | bystanders' p99 in the calm, ms | in the surge |
|---|---|--:|--:|---|---|
| Before | 5,034, 4,590, 5,470 | 2.7 | none | 2.8, 2.2, 2.3 | 7.5, 19, 6.8 |
| Bans alone | 5,055, 6,318, 6,664 | 3.3 | none | 2.7, 2.4, 2.1 | 6.6, 7.9, 7.7 |
| The ration alone | 2,587, 3,430, 2,728 | 1.4 | 47% | 3.1, 2.5, 2.2 | 15, 5.1, 3.8 |
| Both | 3,036, 2,876, 3,114 | 1.6 | 41% | 3.0, 2.1, 2.5 | 6.1, 3.9, 4.5 |

The storm that starved the first mix's pools now leaves their bystanders a median of 1.7, 1.4 and 1.4 ms, with 63% 503s. With bans too, it is 1.1 to 1.4 ms, and there are no 503s.

**Where the ration alone misses 1.6.** With eight routers and one address, 1,000 to 1,600 packets still only inquire, since nothing may wait or be refused. With 40 game servers' addresses, the simulation's eight routers sent 1,138 packets in all, against 3,205 before and the control's 485. With 32 routers, those packets are down to 400 to 550. The rest are the followers' answers to entries of denials, about 650, and 140 to 350 retries that are forwarded in their denial's second, only to be refused. Entries of 64 denials in place of 8, with no early pings, saved the first mix 200 of the former, and made a throttle about 3 ms slower. That was left out.

### With two routers

The ration isn't meant for these, and gains nothing there. The targets for bystanders' p99 over the calm were 1.25 in `write-storm` and 1.35 in `retries`, and **both are missed**. The presets ran at their usual budgets, side by side on 16 cores each, with two short openings:

| | `write-storm` | `retries` |
|---|---|---|
| Before | 17 (the host held it up), 2.6, 2.4 | 2.6, 4.6, 5.0 |
| The ration alone | 5.0, 2.6, 2.2 | 4.5, 5.0, 7.2 |
| Bans alone | 2.2, 1.8, 1.6 | 3.9, 4.2, 4.0 |
| Both | 2.5, 2.4, 1.7 | 4.4, 4.6, 4.6 |

Sixteen cores are too few for `retries`: its throttles took 75 to 170 ms in every build. The ration's rows are about a tenth worse than those without. But each ran second, and they are worse even where bans leave it next to nothing to do, so we suspect the order.

### Each part by itself, in the simulation

One leader has 200 routers, 6,000 ordinary requests a second and a round trip of 8 ms, and refuses 7,500 writes a second from 100 pooled game servers. That is about a hot leader at full size. This is one seed, and packets are those that routers sent.

| | packets a second | 503s | a refusal's median, ms |
|---|--:|--:|--:|
| Control | 6,061 | 0 | 0 |
| Before | 17,299 | 0 | 24 |
| **Chosen** | **8,917** | **4%** | **35** |
| without riding | 9,017 | 38% | 34 |
| with early pings | 12,712 | 0.1% | 33 |
| Waiting and riding, with no budget and no turns | 8,910 | 0 | 35 |
| Turns alone, with early pings | 11,163 | 61% | 0 |

- **Pings were a third of the excess**, which the rig's short round trips had hidden. A router pings a node that has left a hot key's request unanswered for 10 ms, and here every inquiry takes longer. So with only inquiries under way, it now allows twice their wait more, which is at most 40 ms. If a rationed node falls silent, throttled writes are held that much longer, once.
- **Riding saves 503s, and not packets**, since the node holds those to its ration either way.
- **The budget is what saves pools.** With one pool that has 6,000 throttles a second through eight routers, its bystanders' median was 1.9 ms before and with the budget, and 2.6 s without it. With 4,000 through 128 routers, their p99 rose from 3.7 ms to 7.1.
- With a third of the other packets as the ration, and not a half, 33% were 503s, to save a ninth of the packets.

## What it costs

- A throttle that needs a question can take 20 ms longer, and in large clusters may be a 503.
- Those 503s would have set off the alert on failing requests. So they count as `hot-key` in the metrics, and `heatsink_router_unasked_total` has their number.
- An SDK that has run out of retry tokens makes no other attempt, and doesn't say so. Its application can see such a 503.
- Nothing is stored, so no level is needed. A router of 0.5 ignores the gap, and a node of 0.5 sets none.

Another node could gather many routers' questions, and pass them on in the packets that it already sends to the leader. That would escape N/T, at the price of a hop and of a second way to reach a leader. It was only reasoned.

