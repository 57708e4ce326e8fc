# Liveness: nodes ping, groups sleep

## The problem

100,000 groups can't each send heartbeats, so nodes watch each other and wake a group only when
something has happened to one of its nodes. That moves three duties from Raft to `internal/node/peers`:

1. Notice a dead leader, and never mistake a busy one for it.
2. Notice a lost message, since no next heartbeat will repair it.
3. Tell a leader until when nobody can replace it, so that it may mint tokens.

The choices below were reasoned and then tested; the alternatives were not built.

## Only an echo counts

Each side sends one ping every 200 ms, which also echoes the last one received. That is half the
messages of ping and pong. A peer is given up after a second without a fresh echo. Counting
arrivals instead would keep a node "alive" that can talk but not hear, and its leaders in place.

A reset connection proves nothing, but a refused redial does, so a crash is known in milliseconds.
A firewall that rejects connections looks the same. That is safe for reads and writes, which trust no
clock. The rejected leader may mint for 0.6 s alongside its successor. The simulation has that fault,
and the budget's bound has held under it, though it needn't have. [That has since been closed](minting.md#the-firewall), with shorter promises and pings every 100 ms.

Pings have their own connection and never pass through a shard. A node that finds its own timer
late gives every peer the time back, so waking from a pause accuses nobody.

## Which boot is newer?

Replicas must hear nothing from a node's earlier run once they know its next. The plan was to
take the boot ID from each connection's handshake. But boot IDs are random, and a handshake
from the old run can be processed after one from the new. A counter on disk would go back with an
old disk, and a wall clock can jump.

The echo settles it. A run is adopted only if it echoes a stamp taken after the last adoption, and
a run that has ended can't have seen one.

The filter is not in the sockets but in each shard's `View`, which learns of boots through the same
queue as it gets messages. So no lock has to span "check the boot" and "deliver".

## Support is promised, not inferred

The plan was "an echoed ping supports its sender for 0.6 s". That is wrong under a cut that runs
one way and then the other: a peer can echo a ping when it is a moment from giving its sender up.
So each ping states how long its sender will still wait, at most 0.6 s ahead, counted from the arrival
of the ping that it echoes. The receiver counts from when it sent that ping, which was earlier,
and takes off a tenth for the clocks' rates. In calm, support always reaches at least 200 ms ahead.

## Lost messages

Each side has a number that it changes when it gives the other up, takes it back, or may have lost a
message to it. Pings carry it, and a change on either side changes the epoch on both. Groups then
check on each other. A full queue changes it only with the next ping: at once, the repairs would
overflow the same queue again.

## Evidence

`TestPromisesHoldUnderRandomFaults` checks both promises every millisecond under random delays, cuts,
pauses and restarts. Each of these rules was removed in turn, to see that a test notices:

| removed | what failed |
|---|---|
| the echo must be later than the last adoption | the random test, and the story of late pings after a refusal |
| a promise ends at the deadline | the random test |
| time is given back after a pause | the story of the paused node |

In the simulation's runs with one fault at a time, no fault may keep a key from being written for over 1.5 s.

## Support outlived the leader

Support is a promise between nodes, and pings renew it whatever the groups do. We had argued that a follower
can't help to replace a leader without breaking it off. But in a handover it votes for the heir regardless. If
the old leader then heard nothing from the heir, say because the link between just those two was cut, it went
on believing in its term. The other follower had no reason to write to it, and its node kept renewing the promise. An
idle leader sends nothing, so both minted the partition's slice until the old one next had a write or a strong read. Its account
is shared and lent, so those tokens could be spent.

This was found by reading. The simulation had been meeting it all along, but checks only the table's total, which
stayed under 105%. With a temporary probe, 6 of 600 seeds had two leaders minting for one hash for 0.7 s or more.

Two rules close it, and `TestLeaderThatMissesTheEndOfItsHandoverMintsNoMore` has a story for each:

- A leader stops minting when a handover begins. If it is called off, each follower must accept the leader anew.
- A follower that learns of a new leader writes to the last one, which then checks on it and finds the later term.
  That covers an offer that is taken late. It costs two messages.

The second rule has since given way to [a stricter one](minting.md#three-causes). The follower used to wait until it knew the new leader: were it to write on seeing the new term, the old leader might step
down and campaign against its own heir (reasoned, not run).

The probe then found no overlap that long in 600 seeds. It found 247 of 60 ms or more, and all but one were in seeds with
the rejecting firewall described above.

## Old answers revived a lease

A quiet leader makes up a short lapse of its lease, on the argument that if support comes back there was no successor. To check that,
a temporary probe noted every stretch of time that anybody minted for, over 9,000 seeds. Leaving out the rejecting firewall, 130 seeds
had a stretch that was minted twice, and in 21 a deposed leader had made it up: at most 0.27 s of a slice in a run.

The argument misses that a cut can hold up a follower's answers. When it heals, the old leader sees the node alive, takes those
answers for acceptance in the new epoch, and has a lease until it hears of the later term, a round trip later. That moment was enough to mint for the time before it.

A leader that has been stranded now forfeits the time until it is back (`TestAStrandedLeaderMintsNothingForTheTimeThatItWasAway`).
Of the same 130 seeds, 70 then had an overlap, and 4 a made-up one. The change also alters their course, so that flatters it.

So "one minter at a time" was still not exact. The largest overlap left added up to 1.2 s in a run, over all partitions, and the most that a table used
in those 9,000 seeds was 105.4% of its budget. [minting.md](minting.md) traces the rest, and closes them.

## A stream that nobody watches

A silent peer's connections are replaced every 3 s, because TCP doubles its pause between tries. But a borrower and the
keeper of its table's pool needn't share a group, and then nobody pings. We dropped every packet of one stream for a
while, in a network namespace, and timed the first message after the cut ended (one run each):

| cut for | 7 s | 15 s | 30 s | 60 s |
|---|---|---|---|---|
| before | 6.3 s | 11.4 s | 24 s | 47.3 s |
| with `TCP_USER_TIMEOUT` at 10 s | 3.5 s | 0.7 s | 0.7 s | 0.6 s |

All that time the node would have lived on its own slices. Every stream now has that option, on Linux. It should also end a
connection for messages that is silently blocked while pings get through. No test covers it, since that takes dropped packets.

## Pairs that rest

With 600 nodes on one machine, 72,000 pings a second took 13 of 29 cores whatever the traffic. `perf` showed that
the cost is in waking the receiver, not in our code. These were weighed by reasoning, and only the last was built:

| | verdict |
|---|---|
| Align all nodes' ticks, so that one wake-up takes 24 pings | The whole machine would stall five times a second, which is bad for the tail. It gains a real fleet nothing |
| Ping half as often | Halves the cost, and leaves support about 120 ms of slack |
| Quiet pairs ping slowly and promise for longer | Simple. But behind a rejecting firewall a deposed leader would mint for seconds, and a request couldn't hurry its failover |
| **Quiet pairs ping slowly, promises stay short, and traffic renews them** | Built |

A pair rests while neither side needs the other. It then makes one round trip a second, in which the answer goes at once
and so needs no wake-up of its own, and it gives up after two seconds. A lone request renews its leader's support with one round trip,
which it doesn't wait for. Two requests to a table within half a second end the rest of the pairs that its leaders
here depend on. So do two calls from its pool, and any request to a follower, which means that a router is looking for the leader.

A quiet leader's support now lapses for half of each second. Its tokens live 0.8 s, so some are always left. But a lapse used to
forfeit its time, and that would have halved a quiet table's savings. Support that returns in the same term proves that there was no successor,
so a lapse shorter than a token's life is now made up. An idle table had always minted backwards on the same argument.

| 600 nodes, one run each | before | after |
|---|--:|--:|
| pings a second, idle | 72,364 | 14,532 |
| the nodes' cores, idle | 13.0 | 3.0 |
| pings a second, at 2,000 requests a second over 30,000 tables | 72,241 | 22,289 |
| the nodes' cores, the same | 19.0 | 11.7 |

Under production's load nearly every pair is busy, and nothing is saved or lost.

**What it costs.** A paused or cut-off leader of a partition without traffic is replaced after one to two seconds, not one. A crash is known at once, as before.
On three real nodes, one write to a resting partition, in ms:

| | before | first version | as it stands |
|---|---|---|---|
| no fault (nine writes) | 1.6 to 2.2 | 1.5 to 1.9 | 1.7 to 2.1 |
| as its leader is paused | 1,008, 968, 972 | 1,069, 706, 865 | **1,429, 1,429, 1,449** |
| 0.6 s into the pause | 706, 706, 710 | 1,207, 1,171, 784 | 708, 873, 1,170 |
| 1.3 s into the pause | 706, 708, 706 | 707, 707, 705 | 706, 706, 706 |

So a lone request can wait 0.45 s longer, which is only just inside the target of 1.5 s. A partition with traffic fails over as before: in `bench failover --fault pause`,
alternately with its parent on a busy machine, the first version served again in 1,256, 1,071 and 1,324 ms, against 1,385, 1,141 and 1,333.

**What went wrong on the way.**

- We first let whichever side's timer came first begin the round trip. The other's next ping then echoed nothing new, and both pinged: 6,500 a second
  on 150 nodes, where 3,600 would do. Now the lower boot begins.
- The first version's 706 ms in the second row was too good. A renewal out of turn could leave one side without a new echo for 1.5 s, and so with half a second of slack. It now takes
  a third message when it has to. That took the idle pings on 600 nodes from 14,532 a second to 18,285, and their cores from 3.0 to 3.5. We think that a pair
  which has once needed three goes on needing them.
- We had assumed that a router asks the followers after 200 ms of silence. For a request already sent it is 700 ms. So a roused pair waits 0.7 s at most,
  and by that sum a lone request waits up to 1.4 s and an election. Probing at 200 ms would win that half second back; it was [built later](#an-overdue-request-rouses-its-partition).

The older stories in `tracker_test.go` now run on a pair with traffic, with their limits unchanged. Resting pairs have stories of their own, and
their own run of the random faults. They notice a cut that runs one way within 3.25 s, where a busy pair takes 1.25.

## An overdue request rouses its partition

The 3.25 s above harm nobody until a request comes, so we timed that: one write to a resting partition, just after a fault. Under a cut between nodes it was far over the 1.5 s allowed.
The leader still answers the router's pings, so nobody went looking for another.

A router now probes all three members once a request is 200 ms old. A probe already ended a follower's rest, and on the leader it is a second request, which does the same. So nodes needed no change.
Each stream does this at most once a second, which bounds it in an overload at three probes a second for each router and node.

| one write, ms, on a busy machine | before, ten runs | after, ten runs |
|---|---|---|
| as the leader is paused | 1,069 to 1,490 | 919 to 973 |
| 0.6 s into the pause | 712 to 1,396 | 706 to 959 |
| it can't hear its followers | 1,345 to **2,646** | 909 to 923 |
| they can't hear it | 1,339 to **3,158** | 916 to 1,214 |
| cut both ways | 1,016 to **1,911** | 913 to 946 |

If two resting partitions are overdue on one stream at once, only one is roused. We also weighed probing only when the node is silent, which misses the cuts, and having the leader notice
that it can't commit, which leaves the followers resting when they can't hear it (both only reasoned).

## A punctual peer is given up sooner

A paused or cut-off leader's bystanders waited a second, and the aim was 500 ms, with no more needless elections under overload or on slow disks.
While it lasts, a pause can't be told from a hiccup. All that can tell them apart is what came before.

| option | verdict |
|---|---|
| Give every peer up after 350 ms | Built and measured: four times the needless deaths, below |
| An accrual detector, which fits a distribution to the gaps | Gaps here are 100 ms to the millisecond until a machine is starved, and then have no useful shape. Reasoned |
| Have routers vote on the leader's silence | They hear only from its shards, which is just what overload delays. Reasoned |
| **350 ms for a peer whose pings have all been on time, and a second for any other** | Built ([`punctuality.go`](../internal/node/peers/punctuality.go)) |

A ping that is over 50 ms late counts against its sender for a hundred times as long, up to a minute. Our own starvation looks the same, and rightly so. A node whose sync
has hung for 200 ms says so in its pings, so a slow disk has exactly the time that it had. 350 ms is the lease, which [had just been shortened](minting.md#the-firewall), and one lost packet costs less.
Routers now take back what they have sent after 350 ms, not 700, so that it is waiting when the election ends.

Three real nodes, 300 requests a second to one partition, and the longest that any of them waited, in ms. Six runs each, on a shared machine, all at once on its 12 quieter cores. None was refused.

| | a second for all | punctual peers |
|---|---|---|
| paused | 979 to 1,047 | **372 to 377** |
| cut off | 975 to 1,040 | **369 to 388** |
| killed | not run again | 24 to 77 |

In a tournament with retries (`bench failover`, one run each, with the generators up to half a second late) bystanders were served again 549 ms after a pause, and 52 ms after a crash. That needs a quiet machine.

On the other cores, with a load average of over 200, pauses took 1.1 to 1.6 s either way: nobody there was punctual. Four minutes beside that load caused no election under any of the three rules,
so it couldn't tell them apart. We made the hiccups up instead: two trackers for three simulated hours, one of which stalls at random, for 30 ms times a Pareto variable of shape 1.5. Peers given up:

| a hiccup every | a second for all | 350 ms for all | **chosen** |
|---|--:|--:|--:|
| 0.3 s | 118 | 514 | 118 |
| 1 s | 42 | 175 | 46 |
| 10 s | 7 | 22 | 18 |
| 60 s | 2 | 7 | 5 |

So a node that is in trouble is treated as before. A calm one whose first stall lasts between a quarter of a second and a second loses its leaders, which it used not to. No rule could meet the aim without that.
A partition without traffic is still noticed in about a second.

**What went wrong on the way.** The first version timed the gaps between new echoes, and only 5 of 12 real pauses and cuts were noticed early. When two nodes' ticks nearly coincide,
their pings cross, and one brings no new echo. That passed for 100 ms of lateness. It now times the pings' arrivals (`TestPingsThatCrossAreNotLate`).
And a deaf peer, once given up, came back to life twice on the stamp that it kept echoing, which was still under a second old (seed 40122). It now takes a new one.
