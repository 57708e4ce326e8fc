# Liveness: nodes ping, groups sleep

## The problem

100,000 groups can't each send heartbeats, so nodes watch each other and wake a group only when
something has happened to one of its nodes. That moves three duties from Raft to `internal/peers`:

1. Notice a dead leader, and never mistake a busy one for it.
2. Notice a lost message, since no next heartbeat will repair it.
3. Tell a leader until when nobody can replace it, so that it may mint tokens.

The choices below were reasoned and then tested; the alternatives were not built.

## Only an echo counts

Each side sends one ping every 200 ms, which also echoes the last one received. That is half the
messages of ping and pong. A peer is given up after a second without a fresh echo. Counting
arrivals instead would keep a node "alive" that can talk but not hear, and its leaders in place.

A reset connection proves nothing, but a refused redial does, so a crash is known in milliseconds.
A firewall that rejects connections looks the same. That is safe for reads and writes, which trust no
clock. The rejected leader may mint for 0.6 s alongside its successor. The simulation has that fault,
and the budget's bound has held under it; we have no proof that it always must.

Pings have their own connection and never pass through a shard. A node that finds its own timer
late gives every peer the time back, so waking from a pause accuses nobody.

## Which boot is newer?

Replicas must hear nothing from a node's earlier run once they know its next. The plan was to
take the boot ID from each connection's handshake. But boot IDs are random, and a handshake
from the old run can be processed after one from the new. A counter on disk would go back with an
old disk, and a wall clock can jump.

The echo settles it. A run is adopted only if it echoes a stamp taken after the last adoption, and
a run that has ended can't have seen one.

The filter is not in the sockets but in each shard's `View`, which learns of boots through the same
queue as it gets messages. So no lock has to span "check the boot" and "deliver".

## Support is promised, not inferred

The plan was "an echoed ping supports its sender for 0.6 s". That is wrong under a cut that runs
one way and then the other: a peer can echo a ping when it is a moment from giving its sender up.
So each ping states how long its sender will still wait, at most 0.6 s ahead, counted from the arrival
of the ping that it echoes. The receiver counts from when it sent that ping, which was earlier,
and takes off a tenth for the clocks' rates. In calm, support always reaches at least 200 ms ahead.

## Lost messages

Each side has a number that it changes when it gives the other up, takes it back, or may have lost a
message to it. Pings carry it, and a change on either side changes the epoch on both. Groups then
check on each other. A full queue changes it only with the next ping: at once, the repairs would
overflow the same queue again.

## Evidence

`TestPromisesHoldUnderRandomFaults` checks both promises every millisecond under random delays, cuts,
pauses and restarts. Each of these rules was removed in turn, to see that a test notices:

| removed | what failed |
|---|---|
| the echo must be later than the last adoption | the random test, and the story of late pings after a refusal |
| a promise ends at the deadline | the random test |
| time is given back after a pause | the story of the paused node |

In the simulation's runs with one fault at a time, no fault may keep a key from being written for over 1.5 s.

## Support outlived the leader

Support is a promise between nodes, and pings renew it whatever the groups do. We had argued that a follower
can't help to replace a leader without breaking it off. But in a handover it votes for the heir regardless. If
the old leader then heard nothing from the heir, say because the link between just those two was cut, it went
on believing in its term. The other follower had no reason to write to it, and its node kept renewing the promise. An
idle leader sends nothing, so both minted the partition's slice until the old one next had a write or a strong read. Its account
is shared and lent, so those tokens could be spent.

This was found by reading. The simulation had been meeting it all along, but checks only the table's total, which
stayed under 105%. With a temporary probe, 6 of 600 seeds had two leaders minting for one hash for 0.7 s or more.

Two rules close it, and `TestLeaderThatMissesTheEndOfItsHandoverMintsNoMore` has a story for each:

- A leader stops minting when a handover begins. If it is called off, each follower must accept the leader anew.
- A follower that learns of a new leader writes to the last one, which then checks on it and finds the later term.
  That covers an offer that is taken late. It costs two messages.

The follower waits until it knows the new leader. Were it to write on seeing the new term, the old leader might step
down and campaign against its own heir (reasoned, not run).

The probe then found no overlap that long in 600 seeds. It found 247 of 60 ms or more, and all but one were in seeds with
the rejecting firewall described above.

## A stream that nobody watches

A silent peer's connections are replaced every 3 s, because TCP doubles its pause between tries. But a borrower and the
keeper of its table's pool needn't share a group, and then nobody pings. We dropped every packet of one stream for a
while, in a network namespace, and timed the first message after the cut ended (one run each):

| cut for | 7 s | 15 s | 30 s | 60 s |
|---|---|---|---|---|
| before | 6.3 s | 11.4 s | 24 s | 47.3 s |
| with `TCP_USER_TIMEOUT` at 10 s | 3.5 s | 0.7 s | 0.7 s | 0.6 s |

All that time the node would have lived on its own slices. Every stream now has that option, on Linux. It should also end a
connection for messages that is silently blocked while pings get through. No test covers it, since that takes dropped packets.
