# A node that falls behind, and a delay that fills nothing

## The problem

[At full size](where-the-time-goes.md#the-fourth-run), 0.57% of bystanders were refused in the calm, on all routers alike, in one episode of a few seconds. The records couldn't say where. So a router now [counts each refusal and long wait](../internal/router/routing/setbacks.go) by node and cause, and logs one line for each second that had any. A metric with a label for the node would have had thousands of series, and a scrape is too coarse for four seconds.

The simulation reproduces such episodes with six nodes on [crowded hosts](../internal/lab/sim/hosts.go), eight routers, and 28 requests a second on each stream, as to a tournament's leader. **All figures here are from it, or from a model, and none from real machines.** Its traces showed five faults.

1. **The node can't see that it is behind.** Routers' windows keep its queues short, so the queue is in the routers. It must also be four times as late as its peers, and those are 40 ms late already. One that was stopped for nine tenths of its time led for 3 to 9 s more, and one with slow shards for ever.
2. **Control relieves nobody on such hosts.** It gave leaders only to a node that was not late at all (from reading).
3. **A line was cut after 2 s**, which is less than any handover takes.
4. **Calls stayed in the old leader's line** after the handover, and left it two or three at a time.
5. **A window takes any delay for a queue**, and any round trip of 200 ms for a lost packet.

## One node

The routers have the evidence, and each can compare the node with its others. So a router [tells an *outlier*](../internal/router/routing/outliers.go): a node whose ordinary line has grown for a second, while at most a third of the lines do. If most routers say so, and it sends under 85% of its share, the node is [slow](slow-nodes.md). With more it reports a queue, and control relieves it. Control now counts a node as having room if it is no later than its [ambient lateness](ambient-lateness.md). An outlier's line isn't cut for 6 s, and calls leave a line once their partition has another leader.

These are refusals for each seed, of 32,000 requests, as the mean of three or four seeds. The first four faults begin 16 s before the end.

| one node | before | patience, and requests' waits | patience, and the routers' word |
|---|--:|--:|--:|
| is stopped 90% of the time; peers 20 ms late | 407 | 10 | 5 |
| the same; peers 40 ms late | 1,284 | 199 | 70 |
| has shards that get their turns up to 250 ms late | 1,544 | 10 | 22 |
| has a link with too little room | 59 | 1 | 3 |
| is one of three, on quiet hosts, and its link is cut to 15% | 110 | 262 | 27 |

Those who would have been refused now wait instead: for the first row, 376 took over a second, against 221. The last column was measured with the second idea below still in, and with 100% for the 85.

| what lost | why |
|---|---|
| [The node averages the ages that requests carry](../experiments/outliers/request-waits.patch), and compares that with its peers' | Calls that were held for a silent leader don't count as queued, so a lossy link showed nothing. Once they did, the heir of a backlog was found slow in its turn. A line that shrinks tells those apart, and only the router sees that |
| Peers tell their effort unasked to a node whose pings are lost | The verdict came about 0.4 s sooner on a lossy link, but the handovers then stuck on that link as long as before. It also adds bytes to links that are all full |
| Any workload under the node's share | On links that barely suffice, the first node to fall behind was found slow, and the other two then failed |
| Counting every line with over eight calls as behind | For a moment half of them have that many, and a line that has once been cut stays so |

## A delay that all share

Then there is nobody to hand over to, and only more load tells a delay from a queue. [A router's own trial](bugs/f11-a-delay-that-fills-nothing.md) needs a thick stream and a known calm.

**[A window that tolerates the delay it has when nearly empty](../experiments/outliers/inherent-delay.patch)** needs no message, and also covers one router's late network, where it refused 151 for 1,148. It lost twice. Routers that tolerate more gain at the others' cost, so in a true overload on thin streams the median answer took 0.7 to 1.3 s, for 0.42. And on full links 2,283 writes ended unknown, where three are allowed.

**So the node [runs the trial](../internal/node/intake/trial.go)**, for all routers at once. When a quarter of them hold over eight ordinary calls back, it adds 250 ms to their aim, and then 750, and keeps that while it serves a tenth more than with none. What remained was what to do about links that seem to lose packets.

| the leeway applies | all nodes send up to 150 ms late | up to 250 | all shards are up to 250 ms late | full links: writes unknown, in 15 seeds |
|---|--:|--:|--:|--:|
| never | 6,776 | 14,518 | 4,482 | 4 or so |
| unless a round trip took 200 ms longer | 5,390 | 15,203 | 5,432 | not run |
| always | 203 | 8,956 | 169 | **222** |
| **unless the kernel has lost packets** | 375 | 7,132 | 13 | within the tests' limits |

Those are refusals for each of two seeds, with steps of 125, 350 and 750 ms. A crowded host's stalls look just like losses, so the guard that we already had switched the trial off exactly where it was needed. The kernel knows better: a segment that was sent again for a stall is reported back as a duplicate. Both ends [count the rest](../internal/rpc/liveness/losses.go), four times a second, and one loss in a thousand answers bars trials for 8 s. **How often real crowded hosts pass that test is not known.** If they don't, nothing is gained or lost.

- Counting all replies made a node that refused stale requests seem to gain, and it kept the widest windows. Only what is served counts.
- A first step of 125 ms added no whole place to a window of two.
- When any waiting call counted, a table far over its budget kept its nodes in trials, by the noise of a hundred answers a second.
- With trials during a surge, bystanders waited long in 2 seeds of 32, twice over. Hot keys fill whatever room there is, so a window that refuses them uses no leeway, and asks for none within 6 s of that, or while any ranked key waits. **So a tournament's leaders get none while it lasts.**
- In the model of 25 routers, delays of 250 and 350 ms now refuse nobody. At 600 ms it took about 12 s to find the gain, with earlier constants.

**Cost.** In a true overload that loses no packets, answers take 250 ms longer for a second: twice at first, and then every 17 s. The slowest 2% of refusals took 83 to 136 ms in six seeds, and 54 to 114 before. Each end of a stream makes four more system calls a second while it sends. Off Linux no loss is known, so trials go unguarded.

## The scorecard

With nothing announced, nine fresh seeds of all 48 shapes refused 206 bystanders before and 221 after, and 8,521 and 8,931 took over a second. The failovers, `stalling`, `backlog` and `round-ends` had the same refusals, long waits and p99. That was before trials were barred for 6 s after a surge, which 36 seeds of the full links then called for.

| refused; over a second | before | trials unless hot keys wait | **as it was kept** |
|---|---|---|---|
| `links-neighbours`, 36 seeds | 78; 6,580 | 132; 8,480 | 103; 7,000 |
| `links-players`, 24 seeds | 31; 1,588 | 46; 1,674 | 31; 1,590 |
| `links-routers`, 24 seeds | 513; 12,170 | 518; 11,810 | 513; 12,170 |

The first row may still be a little worse: its sets of twelve seeds refused 23 to 31 before, and 24 to 49 now. The announced tables were not run.

## What stands in the way

- **A link that turns slow** ([F109](bugs/f109-a-node-that-has-just-turned-slow.md)) loses the very messages that would mend it. The verdict takes 1.5 to 3 s, and the handovers up to 2.7 s more, in TCP's backoff.
- **One router's late network** ([F14](bugs/f14-full-size.md)). No node makes a trial for one router. The router could, with the evidence of all its links, but routers that overload the cluster together would each see a gain.
- **A node with slow shards passes its probe**, which doesn't load them, and so leads and falls behind again every few seconds.
- **[F12](bugs/f12-slow-recovery.md)** relapses in 1 or 2 seeds of 24, for 3. Two nodes can't carry that load, and the third needs 4.5 s for its probe and control 5 s more to give the leaders back. Nothing here shortens those.
