# A planned reboot leaves a seal with one peer

## The problem

A reboot takes away [the mark](proof-of-the-latest-disk.md), so each replica then asks every other voter what it may have forgotten. If one of those is dead, their shared partitions stay down until an operator runs `trust-disks`.
Among 600 nodes one is often dead, and machines are rebooted on purpose far more often than they crash. A node that is shut down in order can arrange its proof beforehand.

Below, B is the node that reboots, H a voter that stays up, and C the third.

## The design

As it stops, each of B's replicas asks the other voters for a *seal*: a random number, which the voter that draws it keeps in memory. The first to answer is the *holder*. Once B's shards have stopped for good,
it clears its mark, writes each replica's holder and number to its disk, and syncs. The next run shows the number to the holder in its recovery request. If the holder has heard from no other run at that address since,
it says that the seal is intact, and the replica counts at once. Otherwise it recovers as before. The code is `replica/seal.go`.

## Why an old disk still can't vote

A disk that has the number has all that the sealing run promised, since the number was its last write. So it is enough to show that **no later run can make a promise without the holder's refusing the seal from then on**. A run has four ways to take part:

1. **By the mark.** It is cleared before the number is written, so no disk has both.
2. **By the seal.** Every copy of the disk names the same holder, which answers one run only. A message from any other breaks the seal.
3. **By asking all voters.** The holder is one of them, and can't answer without hearing that run.
4. **By an operator's word.** See the last section.

The third needs the holder to stay a voter. And a replica that counts also vouches for the partitions that later come out of its range, in which another run may have taken part without asking this group at all.
So a seal is good only while the group is *steady*: both replicas are plain voters, and nothing splits or merges it. While that lasts, every majority includes B or H, so the first entry to end it must be logged by one of the two.
B looks through its log as it seals, and H through its own as it answers. Applying a split or a merge, or taking a snapshot that might hide one, drops the seals. Both must be at the same generation to begin with, and neither may be recovering, since its log would then prove nothing.
A holder that leads need not look at what it has yet to commit: nobody else can have been elected without it. Learners may come and go, and C may be replaced, as it will be if it is dead.

| case | what happens |
|---|---|
| A copy of the sealed disk is put back after B has run again | The holder has heard that run, and refuses. |
| The same, with the holder cut off or paused | If that began before the run, the run made no promise. If after, the copy gets no answer, and then a refusal. |
| The holder restarts, even on an old disk | It has no seals, so B asks all voters. |
| Two copies are started | The first to reach the holder counts. |
| A crash before the last sync | No seal and perhaps no mark, as after a power cut. |
| A crash after the holder was asked, and before its answer was synced | The seal is spent, as above. A run that never reached the holder leaves it good. |
| A lost request or answer | It is repeated, and the same run gets the same answer. |
| A late request for a seal | The holder draws a new number, which no disk has. Had B chosen the number, this would have mended a broken seal. |
| A late answer | It bears another run's nonce. |

## Why not at every clean stop

That was the plan. But a node that is restarted on a running machine must count at once, and the two can't both be had. Let B stop while C is down, and leave a seal with H.

- If B keeps its mark: H is cut off, B and C start, and take writes, as they must. Then B's sealed copy is put back, C is cut off, and H returns. All that B and H now hold is what they would hold after an honest reboot, so they serve without those writes.
- If B clears its mark: stop C, B and H in turn, and start B and C. They serve today, and would wait for H.

So the node must know which is coming. SIGTERM keeps the mark, and SIGUSR1 trades it for seals. The systemd unit sends that when the machine is going down, so a plain `reboot` needs nobody's help.

## Other options

All only reasoned.

- **A seal with every voter.** Each must then learn that it is spent, and one is dead. With one holder, a voter that dies *during* the reboot is the holder for about half of the partitions that they share, and those still wait.
- **Seals on the holder's disk.** An old copy of that disk would bring a broken one back.
- **Demote the dead voter at once.** Two voters survive no fault, even once the third is back.
- **Control as the holder.** A reboot would then need control, and so would every recovery, to break the seal.
- **A setting that says that disks are never restored.** It would end the wait after a power cut too, but by giving up the promise.

## What the tests found

The simulation has a family of seeds for this (`sim/reboots.go`). For 20 s it reboots nodes, puts sealed copies back while their holders are cut off, paused or restarted, and splits, merges and moves partitions. In half of the runs the other faults happen too.
Then a machine stays down while others are rebooted, and every partition must serve within 5 s. A false seal seldom loses a write that a client then misses, so a second check reads the messages:
no seal may be confirmed once a run in between has sent one of Raft's messages in that partition, or in one that came out of it.

- **A late offer cost a node its seal.** An answer to the previous run reached the next, which kept it, and later wrote a number that was no longer good. An offer now names its run.
- **A holder was moved away while the node stopped**, and the node never asked again. It now does.
- **A replica became a voter 20 ms before its node stopped**, too late to get a seal, and waited for the dead node. That remains.
- **The checks were wrong twice.** The probe of service was refused behind the clients' backlog, in a partition that was serving them, so here a client's strong read counts too. And a run that an operator had trusted was blamed for a poll, which promises nothing.

Of 1,000 fresh seeds (from 42,000,030,001), in which 2,198 sealed copies were put back, none broke a promise of safety, and four missed service. In three, a running voter was being moved just as the node stopped, so the group was not steady.
Allowing a holder that is on its way out would be safe, we think, but helps only until it logs its removal. See [below](#a-move-beside-a-dead-voter). In the fourth, two narrow partitions had leaders, and refused the probe for the table's budget. That was not traced.

| planted bug | runs of 75 that caught it | a story in `shard/seal_test.go` |
|---|--:|---|
| The holder confirms to every run ([patch](../e2e/planted/seal-confirmed-twice.patch)) | 30 | caught it |
| The holder doesn't compare the number | 19 | caught it |
| The node keeps its mark (planted in the simulation's own shutdown) | 15, of which 3 lost writes | has no mark |
| A seal outlives a split | 2 | caught it |
| The holder doesn't read its unapplied log | 0 | caught it |
| The sealing replica doesn't | 0 | caught it |
| A seal outlives a snapshot | 0 | missed it |
| A voter that is coming or going counts as plain | 0 | missed it |

The second and third were run before the sealed copy's partition was reshaped on purpose. On real processes, `TestASealedDiskCountsOnlyOnce` catches a node that keeps its mark.
The last two rules are slack, as far as we can tell: in the cases that we could build, the reading of the log refuses the seal anyway.

On real processes, with 48 partitions on three nodes under load, and one node and control dead, a node stopped in 0.34 to 0.42 s, of which 0.3 s is its usual farewell. Every partition took a write 0.16 to 0.70 s after its start.
(33 reboots, on two cores of a busy machine, so these are rough.) The line in the systemd unit has been checked only for its syntax.

## A move beside a dead voter

This was [H44](bugs/h44-a-move-beside-a-dead-voter.md), which has since been fixed. We first blamed placement, but it plans no such move once it knows of the death. In seeds 42000030252 and 42000030719 at `3f899a14`, the newcomer had its snapshot 0.9 s after the death, and control needs 3 s.
In 42000030827 the move had begun before the death. In all three the reboot began 0.3 s after the death, and the group stopped in its joint configuration.

The options were only reasoned.

| option | why not yet |
|---|---|
| The leader gives a newcomer no vote in place of a running voter, while it sees another voter down | It would cover the first two seeds. But a leader that is only cut off from one voter could then never finish a drain |
| A node that stops waits longer than a second for its groups to be steady | It would cover all three, if the move can end while the node leads nothing. It lengthens stops that have no dead peer to fear |

## What is not covered

**An operator's word goes around the holder.** Suppose that H is running but cut off, and `trust-disks` or `declare-lost` lets B and C go on without it. If B's sealed copy is then put back, and meets H before H has heard from the run in between,
it counts. That is the first case above, so nothing that B and H hold can show it. A holder that the command reaches, or that hears that it has been declared lost, therefore confirms none of its seals. And a seal lapses after 30 minutes, so all of this had to happen within that time. B [now waits for that lapse](bugs/k3-a-sealed-old-disk-can-vote.md), which closes it.

A control process leaves no seal. With five of them, one that reboots beside a dead one rejoins through the other three.
