# Zones first, and leaders for new nodes

## The problem

Two scenarios on real processes, with six nodes, 180 partitions and a table that split and merged every few seconds, showed two delays.
After a zone had come back, a partition still had two replicas in one zone 200 s later. And six new nodes led nothing after 30 s, though each held about 30 replicas.

Both had one cause. A partition had a single time until which balancing left it alone, and everything set it.

- Spreading over zones was a step of balancing. Each review that planned a merge put that off by 10 s more.
- A replica's move put it off by a minute, for the leadership too. A new node has only replicas that have just moved, so it could lead none of them.

## The decision

Spreading is now [a repair](../internal/control/placement/zones.go). It comes straight after evacuations, at their pace, and waits only after a failed step or an operator's move.
A partition isn't merged while it could be spread. With only two zones up it can't be, so merges then go on.
A move now holds back only the partition's next move, since a transfer copies nothing.

| one run each, on two cores of a busy machine | before | after |
|---|--:|--:|
| from a zone's return until `status --check` passes | 166 s | 22 s |
| leaders on each new node after 20 s, of a share of 15 | 0 | 7 to 16 |

**Holding back splits too** was rejected, by reasoning. A split copies nothing and protects bystanders, and without merges it can only happen so often.
Moving leaders' own replicas to new nodes would also have them lead at once, but ties a cheap step to a dear one.

**Cost.** Refilling a zone takes as much of the network as emptying it did. A partition still moves only once a minute for balance, so doubling a cluster takes some minutes to even out its replicas.

The tests are in [`zones_test.go`](../internal/control/placement/zones_test.go), and each fails without the change.
