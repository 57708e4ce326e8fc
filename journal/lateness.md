# Lateness: one account, a pace and a window

## The problem

At [full size](scale.md#the-collapse-came-back) the cluster fell to nothing and stayed there. That needs neither size nor overload: three nodes at 30 requests a second,
squeezed for 3 s, did the same. Three loops sustained it, and each was enough alone.

1. A router disowned a node after 200 ms of silence, which is one TCP retransmission. Each of its partitions then probed three members every few milliseconds.
2. A slow round trip lapsed the leases, so minting stopped, and every table asked its pool every 50 ms.
3. Peers gave each other up, elected, and redialled.

Each had a fixed timeout, after which it sent more. [`bench overload`](capped-links.md) was built first. On it `c80e2ca` had a capacity of 740 requests a second behind capped packets, recovered from no trigger within 15 s,
and served 1.4% of its capacity when offered three times that. With hot keys as the excess, it refused 2,003 of 2,021 bystanders' requests.

[docs/overload.md](../docs/fairness.md#overload) has the design. Figures here are of single runs on a busy machine unless they say otherwise, and are of use only beside each other.

## Whose lateness is it?

A link that is late may have a sick node at its other end, which should be given up quickly, or a sick network under it, which must be waited for. One link can't tell.
So the account takes what three quarters of the links share. The mean would let a lost zone, a third of the links, make everyone patient with it (reasoned, not run).

Silence was the hard part. A network that is very late gives no samples, so silence must count as lateness; but a node that is cut off then thinks the network late, and keeps its requests for 5 s.

| does silence count? | |
|---|---|
| Only up to the last word from anyone | A node that is cut off gives up on time. In a blackout all give each other up, 110 times, and every group starts afresh afterwards |
| Always | 9 times in a blackout. But a leader that is cut off from its peers and not from routers holds its requests for seconds |
| **The first, and a blackout is waited for unless a router still echoes the node's stamps** | Both. It is a special case, `BlackoutGrace`, and we found no general rule that covers it |

**A bug:** pairs of idle nodes ping only once a second, and the rest between pings counted as silence. An idle cluster paced itself.

**A longer path is not a queue.** If the route between two zones grows by 30 ms for good, the pace would stay on for ever. Round trips that keep to one value for 2 s become the usual, up to 100 ms.
A queue rises and falls, so it doesn't pass. A path that jitters as well takes 10 to 20 minutes.

## The pace

| at 3,100 requests a second | p50, ms | p99, ms |
|---|--:|--:|
| Three times the lateness, forgotten in 0.4 s | 199 | 604 |
| **The lateness itself, eased over 2.5 s while any queue is left** | 90 | 300 |

The first oscillated: the pace emptied the queues, fell, and the queues filled before a round trip could say so. Capacity behind capped packets rose from 740 to about 4,400, and behind capped bytes from 2,000 to 2,700.

The price is that a cluster near its limit stays near it. The pace settles wherever the links or cores are just full, so at 70% of capacity they are still over 90% busy, and a request takes 100 ms.

## What still multiplied

Pacing hid each of these until bytes were the limit.

- **The pool** still sent 170,000 messages a second, only in batches. A backoff for each table wasn't enough, since a node has hundreds. A bound of 16 questions for each pair of nodes brought it to 13,000 at most.
  An ask for a pool that wasn't there then held a place for a second, so it is now answered.
- **Raft's probes** resent their entries at each prod, which tripled the bytes of appends. A repeated probe is now empty.
- **Catching up** refilled a slow machine's link as soon as it had room: 78 to 85% was served after its return. We first paced it by the leader's lateness, which is zero. It has to be the follower's.
- **Control** declared all 12 nodes dead after a blackout of 20 s, and began to rebuild everything.
- **TCP** backs off for as long as the blackout lasted. From Linux 6.15 a socket can cap that, and ours do, at a second.

## The window

The window goes by Little's law, and doesn't search as AIMD does. 200 routers that each add one request in a round trip would take seconds to reopen, and the target was five in all (reasoned, not run).

The queue in front of it took three tries, with clients that retry tenfold:

| the queue is cut short | |
|---|---|
| only while it is standing | Retries come in waves. Between two it passed for a burst, and took 12,000 to 17,000 requests. Recovery took 8 s |
| until a second after, to a tiny length | The short queue refused ordinary bursts, which kept it short. Refusals never ended |
| **until it has had room for 0.5 s, to half a window and 8** | 2 s in that run. [The full set](#results) is worse |

## Hot keys pay first

We first refused every key of the class *hot* at a late node. That refused bystanders: the class is meant for a partition at its limit, and with 600 tables some ordinary key is always
in it by chance. Refusing only keys that flood left the tail of a surge unshed, and that was enough to pace everyone. Now a key that floods is refused, and so are the persistent hot keys of its table while it does.

Requests that wait in a router's window are invisible to the leader, which then can't find the hot ones among them. So routers send notices of them, up to a packet's worth in a batch.

## The router as a state machine

`routing` has no goroutine, socket or clock, so the simulation can run it. `dispatch` calls it under one lock. With `sync.Mutex` that cost a quarter of the peak, since goroutines parked on a lock that is held for a microsecond:

| thousands a second, three runs in turn | |
|---|---|
| before | 74, 101, 105 |
| `sync.Mutex` | 66, 99, 79 |
| **spinning first** | 84, 110, 98 |

We had hoped for less code than the two detectors. It is more: `dispatch` and `routing` gained 1,517 lines and lost 1,005, `liveness` has 400, and `peers` is still there for leases and epochs.
What is shared is the account and the timers. What a router and a node do about silence has little in common.

## Results

[docs/overload.md](figures-on-the-way-to-0.5.md#overload) has the table of 90 cases of recovery. None collapses any more, and 66 meet the target in all three runs. The machines were virtual, and lost up to 30% of their CPU to their hosts.
At `2e47fca` only 44 did. This section is as we saw it then, and [recovery](recovery.md) has what the causes turned out to be.

**Retries: 14 of 30.** In the worst case that we looked at, a squeeze of 5 s, the cluster served 7,000 a second from 3 s after its end, which is well over its capacity. That went to the clients' backlog, which was about 5 s of load.
Meanwhile the routers' two cores were full with refusing up to 20,000 attempts a second, and the generators ran 2 s late. So some of this is the instrument's. It has not been run on a larger machine.

**One slow machine.** While it is slow, 94 to 99.9% is served. The misses come after it is back, as dips to 87–98% while packets are still being dropped at some link. We guessed that a survivor had taken too many leaders, and was late without being late enough to hand them over.
So we let control relieve a node for its pace, as it does for its queue ([the patch](../experiments/lateness)). It made no difference that these runs can show, and was left out. **The cause is not known.**

| runs that had not recovered after 15 s | bytes, 1 s | bytes, 5 s | bytes, 30 s | packets, 5 s |
|---|--:|--:|--:|--:|
| as it is | 0 of 6 | 1 of 6 | 2 of 3 | 1 of 6 |
| relief by pace | 0 of 6 | 1 of 6 | 1 of 3 | 1 of 6 |

**CPU: 4 of 30.** Twelve nodes share one core, and half of the cases miss 99% with no trigger. We blamed their memtables, which all fill at the same moment. With ones eight times as large, 12 of 15 cases still missed, so that was wrong.
Capacity on like machines was found to be anything from 1,300 to 3,100, and is the best 3 s of a ramp, so 70% of it may be more than can be kept up. **That has not been checked here.** It is so on 16 machines, below.

## On 16 machines

Six machines of 8 cores ran 12 nodes each, and nine ran 12 routers each. The ramp found a capacity of 88,000 a second.

| load, a second | trigger | data | served meanwhile | elections | afterwards |
|--:|---|---|--:|--:|---|
| 61,600 | 600 ms of delay for 5 s | disk | | | 99.8% after 3 s, and then dips to 96% |
| 61,600 | 176,000 for a minute | disk | 98,000 | 6,099 | 87% in the last 5 s |
| 61,600 | the same | memory | 146,000 | 3 | all, after 1 s |
| 61,600 | the same, with stacks dumped | disk | 119,000 | 2,382 | 94% |
| 61,600 | the same, after the fix below | disk | 122,000 | 0 | 95% |
| 61,600 | none | disk | | | **95%** |
| 42,000 | the delay | disk | | | all, after 3 s |
| 42,000 | 180,000 for a minute | disk | 108,000 | 12 | 97% |

**The elections were not the disks' fault, though the logs said so** and the run in memory seemed to agree. Some 45 times in a run, a node declared its disk stalled and fell silent. But a machine's 12 nodes share one disk, and they stalled one at a time.
A dump of the stacks showed the same thing each time. The read that is last to leave a compacted file evicts it from Pebble's cache, yielding the core after every few blocks. On a full core that took over 2.5 s, and we had taken any job so long
for a read that hangs. Now the calls on the file system are watched, and not the jobs.

**88,000 was not the capacity.** The ramp is over before compactions begin. At 70% of it, a run with no trigger sank to 95%, so the last two rows use a lower load.
After a plateau, recovery is still too slow there. The nodes then used 25 cores for a load that had taken 22, which points to compactions that the plateau left undone. **That has not been traced**, and nothing yet refuses writes for the sake of that debt.
