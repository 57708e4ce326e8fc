# One minter at a time

## The problem

The budget's bound rests on one claim: nobody else mints for a leader's hashes while it does. A temporary probe had shown
that claim to be false in about one seed in a hundred, for reasons unknown ([liveness.md](liveness.md#old-answers-revived-a-lease)).
No promise was broken, since a table used at most 106.2% of its budget. But a bound with an unexplained leak is only an observation.

## The check came first

The simulation now keeps a ledger of every stretch of time that any process mints for, and fails a seed if two overlap for the same hash.
It costs the product one optional function, `admission.Ledger`. We weighed two ways to do without, and built neither.
Sampling the leases would miss tokens minted afterwards, for time that is past, and most of an idle table's are.
The table's total was already checked, and had hidden all this: it even passes 200 seeds with a leader that ignores its lease, where the ledger fails 84.

At `a707217` the check failed 15 of 2,000 seeds, with overlaps from 5 µs to 0.8 s. An overlap costs its length times the partition's slice.
The worst, 0.39 s of 45% of the hashes, was 1.8% of what a table may spend in 10 s: nearly all the slack between 108% and 110%.

## Three causes

We had expected clock rates to be among them. They weren't: all were bugs. We read the traces of 13 of the 15 seeds, about half of them only far enough to see which kind they looked like.
The other two overlapped for under 0.1 ms.

| cause | seen in | longest | fix |
|---|---|---|---|
| **A split that the leader couldn't apply.** Its followers had committed it, but a leader applies only what its own disk has synced. They waited half a second for the piece's founder, and elected another. The leader was still minting for the whole range, with every right to lead the old group. | 182, 479, 811, 865, 867, 1537, 1548 | 0.8 s | Its support ends when the split is committed. A piece inherits none for the future, and makes up the time once a follower has answered. |
| **An old answer.** A leader doubts a follower, and takes the next answer as acceptance. But a cut or a long queue may have held that answer since before the follower voted for another. | 481, 1185, 1591, 1950 | 0.57 s | Each doubt begins a round. Messages name it, answers repeat it, and an older round confirms nothing. |
| **A late candidate.** A follower that had accepted the leader again still went along with anybody in a later term: one who had won a poll earlier, or an heir that woke from a pause with an offer long called off. | 774, 1702 | 0.39 s | The follower holds the request, tells its leader of the later term, and votes once that one has stepped down. An heir whose offer is of the follower's latest round is voted for at once. |

The first needs only a slow disk and a split, so it is the one that production would have met. Each has a story in `internal/node/shard/minting_test.go` that fails without its fix.

An ordinary failover takes no longer: the follower has given the leader's node up by then, and asks nobody.

## Why that is enough

This is an argument, not a machine-checked proof. Suppose that a leader mints for time *t*, and that another had been elected before *t*.
Some voter is in both majorities. It answered the leader's latest round for it, so it was following the leader after any break that the leader knows of,
and it voted later, or that answer would have had a later term. It could do so in only three ways:

1. Its node gave the leader's up. But it had promised not to before *t*, and a later promise comes with a new epoch, and so a new round.
2. The leader said that it had stepped down. Then it mints no more.
3. It voted for an heir, whose offer was no older than its answer. The leader mints for no time after that offer, and calling it off begins a new round.

A voter that restarts forgets its pledge, but can't vote before the leader has testified, which also begins a new round. Since a lease at *t* shows
that there was no successor at any time before *t*, making up a lapse is safe too.

## A fourth cause, one seed in 20,000

The argument takes for granted that a follower who has answered its leader doesn't campaign. At `21acc4b`, seed 300068 had one that did, and a whole table was minted twice for 0.8 s.

A replica keeps its own copy of who leads, and renewed it when Raft reported a change. This one gave its leader's node up and cleared the copy. Its shard was overloaded,
so the leader's next heartbeat arrived before Raft had been asked again, and Raft, with the same leader as last time, reported nothing. From then on the follower answered
its leader while searching for another, and elected the third member. The old leader was overloaded too, and minted on those answers before it read the poll behind them.

The copy is now renewed whenever it is empty. Reading turned up a second way to the same end, which no seed has been traced to: a search that fell due in the very turn in which a heartbeat
was accepted went ahead. It now asks Raft first. The second change needs the first, or an overdue search would wake its shard for ever.
`TestAFollowerThatTakesItsLeaderBackCallsOffItsSearch` has a story for each.

With the fix the seed passes, but takes another course from 4.3 s, which proves little. Switched on only from 6 s, the fix leaves the trace the same until the follower would have campaigned, at 8.1 s, and the seed passes too.
So do seeds 700,001 to 704,000, though at one failure in 20,000 that shows only that nothing else broke.

## The firewall

Everything above describes promises of 0.6 s, and left one hole. A node takes a refused connection for a crash, and doesn't wait out its promise. Behind a firewall that rejects connections
the old leader is alive, and minted beside its successor for up to 0.54 s. With a table's savings that allowed 113.4%, by arithmetic, and more if it happened twice in 10 s.
The simulation excused these overlaps. Its tables never passed 106.2%, only because they seldom spend all that they could.

All the options were reasoned, and the last was built.

| option | verdict |
|---|---|
| The successor owes what its predecessor could mint, and repays it later | A window that ends with the overlap holds no repayment, so it is still 113.4% |
| It waits out the lease | Exact. But after every real crash a table of one partition has no tokens for that long |
| Tell a crash from a firewall, by how the connections ended | A proxy ends them just as a crash does |
| Mint only for time that an echo has since confirmed | Needs no promise at all, but tokens come in lumps, a ping apart. A buffer that smooths them counts against the bound just as the lease did |
| Allow one overlap in 11 s, noted in the log | A second crash waits, and it takes a new command |
| **The successor skips the lease's moments, and mints the next ones early, at a third of the pace** | No moment is minted twice, so the check needs no excuse. There are tokens from the first millisecond |

The two leaders together get ahead of the budget by a third of the lease. That has to fit in the 2% that savings leave, so the lease went from 0.6 s to 0.35 s, and the bound on admission is 109.2%.
A shorter lease needs pings every 100 ms between busy nodes. It can't be much shorter while idle nodes make a round trip a second, or a quiet table's tokens would all expire between two.

Two details took longer than the idea ([`grant.go`](../internal/node/replica/grant.go)):

- A leader that is replaced while it is still ahead would run into its successor's moments. So followers keep a new leader for 175 ms, even one that seems dead, and a restarted replica elects nobody for 350 ms.
- Most successors need skip nothing: after a transfer, or a silence, the lease is over. At first every elected leader skipped the whole of it, and transferees had two rules of their own.
  That wasted tokens just when a second's backlog was waiting, and 3 of seeds 1,900 to 2,999 kept a key waiting for over 1.5 s, each at a new leader after a silence. Now each vote says how much of its last grant is left, and the winner skips the most that it has heard of.
  Both rules went, and those 1,100 seeds pass. They take other courses now, so that doesn't show that this was the only cause.

**What it costs.** After a crash, up to 0.35 s of that partition's slice is never minted. A table that uses under a third of its budget, or can borrow, doesn't notice.
One of a single partition at 80% of its budget had a backlog of 0.23 s at most, which was gone after 1.8 s, and nobody was refused (`TestACrashRefusesNobodyOnATableNearItsBudget`).

With no excuse in the check, seeds 1,000 to 2,999 passed, through 2,525 firewalls, and no table used over 104.6% of its budget. With the skipping taken out, 10 of 60 seeds fail.
A failover after a crash is as quick as it was: 27 to 141 ms in six runs, against 25 to 126 before, on a shared machine.

## A follower that forgets

Reading had found two more gaps. A follower forgets its leader if that one has to ask it for its state, or if its own recovery is reopened, and the leader isn't told.
We had thought that this would take an unlucky moment. It takes only a third member without a leader, and a leader slow to read its messages: the story
`TestAFollowerThatHasOnlyForgottenItsLeaderElectsNoOther` had two minters at once. The mistake was to let Raft's idea of who leads stand for the follower's promise.
The promise now has state of its own, which ends only when the leader says so, names a transferee, or is given up for dead.

## Counted by when answers leave

A client sees a request admitted when its answer comes, so work that is in flight as a window opens counts too. We had put that at 2%, and the sum with a firewall at 111.2%.
It was worse, and needed no firewall. Narrow partitions may each have 5% of a second's budget in flight, and only work older than a token's whole life was paid for again.
But savings are spent oldest first, so their tokens were about to expire anyway. A stall of 0.79 s on twelve partitions gave 113.9% (`TestAnswersKeepToTheBudgetAfterAStall`).

Work is now paid for again if it ends over 80 ms after *its own* tokens would have expired. That wasn't enough either: what savings didn't cover was owed, and ordinary keys are served in spite of a debt.
A stall of 2 s on forty partitions still gave 121.1%. So the rest is now taken before any request, but spread over 10 s ([`arrears.go`](../internal/fairness/budget/arrears.go)).
Taken at once, it would make every bystander wait a second or two (reasoned). That makes 108.8%, and just under 110% with a takeover.
A shorter life for tokens, or less in flight, would have cost every table something, and neither would have covered the narrow partitions (reasoned).

**What it costs.** Slow work is charged twice until the table's tokens are young enough to outlast it. In the model, with every request taking as long as shown, one run each:

| service takes | hot keys' % of the room, before | after | bystanders refused, before | after |
|--:|--:|--:|--:|--:|
| 3 ms, 190 ms | 99.3 to 100.2 | 99.2 to 100.2 | 0 | 0 |
| 300 ms | 100.0, 99.7 | 97.5, 96.5 | 0, 0 | 0, 0 |
| 500 ms | 55.3, 99.4 | 24.5, 23.1 | 32, 26 | 153, 127 |

The openings are "twice the budget" and "twice, packed, splitting". Two others lost nothing. Of four tables under even load, one lost 5% at 500 ms, and another an eighth at 1 s.
Beyond 200 ms the limit on work in flight already holds a table back. Single stalls of up to 2 s, on a table at 50 to 90% of its budget, refused nobody.

## What is left

- **Clocks whose rates differ by more than a tenth.**
- **Arrears are one node's memory.** If it crashes or loses its partitions just after a stall, its successors repay only what was logged with its writes. The tests of stalls have one node (reasoned).
- **Answers that are held up after they have left the leader**, by a router or the network.

## Options that lost

These are from the first three causes. All were only reasoned.

| | why not |
|---|---|
| After a refused connection, the successor mints only once the promise has ended | It would close the firewall's gap. But after every real crash a table of one partition would have no tokens for 0.6 s, and the target is to serve again in 0.3. |
| Voters tell the candidate how long they have promised, and it waits | Promises are between nodes, and pings renew them for ever. Ending one takes a new epoch for all the pair's groups, and the successor would still wait. |
| Every vote for an heir waits for the old leader to step down | Simpler, with no round in the request. But a leader hands over just when its disk is stalling, and may not be able to say any more. |
| Pieces inherit support, and their followers wait for a live founder | A founder stuck in its disk would keep the piece without a leader. |

## What went wrong on the way

- The leader that was told of a later term campaigned at once, and beat the candidate that it had made way for. It now waits 100 ms.
- At first a replica without data pledged too. A split puts another in its place, which knows nothing of that, so it now pledges nothing.
- An earlier fix had each follower write to its last leader on learning of a new one. That only shortened the third kind of overlap, and is gone.
- Rounds broke rolling upgrades, which a reader noticed and no test could have. An earlier build names no round, so an upgraded leader never confirmed its followers:
  it had no support, and with real programs the upgrade waited 90 s for a healthy partition and failed. Zero now means only "a build without rounds", and such an answer
  confirms as it used to. `TestAnUpgradeRefusesNothing` runs two builds together; it passes from `a707217` and back. (Such builds can no longer connect, so the exception has gone.)
- The fixes sent seed 405 down a new path, to [a group that stayed dead](simulation.md#bugs-found) for a reason that had nothing to do with tokens.

## Result

| | seeds | with a token minted twice, but for the firewall |
|---|---|--:|
| before | 1 to 2,000 | 15 |
| after | 1 to 3,000 | 0 |
| after, at `3b7f492` | 30,001 to 39,000, where the old probe had found 130 | 0 |

The last run broke no other promise either. In it 11,002 firewalls let 2,543 s be minted twice, summed over partitions, and a table used at most 106.0% of its budget.

On real processes we ran `97a5a0c` and its parent alternately, three times each. The machine was far too busy for the p99s to mean anything.

| | before | after |
|---|---|---|
| bystanders refused, in any of these runs | 0 | 0 |
| `bench failover --preset crash`: served again, ms | 88, 143, 92 | 100, 86, **242** |
| `bench tournament --preset packed`: % of the room that hot keys got | 99.5, 94.0, 99.7 | **88.2**, 99.8, 99.9 |
| and the last split, s | 2.6, 2.5, 2.7 | **6.6**, 2.8, 2.2 |

In the bad opening the load generators themselves were 5 s late. We put the 242 ms down to the machine too, but didn't trace it.
