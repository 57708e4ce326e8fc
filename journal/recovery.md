# Why recovery was slow

With [the pace and the window](lateness.md) the cluster no longer collapsed, but at `2e47fca` it met the 5 s in only 44 of 90 cases. We traced each kind of miss by reading every node's leaders and lateness, and every link's bytes, once a second.
Figures are of one run unless a count is given. Most losers are [patches](../experiments/lateness).

## Retries: the window went by the wrong answers

We had blamed the clients' backlog and the instrument. That was half wrong. After a squeeze of 5 s with bytes as the limit, on 16 cores, nodes held 8,000 requests and routers 20,000 more, for over 15 s. Links dropped 2,000 packets a second.

The window went by answered tries. The first answers to come back are the cheap ones, so it grew while all else was stuck. And a queue was cut only before a node whose answers were slow, which a window that works doesn't let them be.
So requests waited up to 4 s in routers, and their clients sent a copy every second.

| | recovery, s |
|---|--:|
| as it was | over 15 |
| On a paced node, no wait is a request's own | 12 |
| Cut a standing queue whenever its link is paced | 8 |
| Both | 7 |
| Count the age of unanswered tries, and don't cut | over 15 |
| **Count it, and cut** | 4 |
| **And leaders prod a quarter as often** | 4, but with 1,780 served in the second second, not 800 |

Then the simulation failed 10 of its default seeds. After a power cut a router's dead connections are silent, which it takes for lateness, and it cut a backlog that the nodes would have served at once.

| cut when | seeds failed | recovery after a squeeze, a blackout and a burst, s |
|---|--:|---|
| the link is paced | 10 | 4 after a squeeze |
| the router's own account is, or either is at the longest pace | 10 | not run |
| the tries under way are old | 11 | 3 after a squeeze |
| the router has been very late for a second | 7 | 3, over 15, over 15 |
| answers take half of the target | 10 | 5, 5, 2 |
| the node has answered for 0.5 s and the queue remains | 12 | 4, 5, 2 |
| **the link's own round trips are late too** | 0 | 3, 5, 2 |

**What is left** with packets or bytes as the limit is mostly the routers' CPU. On 8 cores they have two, and in the misses that we read they used both, for up to 10 s, while links had room.
On 16 cores, three runs each, five of those cases took 4 s (packets, blackout of 5 s), 1 (burst of 30 s), 4 to 6 (squeeze of 5 s), 6 (squeeze of 30 s) and 4 to 7 (bytes, blackout of 5 s). We didn't trace those last seconds.

## One slow machine

Three things happened after its return, none of them what we had guessed.

**One link was full before the trigger.** At 70% of capacity one machine sent 1,250 kB/s, which is all it can, and another 450. Balance ignores gaps under 200 units a second, which at this small scale is a node's whole load. Relief went only by queueing for the CPU.
Our first try at relief by pace had begun too late, at 50 ms, and had left out partitions under 25 units a second.

| relief | slow-machine runs that met the target | elections in a plateau of packets |
|---|--:|--:|
| none | 17 of 24 | |
| from a pace of 1 ms, to any node that is a third as late | 7 of 12 | 7 and 11 |
| **from 20 ms, only to nodes that are on time** | 19 of 24 | 0 in six runs |

That is within chance of none. We kept it because with bytes as the limit, where links differ, a trigger of 5 s went from 1 of 4 to 4 of 4. Among nodes that are all paced, leaders went round and round, and each handover costs its requests about a second.

**Catching up filled the survivors' links.** It was paced only from 10 ms of lateness, so 500 partitions all began at once, and then at a rate that still took a sixth of a link.

| after 30 s, bytes and packets | met the target |
|---|--:|
| as it was | 5 of 8 |
| a quarter of the rate | 6 of 12 |
| and snapshots at a sixteenth | 5 of 12 |
| taking turns even in calm and slowing from the first lateness, at the old rate, with slow snapshots | 9 of 12 |
| all of those | 12 of 12 |
| **all but the slow snapshots** | 6 of 6 |

Snapshots stay fast, since until one ends its partition has no copy to spare.

**The quarter rate did not last.** In the independent check a node that restarted under 100 ms of delay hadn't caught up in 90 s (seed 8104), and in a story a follower lost ground for good. So the rate is as it was, and a read that has waited while more was logged
than it brings now goes at once. With that, 8 of 14 runs meet the target. A second reader notes that such reads can still hold up quiet partitions' turns, and that items over 64 KiB are charged too little.

**Control gives the machine up for dead** after 20 s, and rebuilds. A lost report was followed by a full one, which could never get through. It is now followed by a small one, but the link is so bad that most runs still declare a node dead.
So a late node now takes part in one move at a time, and snapshots heed the receiver's lateness.

## CPU: the capacity was not one

A ramp is over before memtables are flushed. Held for 40 s, the rate that it found was served in time for only 69 to 99% of requests on 13 of 14 like machines, and the rate that could be held was 15 to 48% lower.
So the old load was up to 135% of what could be kept up, and the benchmark now holds its capacity. At 70% of that, 22 of 30 cases meet the target, and none misses in calm. **That is a lighter load, not a better store.**
Collecting garbage, which we suspected, took under 0.4 s a time. Some of the misses that are left are dips with no refusals, seconds after a full recovery, and are not traced.

## A delay is not a queue

The independent check found a quarter of bystanders refused when 100 ms was added to all that nodes send, with nothing full. The window shrank to two, and the delay stayed.

| refused, at 100 ms | |
|---|--:|
| as it was | 17% |
| **Round trips that hold steady count as path** | 2% |
| And such a link's queue is never cut, nor its unanswered tries counted | 4% |

The simulation's seed 66 then refused a bystander on one bad path between two processes that were otherwise on time. That delay counts as path too.

## On 16 machines

The slow return after a plateau is compaction. Its debt grew from 3 to 13 GB in the minute, and took 40 s to halve, while nodes used 29 to 31 cores for a load that had taken 27. No other design was tried: the cure is to write less.
The count of elections there was spoiled by a node whose shards missed a reading, and was worked out separately: 9 changes of leader, of which 7 were handovers.

## Not traced

[They have been since](plateau.md).

- Writes that end as unknown in a plateau. All 100 of the worst run were sent in its first second, and the others are spread out.
- The elections of a plateau. On one machine they came in its first seconds, and only in runs that also had handovers.
- Bystanders refused beside hot keys when CPU is the limit.
