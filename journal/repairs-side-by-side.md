# A refill holds up no other repair

## The problem

While a node with a new disk was refilled, a dead node's replicas were not rebuilt at all ([H360](bugs/h360-a-refill-stops-other-repairs.md)).
A trial on real processes showed it: nine nodes in three zones with 500 replicas each, one wiped and limited to 4 MiB/s to stand for a large disk, and another of its zone killed.
The two shared no partition, and the zone's third node was idle. At 225 GB a refill takes 19 to 37 minutes (calculated).

All of a wiped node's leaders add a learner at once, so as not to depend on control. Three things then took that queue for work under way:

1. Placement charged each waiting refill to its leader, whose room is 32, and to the cluster's limit of 512 moves. Two new disks passed that limit for every cell.
2. The receiver kept each surplus offer waiting for 10 s, which held one of its sender's few slots.
3. Senders went in order of age, so a dead node's replica stood behind every refill.

## What was built

| change | why |
|---|---|
| A refill is no step of placement's, and is charged to its receiver alone | Only that node is short of anything |
| A receiver refuses a surplus offer at once, and the shard offers it nothing for 200 ms | Without the rest, each waiting partition would open a connection five times a second (reasoned) |
| An offer that writes are waiting for still waits for a slot | It is then the only one that waits, and gets the next |
| A shard sends by danger: no majority, then a replica short, then a mere move. Among equals it takes the receiver that it is sending least | Receivers share a sender evenly, whatever their queues |
| A repair goes to a node that is being refilled only for want of another | See below |
| After 20 s, or a shorter `--grace`, control deals out a node's refills beyond the number that it would be given at once. A dead node's replicas go first | A zone has many receivers. Balancing brings replicas back later |

Nothing changed in the pace of a transfer.

## Handing a refill to another node

The learner on the wiped node is also evidence. It shows that the group committed an entry without the lost disk, so that after a power cut nobody need wait for an operator ([old-disks](old-disks.md)).

| option | result |
|---|---|
| Leaders wait for control to place each replica | A refill must begin with control down (reasoned) |
| Remove the learner, and then make an ordinary move | The evidence goes. With the mark below left out, a power cut on the shard's stage left the partition unserved |
| A second learner beside the first | Every part that reads a descriptor assumes one move at a time (reasoned) |
| Mark the lost voter | The mark would outlast a store's being put back (reasoned) |
| **Swap the learners in one entry, and mark the new one** | Chosen. It needs level 5 |

The leader removes a marked learner as soon as the lost store is heard from again, as it does one on the same node. With that left out, a story on the stage lost an acknowledged write.
It refuses the swap if the snapshot is already being sent, so no transfer is wasted.

## Figures

On real processes, in the trial above with `--grace 5s`, on four cores of a busy machine. The times are rough.

| | rebuilt within 30 s of the death, of 500 |
|---|--:|
| Before, one run here and three when it was found | 0 |
| Trial patches of 1 or 2 alone, one run each | 0 |
| Both, one run | 415 |
| After, three runs | all, in 26, 27 and 28 s |

In placement's model, where a step takes a second and a refill never ends, a dead node's 500 replicas take:

| | with no refill | beside refills, before | after |
|---|--:|--:|--:|
| 12 nodes, one wiped | 7 s | not in 10 minutes | 9 s |
| 60 nodes, two wiped | 3 s | not in 10 minutes | 3 s |

In the simulation, 12 nodes have 100 replicas each. One returns empty and takes four snapshots in 10 s, and another dies. After 50 s:

| | still on the dead node | still on the lost disk |
|---|--:|--:|
| All changes, seven seeds | 0 | 21 to 24 |
| Without dealing out | 0 | 84 |
| Without the order by danger | 0 | 21 |
| Repairs may go to the wiped node once its queue is short | 3 | 21 |

The last row was our first version. Dealing out had made the wiped node the lightest, so a dead node's replicas joined what was left of its queue.
The simulation is too small to show the first cause, and with surplus offers refused, the order gains nothing there. Only a story on the shard's stage shows that: when a slot came free, the oldest refill took it.

## Costs and limits

- A replica that is dealt out is copied twice, and its zone's other nodes hold it meanwhile, as they would a dead node's.
- A zone of one node gains nothing from dealing out.
- At 225 GB and 20 nodes a zone, a replaced disk's partitions should have three replicas again in about 12 minutes, like a dead node's. That is calculated, and was not run.
- A transfer that has begun is never interrupted. So a more endangered partition can wait for one to end.
- The simulation's usual seeds have too few partitions for a refill to be dealt out. In one trial with every refill dealt out at once, 440 seeds made 159 attempts at a swap. One seed broke a promise, of a bystander's wait, before any disk was emptied, and does so without these changes too.
