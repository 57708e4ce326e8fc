# A node that stays slow is treated as failed

## The problem

On [virtual machines](one-cell.md), about one in 30 had two thirds of its cores withheld, and those set the p99. Three rules dealt with such a node, and none well:

- It handed over by itself from 150 ms of lateness, and one machine stayed just under that.
- Control took leaders from a node that lagged, but needed its reports, which a slow link loses ([F12](bugs/f12-slow-recovery.md#a-link-that-stays-slow)).
- Control gave leaders back to see whether it had recovered, and clients paid for each trial ([F16](bugs/f16-leaders-flap.md)).

It also kept its replicas for ever.

## The decision

The node compares itself with its peers, and stays slow until it has done a peer's work in ballast. Control only counts the grace. [The manual](../docs/fairness.md#a-slow-node) has the rule.
Control's two rules are gone. Relief of an overworked node, routers' complaints of one link, and the timing of shards remain, since they answer other questions.

Ballast is the difference between a typical peer's effort and the node's own, as both are measured. So it needs no model of what a request costs, and heavy follower work leaves less to add.
Pings carry the new fields only while a node is late, and an earlier release can ignore them.

## What each step gained

In the simulation, three nodes took 600 requests a second, and one link was cut to a part of its size for good. These are the seeds that lost over 1% from 10 to 42 s afterwards. They are the seeds that we tuned on.

| | 3% | 10% | 15% | 20% |
|---|--:|--:|--:|--:|
| before, of 24 | 14 | 16 | 4 | 2 |
| a threshold of 30 ms and three times the peers', and the probe, of 24 | 16 | 21 | 3 | 0 |
| and no catching up for a slow follower until it has done half a share, and no rule for lagging in control, of 12 | 1 | 2 | 6 | 4 |
| instead, none only for one that is late even as a follower, of 12 | 2 | 2 | 1 | 0 |
| and lost pings count, and the ratio goes by the node's work, of 12 | 0 | 0 | 0 | 0 |

**We had guessed that the trials were the main harm.** With a very slow link it was catching the node up. Each time that it was heard again, all its leaders sent it what it had missed, and overflowed their own links.
Sending that at the slowest pace left 7 of 12 seeds failing at 10%. Withholding it from every slow node was wrong too: one that could follow fell behind for good, and its backlog came in a burst.

**A node whose link overflows has no round trips**, and so believed that it was on time for up to 8 s. It now counts pings that go unechoed while the peer's own still arrive.

That last step at first did great harm, in two ways:

- With all links squeezed, nodes changed their state 17 times in 12 runs. Seconds of TCP's backoff outweighed any lateness that peers reported. Lost pings now count as 150 ms, and peers tell of theirs.
- If the other two nodes couldn't carry the load, 10 of 12 seeds still failed 10 s after the link was back. The probe took 4 s, and waited for a smoothed lateness to fade. It now takes 2.5 s, and goes by the present round trips.

## Results

On 24 fresh seeds for each case:

| | before | after |
|---|--:|--:|
| a link at 3, 10, 15 or 20%: runs of 96 that lost over 1% | 53 | 0 |
| all three links at 20%: unserved | 62% | 62% |
| all six links at 30%: unserved | 39% | 40% |
| the same: replicas moved; changes of a node between slow and well | 0; 0 | 0; 11 |
| a link is slow for 5 s, and two nodes can't carry the load: runs that lost over 1% from 10 s after | 0 | **3** |

The last is [a loss](bugs/f12-slow-recovery.md).

On real processes, with 400 requests a second, one node was slow for 70 s. These are single runs on two cores of a busy machine. Latencies are from 10 s after the fault began.

| the node | before | after |
|---|---|---|
| is one of three, with a link of 250 kbit | 1,133 attempts failed or took over 1.5 s, in two spells; p99 3,100 ms | 273, all at the onset; p99 7 ms |
| is one of six, and is stopped for 140 ms in every 150 | p99.9 92 ms; it kept its replicas | p99.9 19 ms; it was emptied, and led again within 35 s of recovering |

The onset varies much. In five more runs it cost 199 to 2,052 attempts, against 1,017 to 1,841 in three before (a fourth printed no figure, and its log was not kept). In the worst, the node was slow within 2 s, but its requests were refused for 6 s more. We guess that its handovers were stuck on its link.
With all six nodes' links capped for 70 s, none was found slow. No machine whose host withholds its cores has been tried.

## An outside check

Four real nodes served 440 requests a second, on busy cores, one run each. One link was capped at 200 kbit/s for 30 s. Its node was slow within 4 s, was emptied, and was well 18 s after the cap was lifted. No request was refused, and none took over 300 ms during the probes.
With the other three nodes at `6f839f66`, it passed a probe after 7 s, was given leaders, and was slow again 9 s later: with no peer's effort to go by, its share is its own work as a follower. That is F48.
A node that ran for 20 ms in every 140 or so took 11 s to be found slow. Meanwhile, up to a quarter of all requests took over 300 ms.

## Rejected by reasoning

- **Mirroring real requests** to the slow node would be the truest probe. It loads routers, and a follower can't do a leader's part of a write.
- **Ballast that peers send back** would test the way in, but loads the nodes that are already doing extra work.
- **A condition in placement, like a full disk's.** Conditions outrank zones, and bar repairs. A slow replica is better than none, and than two in one zone.
- **Probing at the load at which the node failed** would keep a weak node out between surges. But a wrong verdict in one great surge could then last for ever.

## Cost

A node that has recovered waits up to 33 s for its next probe. A probe burns as much CPU as a peer uses, for 2.5 s in about 30.
A follower that is left behind makes its partitions as vulnerable as a dead one does: if another replica then fails, writes wait until it has caught up. Every confirmed write is still on a majority.
A restart forgets that the node was slow, and a new control process begins the grace again.
