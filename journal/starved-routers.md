# Routers that are starved of CPU

## The problem

[At full size](where-the-time-goes.md#the-second-run), five routers' machines of 98 made two thirds of the calm's refusals. Their hosts withheld up to five cores of eight. Sampled routers on such hosts were 40 to 80 ms late, where others were 2 to 9, and hundreds of events waited for their lock.

Two rigs reproduce it, and [both are kept](../experiments/crowded-hosts).

- **Real processes.** One router of five is stopped for 250 ms at a time, and runs for 20 between, in front of 12 nodes. It gets 670 requests a second. Over half of the bystanders' were refused.
- **The simulation** has [crowded hosts](../internal/lab/sim/hosts.go): jitter, and stops of 5 to 320 ms in every process, which give about the full-size run's typical latency. It has 24 nodes, two of them starved, and 12 routers, one of them starved. A stream carries about 12 requests a second. It has no limit on CPU, so it shows only what is refused needlessly.

## What was wrong

**A router's wait for itself counted as the node's queue.** The window [aims](overload-rules.md#the-window) at 175 ms, and a router that adds 200 by itself shrinks every window to its two spare places. The router already has a beat every 10 ms, which waits for the same loops and lock as answers do. The beat's longest recent delay is now its *lag*, and the aim has two of those, one for each way. The lag counts up to a second, so a router that is really full still refuses.

Taking the stalls off each try's time was the other way. It [had been tried](client-limits.md) against a siege, and would excuse too much here (reasoned): while events queue for 50 ms, every beat is late, and a clock that stops for those runs at a sixth of its speed.

**A stop of 200 ms counted as a lost packet.** The lag is now left out of that too.

**Its clock of silences nearly stopped.** Every stall was excused, so 5 s after a zone froze, a starved router had counted 330 to 640 ms, and still sent to those nodes. A question and its answer can each wait for only one stall, so three are now excused.

### Windows aimed at 100 ms

A trace of the simulation's refusals showed an aim of 100 ms in every one, and not 175. That is the aim for a link that loses packets. One round trip of 200 ms on *any* link marked them all for 5 s, and a node passed any router's mark on to all the others.

At full size, 0.13% of bare round trips took over 205 ms, and a router times thousands a second. So every window there will always have been in that state (reasoned from those figures: no gauge showed it). It also slows a window's growth, and bars [trials](bugs/f11-a-delay-that-fills-nothing.md). **So the run with wide windows tested nothing**: its patch changed the aim that this rule then replaced.

The evidence must not grow with the cluster. A link now counts as losing packets if it did so itself, or an eighth of the router's links did, or an eighth of the node's routers. With up to eight of each, that is the old rule.

## What each change gains

These are of the simulation's starved router: the share of ordinary requests that it refused, and their p99 in the surge. The first rows are of one seed, and the last of three others. Each row has other draws, and **seeds differ by more than most rows do**.

| | calm | surge | a zone is frozen | p99, ms |
|---|--:|--:|--:|--:|
| Before | 0.39% | 0 | 0.70% | 1,600 |
| Only the lag | 0 | 0.11% | 2.0% | 845 |
| Only the eighth | 1.8% | 0.49% | 10% | 1,853 |
| Both | 0 | 0 | 5.5% | 801 |
| Before, three seeds | 0.04, 0.51, 0.84% | 1.4, 2.6, 2.0% | 12, 5.5, 7.0% | 2,991 |
| Both, and [ambient lateness](ambient-lateness.md) | 0, 0, 0 | 0.17, 0, 0% | 2.8, 1.4, 3.4% | 846 |
| And three stalls excused | 0, 0, 0 | 0, 0.28, 0.82% | 0, 2.7, 3.8% | 967 |
| And waits for followers excused | 0, 0, 0 | 0, 0, 0.07% | 0.03, 1.9, 0.79% | 2,408 |
| **As it was kept** | 0, 0, 0 | 0, 0, 0 | 0, 0, 1.5% | 1,751 |

With the zone frozen, the other routers refused 0, 13% and 0 of bystanders before, and 0, 0 and 0.7% after. Of other tables' requests they refused 0, 0.8 and 0.1%, and then 0.04, 0.02 and **1.6%**. Most of those that we traced waited for a starved node, which is [F11](bugs/f11-a-delay-that-fills-nothing.md).

The lag does the work. The eighth gains nothing here, where it is three links of 24, and rests on the arithmetic above. The bound on excuses shows no gain beyond the noise, and rests on the trace.

## Standing aside

A starved router that refuses nothing is still slow, and one that is full must still refuse. Its work should go elsewhere.

| design | verdict |
|---|---|
| It fails `/readyz` beyond a fixed lateness | A slow network, or an overload of all, would take every router out |
| Nodes tell it the median router's lateness | It needs no control. But those that have gone send nothing, so the median is of the rest, and half of those can go next |
| It refuses at once, with advice to reconnect | Bystanders are refused, and an SDK's retry uses the same pool |
| **Control grants it, to at most a fifth** | One process counts them, so the bound is exact. Routers report every second anyway. With control down nobody stands aside, which is the old behaviour |

Only the last was built. The measure is the greater of lateness and lag. Lateness covers what is starved beside the router, such as the machine's tunnel. But it is a minimum over 80 ms, and so can miss a router that is simply stopped and continued.

A load balancer for TCP seldom moves a connection that is open, and SDKs keep theirs. So the router also closes each one after its next answer. It does that once: with no load balancer, a handshake for every request would finish it off.

An idle router has no lateness, so it can't know when to return. It tries after 30 s, and is out again in 3 if nothing has changed. [Each such trial](#the-trials-are-what-hurts) doubles the time until the next.

| real processes, 25 s, on a busy machine | bystanders refused, of 1,972 | their reads: p50, p99 (ms) |
|---|--:|--:|
| Before | 1,135 | 829, 8,241 |
| The windows' changes | 272 | 2,829, 7,034 |
| **And clients that heed `/readyz`** | 0 | 11, 2,666 |

With a fourteenth of the time, this router is probably really full, and serving more makes its median worse. No answer was wrong.

## Standing aside, with clients on other machines

[At full size](where-the-time-goes.md#the-third-run) the generators shared the starved routers' machines, so standing aside may only have hurt. One machine showed a gain, but it has no tunnel that starves with the router, and its new connections cost nothing. So: do clients on machines of their own gain when a starved router stands aside? A tenth of the size answers that, if two of its ten routers' machines are made to lose 60% of their CPU.

**The first try met another limit.** `7c705abd` ran six times at the whole rate, heeding `/readyz` and ignoring it in turn, for 48 core-hours. A machine's tunnel is one thread, which carries about 60,000 packets a second each way. With clients elsewhere, a routers' machine needs 45,000 in the calm, and the hot keys' retries then fill it: its thread took 0.93 to 0.97 of a core, and 1,500 to 9,000 segments a second were sent again. So every tournament had a p99 of 4 to 8 s, mostly in the sockets. And a router that had lost 60% of its CPU stood aside only now and then.

| at the whole rate | heeded | ignored |
|---|---|---|
| Ordinary requests refused in the calm, of 2.3 million | 1,633, 2, 375 | 2,600, 767, 1,536 |
| Bystanders refused in the tournament, of 133,000 | **1,556, 1,060**, 12 | 152, 583, 186 |

In the worst run a fifth of the routers stood aside, and the rest had no room for their clients. So standing aside needs spare capacity, as losing a router does. The second try has six tenths of the rate, and takes 80% of those machines' CPU.

### The trials are what hurts

Six more runs of `7c705abd` took 52 core-hours, on other machines. The clients' own hosts withheld up to 5.9 cores, so the refusals say more than the latencies. In the last run that ignored `/readyz`, one client machine missed the start, and so a tenth of the tables were never made.

| at six tenths of the rate | heeded | ignored |
|---|---|---|
| Bystanders refused in the calm, of 80,000 | 0, 0, 0 | 0, 931, 613 |
| Their mean ms in a router, in the calm | 7.7, 1.0, 0.2 | 20, 49, 38 |
| Bystanders refused in the tournament | 10, **1,006, 743** | 822, 178, 0 |

**Standing aside works for as long as it lasts, so it stays.** But its 30 s ended ten seconds into each tournament. In the two bad runs, all but one of those refusals fell in the five seconds after that, about as many as a whole run that ignored it had.

| option | verdict |
|---|---|
| Return only once the idle router's lag is low | The gauges refute it. A starved router with no load read 0 to 4 ms |
| Send it a little load, to find out | `/readyz` is all or nothing, and a little load would not make it late |
| **Double the time away after each failed trial, up to 8 minutes** | A lastingly bad router then hurts for 5 s in 485, and not in 35. One that is stopped and started is tried at once |

That gain is arithmetic, and was not run on a cluster. The first trial still comes after 30 s. The cost is that a router whose host has recovered stays out for up to as long as it was bad.
