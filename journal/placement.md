# Placement: greedy, with few peers, and slow to be provoked

## The problem

Put 100,000 partitions on 600 nodes, each in three zones. A node pings every node that it shares a
partition with, so it should have few such peers. Hot pieces of a split start on one leader and must
spread. Every step costs the partition's clients a little, so there should be none without a gain.

The figures from `internal/control/placement`'s tests are of a model in which every step takes one second.

## Peers

Each replica goes to the best node by, in this order: condition, zone, peers over the limit, share
of this table, weight. We first meant to lay out fixed copysets. It wasn't needed: once a node has
its fill of peers, the greedy choice stays among them, and new nodes need no new layout.

| | with the limits | without (`experiments/control/unlimited-peers.patch`) |
|---|---|---|
| peers, at 600 nodes and 100,000 partitions | 23 to 25 | 353 to 381 |
| replicas a node | 499 to 502 | 500 to 501 |
| 30 of 300 nodes die: time to rebuild 4,500 replicas | 11 s | 9 s |
| peers after that | 18 to 37 | 129 to 183 |
| a node joins 120, and its share is 292 replicas: it gets | 267 | 267 |

We expected few peers to slow repair much more. They don't, because a replica can go to any node,
and only its *sender* must be a peer of the dead one.

Our first version had one limit for all moves, 48. Repair then opened new pairs wherever a node was
a little lighter, ran out of room, and ended at 50. Now there are three: 24 for new tables, 36 for
repair, and 48 for balance, which a new node needs: it gains two peers with most replicas that it takes.

Placing a partition among 600 nodes takes 85 µs, and a plan in calm 9 ms, twice a second (rough).

## Balance

A partition weighs 1, plus 1 for each 64 MiB, plus 1 for each 25 units a second. A step is taken only
if the gap between two nodes is over 1.5 times the weight that would move. So each step lowers the sum
of the squares of the nodes' weights, and under steady load they must end. Against noise, the gap must
also be 10% (bulk) or 25% (heat) of the heavier node, and last 3 s for a leader or 8 s for a replica.

One number for each node is the obvious model. We also require that the step helps in the kind of
weight that is out of balance, and `experiments/control/one-weight.patch` shows why:

| | heat and bulk apart | one weight |
|---|---|---|
| one partition takes 5,000 a second, and no step can help: steps taken | 0 | 151 |
| 30 pieces of 400 a second start on one leader among 60 nodes: steps | 130 | 1,152 |
| of them, of idle partitions | 1 | 1,080 |
| the busiest node's load afterwards | 400 | 2,800 |

With one weight the hot node sheds its idle partitions until it looks light, and stays hot.

On real processes (`heatsink bench tournament --preset packed`, 6 nodes, one run), 17 new pieces were
followed by 9 transfers and 5 moves in 8 s, and no partition was touched twice.

## Repair

After `--grace` (20 s), a node's replicas are rebuilt. That is short beside the five minutes that is
usual for large nodes, on purpose: moves are paced, so a node that returns has lost only the few that
were made, and while a voter is dead its partitions can't take another restart (`old-disks.md`).
A partition with a second replica in trouble goes first, then the busiest. Each node sends or receives
16 small replicas or 2 large ones at a time, and the cluster at most 512.

Control's own clock advances at most half a second at once. Otherwise a control process that was paused
would find every node dead when it woke.

On real processes (`heatsink bench failover --preset rebuild --ballast 200`, 6 nodes, three runs), the
dead node's replicas were rebuilt in 9.4 to 10.7 s, with no wrong answer and nothing refused in other
partitions. **Their p99 during the rebuild missed the target of 1.2 times: it rose 1.4 to 2.7 times.**
Other work kept 22 of the machine's 32 cores busy, and the p99 before the fault was already 36 to 67 ms,
so this says little about the pace, and we didn't tune against it. It needs measuring on a quiet machine.
The knobs are `urgentTraffic` and the nodes' `--snapshot-rate`.

### What "most endangered" means with three replicas

A partition that has lost two has no majority, and can't be rebuilt at all. So among those that can, it means trouble on a second node, and any dead replica before a drained one.
Reading the code with that in mind found two faults, each of which a new test in `internal/control/placement` then showed:

- A dead replica beside a *draining* one ranked above one beside a *full* one. But a drained replica works until it is gone, and with a dead one and a full one the partition takes no writes.
- The order held only among partitions of one size. Moves end one by one, so small ones took each place as it came free, and a large or busy one never found room.
  A node that has too little room for one now gives none to those behind it. In the model, 4,500 replicas are still rebuilt in 10 s.

On real processes, with six nodes, one dead and one full, the dead node held 60 replicas of each kind. No other was rebuilt while more than 13 of the endangered were left, and three by the time
that none was (one run, before those two changes). With the rule taken out, 18 others were done while 34 of 43 waited. That is now `TestTheMostEndangeredAreRebuiltFirst`.

Two survivors in one zone don't count as more danger, and a second fault doesn't shorten `--grace`.

## Left undone

- All nodes are taken to be the same size. One with a full disk gets nothing new, but isn't relieved.
- If a whole zone dies, its replicas are rebuilt in the other two, and moved back when it returns.
  At Quarrystone's size that is a third of the data twice over; raise `--grace` beforehand to avoid it.
