# D17: a mark that was left behind, or an empty node at a dead one's address, let an old disk answer

Both were found by reading. This is about nodes; the catalog has its own recovery.

## An empty node

**How it showed.** A write is on a and b. A supervisor gives a a fresh volume, and b comes back on an old copy. b and c then elected a leader, and served without the write. Nobody had decided to give it up.

**Cause.** The new store's "I know nothing" counted as a's answer. Control was asked about moves, but nobody about entries.

**Fix.** A voter whose store is gone keeps a recovery waiting (`emptied` in `replica/recovery.go`), unless the group had already logged that voter's refill. That entry was committed by the other two,
so from then on either can speak for the other. Otherwise only `trust-disks` ends the wait. The write can't be saved, since both of its copies are gone, but serving without it is now an operator's choice.

**Cost.** A node that merely reboots while another loses its disk looks the same, and waits too. So a power cut that costs one disk now needs one command. It used to need none.
A node that is restarted with proof doesn't wait, nor does one that reboots once the refill has begun.

**Tests.** `TestAnEmptyNodeAtAVotersAddressDoesNotLetAnOldDiskAnswer`, and `TestARebootDuringARefillWaitsForNobody` for the exception. Three tests had asserted the old choice, and now play the operator:
`TestReplicaAsksControlWhenAWitnessHasLostItsDisk`, the simulation, and the torture's `last-copy-crashes`, which vouches only for a follower that rebooted.
The simulation's operator goes by what has happened: the node has started without proof since the cluster was last whole, a voter's disk is gone, and no replica has heard of its refill.
At first it obeyed any node that asked. A planted needless wait (no exception for a refill) passed then, and now fails 2 seeds of 400.

## A mark left behind

**How it showed.** A node runs on a copy of its disk on another machine, and then goes back. The first machine's mark still vouches for the first disk, so its replicas counted at once.

**Cause.** A mark is outdated only by runs that use it, and nothing compared it with what peers had seen.

**Fix.** Each run tells its peers its *lineage*: where its incarnation began, and which runs had last written the disks on which its last 16 incarnations began (`incarnation/lineage.go`).
A peer remembers the last one from each address. If that run began on a disk of the incarnation that a newcomer claims to be unbroken, the claim is false. The peer then takes nothing
from the newcomer, and says so in its pings. The newcomer clears its mark and exits. Its next run has no proof, and recovers.

Numbering the runs would have been simpler (reasoned). But an old copy has an old number, so a peer that had missed an honest recovery would later have voided a true mark.

**Cost.** Up to 150 bytes at the start of each connection between nodes, and one more record on the disk. A store from 0.2 has none, which disproves nothing.

**Tests.** `TestAPeerThatSawALaterRunVoidsAMarkThatWasLeftBehind`, `TestARunElsewhereDisprovesTheMarkThatItLeftBehind`, and `TestNoEarlierRunDisprovesATrueMark` against false alarms.

**What can't be fixed** (reasoned). Suppose that the returning node meets only peers which never saw the run in between. All that it and they hold is then just what they would hold had it
stayed down, and in that case it must count at once, even if the others never return. So it counts until it meets a peer that knows better. The same goes for a machine that is restored with its memory.

**What is left.** Control is no witness for a node. A machine restored with its memory is found out only if it had rebooted in between.

## What attacking the fix found

**A restarted peer was no witness.** It kept what it saw only in memory. It now writes each new lineage to its disk (`node/witness.go`), which costs one sync when a peer has rebooted, and a record for each such address.
Two nodes that disprove each other would then never have heard of it, so that word is taken even from a sender that is refused (reasoned). `TestAPeerThatHasRestartedStillVoidsAMarkThatWasLeftBehind`.

**A control process's mark, left behind, lost a table.** The process went back to its first machine, beside one that had seen it rejoin from the second and had then missed a change. Both had proof, so they founded the catalog anew without the third.
A process that waits now says which member wrote its log, and which voters that log knows. A proof doesn't count if a later log knows another voter at that address (`disproves` in `catalog/view.go`).
Stand-ins never ran, so they have even IDs and are left out. A first version went by whether the member had published its name, and failed about every other run.
`TestAControlMarkThatWasLeftBehindForgetsNoTable`.

**A voter that was wiped just after it had answered let the old disk serve.** b, on an old copy, had heard from a of the write that it lacked. Then a's new store answered too, with nothing, and b's floor fell. b and c served without the write.
What a store has said now outlives it. If no other voter has as much, b waits for `trust-disks`. `TestAVoterThatIsEmptiedAfterItHasAnsweredDoesNotLetAnOldDiskAnswer`.

**A wiped node was ready before its peers had noticed it.** On real processes, a script that waited only for `/readyz` and then put the next node on an old copy left partitions waiting for an operator, at its second step.
Control now tells a new store whether any refill has yet to be logged, for at most 3 s, and the node isn't ready meanwhile. `TestANewStoreIsToldOfRefillsThatHaveYetToBegin` and `TestANodeIsNotReadyUntilItsRefillsHaveBegunOrItsPatienceEnds`.

The other order remains. A node on an old copy is ready once the replicas that it knows of have heard from their peers, which can be before it learns of a partition that was made since. If another node is wiped in that moment, that partition waits for `trust-disks`.
Two of its replicas have then failed at once. A script that waited for `Healthy` took 130 turns of wiping, old copies and restarts, with splits in between, and never needed an operator.

**What held.** A power cut at every step of a move, a split and a merge, with all members back, on the stage. So did one during a refill, from the moment when any of the three has synced the new descriptor (`TestAPowerCutDuringARefillNeedsNoOperator`).
