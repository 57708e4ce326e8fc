# Confirming reads without the Raft library

**Decision.** This was built, and taken out again. It is [a patch](../experiments/cheaper-nodes/reads-outside-raft.patch), and the rest of this page describes that.

A leader sends a read's heartbeat itself, and counts the answers itself. A follower whose state the heartbeat can't change answers at once, and takes no turn.

## The problem

In production's shape nearly every strong read has a round of its own. Through the library, a round was three `Ready`s, and two heartbeats of which one was thrown away. The follower also took a whole turn, and often applied an entry because the heartbeat told it of a commit, in a batch of its own.
In a profile of `bench peak --preset nodes`, stepping, `Ready` and `ReadIndex` were 8% of the nodes' CPU, and 70% of the requests are reads.

A leader that is read-only already counted answers by itself, by another number. So there were two ways to confirm a read, and now there is one.

## Why it is as safe

The rule is still Raft's, and uses no clock.

- A round begins after its reads arrived, and notes the commit index then. It begins after the turn's `Ready`s, so that index is at least any that a follower has been told.
- An answer counts only if it has the leader's term, and so the follower had not left that term when the question reached it. No replica leads one term twice, so a round's number can't be mistaken for that of another run.
- A majority is counted over the applied descriptor, with both halves of a joint one, as the library did.
- The follower's short way is taken only if the library is in that term, follows that leader, and has already granted it that round of its lease. Anything else goes through the library, which gives the same answer.

The messages are ordinary heartbeats with a context, so release 0.4 answers them, and its own are answered. No level is needed.

## What else changes

A read's heartbeat has no commit index. So the follower that confirms reads learns of a commit as the other always did: with the next append, or after 750 ms. And its answer no longer makes the library send an append, so only inspections prod a follower that is behind.

## What it gains

**Nothing that shows.** In [production's shape](a-third-off-the-nodes.md#productions-shape) the nodes took 434 µs in all three runs, against 428 to 441, though that build also lacked any filter of IDs. At the peak, reads share their rounds anyway.

And it changed the draws of every simulation. Four scenarios then missed their limits for service, and several marked seeds no longer showed their bugs. No answer was wrong. We didn't trace whether the draws or the missing commit index did that, since there was no gain to keep.

## Not built

One question for all of a pair of nodes' partitions. It would save messages only where two reads share a turn, and in production they seldom do. It would also need each follower to vouch for terms that the question doesn't name.
