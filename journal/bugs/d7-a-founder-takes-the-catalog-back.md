# D7: a founder of the catalog that was done without took it back

**How it showed.** After a power cut, the process that founded the catalog anew was paused before anybody had joined it. An operator ran `trust-disks`, and the other two founded a second cluster and served.
When the first woke it led its cluster of one for ever, and the next process to reboot joined it. Tables were lost, and a revoked key worked again.
With no pause at all, a process that founded twice and died each time had a higher term than those that went on without it, and its log won after the next power cut.

**The cause.** Nothing told two foundings apart. Each carried on from its log's last term, so terms of different histories were compared, and a joiner took the first process that said that it led.

**The fix.** Foundings are numbered, like the ballots of Paxos (`catalog/pledge.go`). A founder starts only once a majority have recorded its number on their disks.

- The number is the upper part of the new cluster's Raft terms, so whatever a later cluster writes outranks every log of an earlier one. A log of 0.2 counts as founding 0.
- Until it is redundant, a cluster admits only processes that are still pledged to it. So an emptied process can't make a majority with a stale founder either.
- A founder gives up once too few are pledged to it. Of two that say that they lead, a joiner takes the later.

**Rejected, by reasoning only.** Ranking logs by a count of the terms in which control could write: a founder can log the next count and die, and then ties with those that go on without it.
Having a process refuse a leader that is behind its own log: an empty disk is behind everybody.

**Found on the way.** A founding on a database that had applied nothing left a log in which no entry named the first member, and every joiner panicked with `removed all voters`.
It showed once empty catalogs were founded in the same way as others. Before, it would have taken a power cut in a cluster's first 100 ms. Such a log now begins with a snapshot.

**The cost.** One more round and one sync in a founding. If one process restarts and another dies in the second between a founding and its first join, the founder now waits for the dead one or for `trust-disks`.
Pledges are on the disks, so `trust-disks` with an old or empty disk among the majority can still lose changes, as the documents say.

**The tests.** `TestAFounderThatWasDoneWithoutUndoesNoChange`, `TestAFounderThatWasDoneWithoutRejoinsWhenItWakes`, `TestALogThatWasDoneWithoutNeverOutranksLaterChanges`, `TestAFounderThatWasDoneWithoutAdmitsNoEmptyDisk`.

**Attacked afterwards.** One hole was found. Two processes founded twice without the third; then one was switched off and the other's disk was replaced. `trust-disks`, run as advised, made a founding with a lower number,
and when the first process returned in a power cut its log won: a table that was acknowledged after `trust-disks` was lost. Now a number is also no lower than the founder's time, in tenths of a second
(`TestAFoundingThatNobodyRemembersNeverOutranksLaterChanges`). That leaves the same story with a clock that is behind by more than the time between the two foundings. Nothing can close that.
Those who are up know nothing else of the forgotten founding, so they can't outbid it. And when it returns, the disks hold two logs of a lower founding and one of a higher. They hold just the same if the higher one came last,
took changes, and then had one of its two disks replaced by an old copy. There the higher must win, so it wins in both. The log that loses is kept, as `overruled-*`, unless the two numbers happen to be equal
(`TestChangesThatLoseToAForgottenFoundingAreKept`).

Random overlapping kills, pauses, reboots, power cuts, wipes, old copies, flips and `trust-disks`, on three and on five processes, lost no table and undid no revocation, and one command ended each wait of a majority.
Fresh clusters whose processes started in any order and froze at random were ready within 2 s of the last freeze. Catalogs written by a real 0.2 opened after a stop, a kill and a power cut.
