# Where a lost node's leaders land

## The problem

A hot partition splits into dozens of pieces, which all start with the same leader and the same two followers. If that leader is lost, the best that can happen at once is half on each survivor.
Each partition has its own order of succession, from a hash, and the second in line waits 25 ms. We had taken that to be enough, and never looked.

On three real nodes, with control down, 64 pieces under load, this is how many the busier survivor took:

| | before (a707217), eight runs | after, eight runs |
|---|---|---|
| crash | 33, 33, 35, 37, **64, 64, 64, 64** | 33 to 37 |
| pause | 32, 33, 34, 39, 39, 41, **54, 64** | 33 to 38 |
| cut | 32 to 42 in seven, and **64** | 32 to 39 |
| SIGTERM | 37, 38, 44, 46, 46, 47, 47, 50 | 33 to 39 |

Our first five runs of each had shown only one pile, 55 after a pause. There the nodes had been started together, and one cluster ran at a time. For the table one follower was restarted first,
so that its timers were out of step, and four clusters shared the cores. With six nodes and 384 partitions, the lost node's 64 or so went to all four of its peers even before, at most 29 to one.

## Three causes

**Survivors don't notice at the same moment.** The first to do so polls the other, is turned down, and backs off. When the second notices it polls for every partition, 25 ms apart, and wins them all.

| option | |
|---|---|
| Wait longer than any difference between them | Adds that to half of all failovers. Only reasoned |
| Win, and then hand half over | A second interruption. Only reasoned |
| Keep the refused poll, and answer it late | More state, and the candidate may have moved on. Only reasoned |
| **A replica that is polled out of turn polls back** | Built. It turns the rival down for half a second at most, and only if its log is as long and it is fit to lead |

It costs those partitions one more round trip, and nothing when the survivors notice together. In `bench failover`, alternately on a very busy machine, a crashed
leader's partitions served again in 153, 122 and 237 ms at a707217, and in 193, 151 and 190 ms with this and other changes. No bystander was refused.

The first version turned down only one poll. On two overloaded cores its test failed 4 times in 24, with up to 64 on one survivor: a node that is slow finds a rival's poll and its repeat
waiting together, and granted the second. With the half second it passed 72 times in 72, on a machine that was busier still. The table above is of the first version.

**A handover wasn't a fair coin.** It drew one of three starting points for two followers, so the first got two thirds.

**The longer log must win.** A follower that was cut off first, or lags, loses every busy partition, and no order can change that. Control should then even things out, but it moved the leaders only of
healthy partitions, and these have a dead replica until the repair is over. It now moves theirs too, from about 6 s after the death.

`TestALostNodesLeadersLandOnBothSurvivors` has a case for each. With the first and the last fix taken out, its survivors led 5 and 59, and 2 and 62.

## Left as it is

The halves are equal in number, not in load: an election knows nothing of heat. Control evens that out afterwards. Leaders can land only on nodes that already hold a replica.
A survivor that is far behind when the leader crashes has the shorter logs, and with control down nothing then spreads the leaders.
