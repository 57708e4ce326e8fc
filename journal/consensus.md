# Consensus: Raft without its clock

## The problem

A node holds 500 replicas today and may hold 10,000, nearly all idle. Measured before this
code was written, 10,000 groups of the etcd library ticking at 10 Hz cost 0.54 to 0.84 cores,
with no network. The second problem is worse: a tick-driven follower can't tell a busy leader
from a dead one, so a surge causes elections just when they hurt most.

## Options

These were weighed by reasoning. Only the third was built.

1. **Tick every group, and coalesce heartbeats by node.** It saves packets and none of the CPU.
2. **Tick, and put groups to sleep when idle**, as CockroachDB and TiKV did. There are then two
   regimes, and the known bugs sit on the border: sleepers that miss a death, or refuse a vote.
   Active groups, the hot ones, still hold elections under overload.
3. **Never tick.** Nodes watch each other (`journal/liveness.md`). A follower campaigns when its
   leader's *node* is dead or has restarted, and at no other time. There is one regime, and the
   code that wakes a sleeper is the code that runs in every failover, so it gets exercised.

The third has a trap of its own: a leader that steps down while its node stays alive leaves
followers believing in it for ever. Three rules close it. A replica that knows no leader keeps
asking, with back-off. A follower that is asked by the replica it believes in stops believing.
A follower that sees a candidate from a later term stops too. Any break in a connection makes
leaders re-confirm their followers, and followers ask after their leaders.

In the library, `CheckQuorum` stays on for its other half (followers with a leader refuse votes),
and the election timeout is set beyond reach. `Tick` then means "send a heartbeat now". A leader
calls it only when a follower has made no progress for 100 ms. `TestIdleGroupIsSilent` holds an
idle group to zero messages and zero timers.

Raft tells followers of each commit in a message of its own, which doubles the messages that a
lone write costs. Those are dropped, and the news rides on the next entry or heartbeat. Splits and
changes of membership are exempt, since followers must act on them at once.

## One thread for a table

The library has no goroutines, so somebody must own each group. The choices were a pool of workers
taking any ready group under a lock for each, or a fixed owner. We chose a fixed owner, and made the
unit the **table**: all of a node's replicas of one table belong to one `shard.Shard`.

Everything that is hard in a multi-Raft store involves two replicas of the *same table* on one node:
a split creating a child that messages have already reached, a snapshot overlapping a parent that
lags, partitions sharing spare tokens. With one owner, each is a few lines with no lock, and the
whole core runs in a deterministic simulation.

The price is that one table gets one core of each node, and that a read which misses the cache holds
up its shard. A table's partitions spread over many nodes, so the first matters only on very small
clusters. Applying and reading are synchronous for the same reason; only the sync is handed off.

## Strong reads

A read waits for a round of heartbeats that began after it arrived. The usual way to batch them is one
round in flight at a time. We start a round in every flush that has a new read. With one at a time,
a hot key would keep a round always in flight and every neighbour's read would wait for up to two,
which is a hot key costing its neighbours. Under load a flush holds many reads, so they batch anyway.
(Reasoned, not measured.)

## Splits without an election

The design had children campaign at once. That is a poll, a vote and two syncs during which half the
keys of the hottest partition have no leader. Instead the split entry *is* the vote: every replica
starts the child in term 2, so nobody can campaign for that term, and the replica that proposed the
split takes it unopposed. It may do so only in the same run of its process, since an earlier run
might have led that term and forgotten. Messages that outrun the split on a follower are kept for
100 ms and delivered when the child appears. `TestSplitNeedsNoElectionAndRefusesNothing` shows
requests caught by a split answered with no timer firing. New tables start the same way.

## Moves

Learner, joint configuration, demotion, removal. The descriptor names the next step, so any leader
carries a move on and control only starts it. The tests fail the leader after every single message
and sync of a split and of a move, by power cut and by cutting it off.
