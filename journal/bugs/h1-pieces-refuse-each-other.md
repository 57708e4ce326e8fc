# H1: with one node of three lost, two pieces of a split refused each other's snapshots for ever

**How it showed.** P splits into P and Q. c logs that and misses the commit. b gets Q's snapshot, and not yet P's. a dies. c is elected in the old P, and can't commit without b.
b refuses c's snapshot, which overlaps its Q, and c refuses Q's, which overlaps its P.

**Cause.** b held the proof that the split was committed, and only a leader of P could tell a replica so. Shown Q's snapshot, c stepped down, forgot why, and was elected again.
[H2](h2-joint-configuration-has-no-leader.md), [H3](h3-merge-never-ends.md) and [H4](h4-piece-waits-for-its-parent.md) have the same root.

**Fix.** Anybody who knows an entry to be committed may say so, by its term and index. A replica whose log has that entry commits up to it, and steps down first if it leads
([`committed.go`](../../internal/node/replica/committed.go)). The word comes from two places:

- **Any descriptor**, by its [lineage](d1-logged-split-deleted.md). A store passes each one that it hears, in an answer, a snapshot or from control, to the replicas that it names.
  A store that is asked or offered a snapshot by a replica that is behind tells it what its own newer partitions prove ([`shard/lineage.go`](../../internal/node/shard/group_lineage.go)).
- **Any replica of the group**, which says what it has applied when it asks or answers. A replica whose campaigns keep failing now asks around too.

**Wrong guesses.** Taking another's applied position at any time broke transfers of leadership: Raft takes a commit index only as a follower, so the old leader's farewell ended its successor's campaign.
A candidate now takes one only from its fourth try on. And committing the part of a log that lies before a listed split made followers forget a leader that was well. Only the split itself counts.

**Cost.** A new kind of message between nodes. Two more messages for each try in a group that stays without a leader, and one election where a leader learns of a commit in this way.

**Test.** `TestALeaderAppliesALoggedSplitThatAPieceShowsToBeCommitted`.

**Attacked, and held.** `TestSeedsThatReshapeAllTheTimeAndLoseAMachine` splits and merges many times a second, and keeps one or two machines down. About one seed in 100 fails, none for a group without a leader.
In nearly all, the partitions that have leaders are under 5% of their table and mint too few tokens (H14): seven such seeds passed once those were let mint the whole budget. That has a promise of its own, so that a seed's mark for it can't hide a hang.
In two others a wide partition had a leader and refused the probe for want of tokens, with some of the table down. They were not traced further.
