# The failover queue

The leader of a hot partition dies, clients retry tenfold, and all of it lands on the new leader.
Bystanders must be served again within 300 ms of a crash and 1.5 s of a pause, and none may be refused.
The code is `hold.go`, `backlog.go`, `silence.go` and `doubts.go` in `internal/router/dispatch`.

The figures come from `experiments/failover-queue`: one partition with a ceiling of 500, two routers, 150 bystander
requests a second, and writes on three hot keys whose clients send each again every 50 ms, up to ten times, under the same ID.
They are rough: the 32-core machine had a load average of 18 to 31 from other work.

## Requests wait; probes look

*Reasoned, not compared by running.* The usual client sends each request round the replicas until one takes it. Then the search costs as much as
the storm, and every write offered to a paused node is in doubt, so it can no longer be refused.

Here the requests of a leaderless partition wait at the router, and a `PROBE`, which has no cost or effect, goes to each member, one at a time.
Probes are spaced by a quarter of the time waited so far, from 2 to 50 ms. In one pause a router held 8,436 tries and sent 55 probes.

## Silence has four stages

A crash resets the connection, so it is seen at once. A pause is only silence, and one threshold won't do. A short one
puts writes in doubt whenever a machine is busy; a long one keeps feeding writes to a corpse.

| after | the router | if the node was only slow |
|---|---|---|
| 50 ms | pings | nothing is lost |
| 200 ms | holds new requests, and probes | one more round trip |
| 700 ms | takes back what was sent | those requests are sent twice, and the writes are in doubt |
| 2 s | hangs up | a handshake |

Silence is counted in the router's own beats, so one that was itself paused blames nobody.
If the followers still name the leader 700 ms after the router began to hold its requests, the trouble is between it and this router.
The probes say so, and a follower asks to take over.

## What it costs bystanders

No bystander was refused in any of these runs. The first rows were taken before leaders enforced the ceiling.

| fault | runs | longest wait of a bystander |
|---|---|---|
| none, for scale | 2 | 14, 26 ms |
| SIGINT, which hands over leadership | 2 | 9, 13 ms |
| fifteen splits | 2 | 12, 13 ms |
| `kill -9` | 3 | 18, 22, 23 ms |
| SIGSTOP | 3 | 0.96, 0.99, 1.04 s |
| `kill -9`, ceiling enforced | 1 | 17 ms |
| SIGSTOP, ceiling enforced, as now built | 8 | 1.08 to 1.37 s |

After a pause the first bystander is served at 0.86 to 1.0 s. The last waits about 0.3 s more, which is what
a second's backlog of 150 takes at a ceiling of 500. So a partition whose *bystanders* used most of its ceiling would miss 1.5 s.

Cuts were tried by putting the drill behind the relays of `heatsink torture`, at a load average above 100. Again no bystander was refused.

| the leader is cut off from | longest wait of a bystander, s |
|---|---|
| everything | 1.33, 1.38 |
| the other nodes only | 1.09, 1.27 |
| both routers only, which complain after 900 ms | 1.40, **1.50** |
| the same, after 700 ms, as now | 1.21, 1.22, 1.27, 1.32 |
| one router only, after 700 ms | 1.08, 1.13 |

## Which parts matter

The queue puts cold keys first and evicts hot ones, joins copies of a write, and releases through a window that widens as requests are served.
Each was taken out in turn, with the leader paused, three runs each.

With keys that were already hot (600 new writes a second), **none of it made any difference**. Every variant refused no bystander, and the longest
waits were 1.09 to 1.33 s. The routers go on shedding by the old leader's last hints, so the storm never reaches the queue.

The queue is for a storm that begins with the fault, when there are no hints (1,500 new writes a second):

| variant | bystanders refused, of about 600 | their longest wait, s | hot attempts refused as `busy` |
|---|---|---|---|
| as built | 0, 0, 0 | 1.12, 1.16, 1.22 | 130, 276, 1,075 |
| no window | 0, 0, 0 | 1.13, 1.23, 1.26 | 720, 1,444, 1,588 |
| no joining | 0, 0, 0 | 1.13, 1.15, 1.27 | 6,899, 7,324, 7,446 |
| one lane | 0, 0, 0 | 1.13, 1.22, 1.22 | 0, 0, 0 |
| none of the three | **85, 88, 125** | 0.98, 1.04, 1.10 | 0, 1,678, 2,560 |

A plain bounded queue fills with the storm and refuses one bystander in six. Either lanes or joining prevents that here. Joining does so only
because these clients repeat their IDs, and the distinct writes happened to fit; lanes need neither. A key with 16 requests waiting counts as hot, so the lanes work without hints.

**The window showed no benefit.** I expected it to. With two routers the whole backlog is about two thousand requests, and the leader's own admission
sorts those easily. It stays for the case that wasn't run: 200 routers that all learn of the new leader within 50 ms. That is reasoning, not measurement.

## Writes in doubt lose to fresh ones

The late storm showed something that I hadn't expected: up to 121 writes ended as *unknown*, although there had been a leader for three seconds.
They had been sent in the first 200 ms of the pause. They could not be refused, so they asked again and again, and each time they
competed with the whole storm for their key's few tokens.

Now, while a write in doubt is being refused as hot, its router refuses fresh writes to that key. Four pairs of runs:

| | unknown, of about 57,000 hot attempts |
|---|---|
| before | 0, 48, 100, 111 |
| after | 0, 0, 0, 68 |

That is better, on few runs, and it is not a cure. *Unknown* is a true answer, and only hot keys got it. The cure would be for the leader to put
writes marked `retry` ahead of others of the same key.

## The oldest request waited longest

After a pause the followers elect at about 1.0 s, yet the last bystander was served at up to 1.53 s. We were about to shorten the time in which a peer is given up.
Listing the waits by when each request was sent showed something else: the very first were answered last. The new leader serves by grade, so every fresh cold request overtook
a steady key's old ones, for as long as the backlog lasted.

A request now says how long it has waited at its router, and an ordinary one's grade falls to nothing over a second of that. The backlog takes as long as before, but in order.
For the same reason, requests that piled up no longer count as having come in quick succession. `bench failover`, alternately on a quiet machine, longest wait in ms:

| | before (a2686eb) | after (e1b934d) |
|---|---|---|
| `pause` | 1,453, 1,533, 1,272 | 1,135, 1,142, 1,229 |
| `pool,pause` | 1,383, 1,279, 1,526 | 1,266, 1,155, 1,452 |

The simulation then found a seed in which a key that nobody had called hot waited 593 ms at a new leader. The leader doubted that it was hot, and so let it wait, but at a hot key's grade. It now has a suspect's.

## The oldest were still served last

One run of `pause` took 1,587 ms, though its new leader was serving well before that. So we listed the slowest requests of each run, with when they were sent. There were three layers,
each hidden by the one before. Longest wait in ms, seeds 1 to 3, on a shared machine and not alternately:

| | who waited longest | `pause` | `pool,pause`, one run |
|---|---|---|--:|
| before | a few cold writes, long after all the rest | 1,354, 1,231, 1,216 | 1,690 |
| tokens are left for the first in line | steady keys' first requests | 1,255, 1,213, 1,064 | |
| full seniority after half a second | whatever was sent in the first 60 ms | 1,236, 1,122, 1,208 | 1,322 |
| the router releases by age | the same, but no later than others | 1,014, 1,037, 998 | 1,240 |

1. Requests of one unit took each token as it came, so one of two units starved until the backlog was gone. The budget already left tokens for the first in line, but only if that outranked the
   taker, and seniority makes all ranks equal. The ceiling left none. Our first fix made equals wait for an item of any size, and a test of oversized items then refused bystanders. So they wait only for a modest one.
2. Full seniority took a second of waiting, and a failover is a little shorter. Steady keys never quite reached it, and every fresh cold request still overtook them.
3. A request that was sent to the paused leader is recalled after 700 ms, and so joined the router's queue behind younger ones. The second step had removed what little the leader did to correct that.
