# Routing: one goroutine, one rule, and no control

A router has to find a leader for each request, through splits, moves and deaths, and then say
truthfully what happened. It has to do so for 200 routers and 30,000 tables without control
being asked, and for a few microseconds. The code is `internal/router/dispatch`, on `internal/rpc/link`;
the caches of tables and keys are in `internal/router`.

All figures here are rough. They were taken on a 32-core machine that was busy with other work.

## Who drives a request

*Reasoned, not compared by running.* The front door already has a goroutine for each connection,
and it is blocked until the answer comes. There were three ways to use it.

| | for | against |
|---|---|---|
| A unary gRPC call with a context | least code | the measurements made before the design put it at 53 to 81 µs for both ends, against 13 to 19 for a batching stream |
| One event loop that owns every request | no locks | one core's worth of router; retries become callbacks |
| **The caller's goroutine drives, and lends its request to a stream or a queue for each try** | the retry loop reads from top to bottom | a lock for each table and each node |

A call and its channel are pooled. No request has a timer: a stream with requests outstanding is
looked at every 50 ms, which finds both expired requests and silence. Under load the whole hop,
both ends, makes 6 or 7 allocations a request (`BenchmarkHop`, 512 callers).

In a profile of a router serving 41,000 requests a second (70% strong reads, 39 µs each),
`Table.Do` took 7% of the CPU, and sending and receiving batches another 13%. System calls, mostly on clients'
sockets, took 31%. So there is little left to win in dispatch itself.

## What the client is told

Every try ends in a `Reply`, even when no node sent one. A try that never left the outbox ends as
MISADDRESSED, and one that was sent and not answered ends as UNKNOWN. That leaves one small type,
`outcome`, with one bit: *may an earlier try have applied?* Once it is set, a refusal means "ask
again", and the only answers are *done* and *unknown*. A property test draws sequences of replies
against that rule.

Two details follow from the rule:

- "No such table" promises no effect, as a refusal does. So a write in doubt whose table is then deleted is *unknown*.
- No try begins with under 100 ms left. It would turn a write that can still be refused into one that can't.

The outbox holds request IDs and not requests, so that a request can be taken back while it is
queued. "Sent" is marked under the same lock as "taken back", so they can't both be true.

## Whom to believe

Any node's word for a route is taken if it is newer, by generation and then by term. That alone
gets stuck, in two ways that showed up on paper:

- A leader that has just died is still named by its followers, in the same term. A router that believed them would go round in a circle.
- A leader that was only slow is still the leader, in the same term. A router that had struck it off would never hear anything newer.

So the route and the choice of leader are kept apart. A failed request *disowns* the leader and leaves
the route. Hearsay that repeats the route can't undo that. A newer route can, and so can the leader's own answer to a probe.

Control is asked for a table's map on first use, eight tables at a time. It is asked again only when
no member of a route has known the range for 250 ms, or no leader has been found for 2 s, and then once
in 1 to 2 s for the table. If it doesn't answer, the table's nodes and up to 32 others are asked
what they lead. In the drills of [failover-queue.md](failover-queue.md) whose counters were read (kills and pauses), no map was fetched again.
With control killed, a crash, a pause, a graceful stop and fifteen splits each cost what they cost with control up.

**Not solved:** a router that hasn't used a table since all of its replicas moved to nodes that the router
has never heard of can't find it while control is down. (Since [solved](bugs/h15-moved-table.md).)

`DescribePartitions` doesn't read the cache. It asks the believed leaders, then the members of whatever
they didn't claim, and names a leader only if that node has just said so.

## Tables and keys

*Reasoned, and tested with a fake control.*

- **That a table doesn't exist is never cached**, since a table must be served the moment it is active. Callers share one
  fetch, which has a trap: a fetch that began before the table was made can answer a request that came after. So a caller that joined
  late takes a "no" only from a second fetch.
- **Deletion** comes by one long poll, and also from any node of the old table. When control loses track, which it does when
  it changes hands, the obvious course is to drop the cache. That would have 200 routers fetch every table in use at once, just when
  control is weakest. Tables are marked as doubted instead, served meanwhile, and checked at ten a second as they are used.
- **An unknown access key** waits 250 ms for the long poll. Asking control would let anyone without a key load it.

## A wrong guess: yielding before a batch

The outbox never waits to fill a batch. `BenchmarkHop` showed that it hardly batched at all: Go runs a
woken goroutine next, and gRPC's `Send`, which carried the streams then, returns before the socket is written. One `runtime.Gosched` before a small batch cured that.

| microbenchmark, three runs | without: µs a request (requests a batch) | with |
|---|---|---|
| 1 core, 16 callers | 5.8 to 6.9 (1.0) | 2.7 to 2.9 (12) |
| 1 core, 512 callers | 6.5 to 6.7 (1.1) | 2.2 to 2.3 (512) |
| 4 cores, 16 callers | 13 to 15 (1.2) | 6.6 to 10.8 (8 to 10) |
| 4 cores, 512 callers | 3.2 to 4.1 (15) | 2.9 to 3.9 (33 to 37) |

It went in. Then a real cluster could be measured (one router, three nodes, which use the same outbox; three alternating runs):

| CPU a request, µs | without | with |
|---|---|---|
| router, 512 callers | 40.1, 40.8, 42.0 | 40.2, 40.4, 42.7 |
| nodes, 512 callers | 77, 79, 83 | 75, 79, 82 |
| router, 5,000 a second | 127, 127, 121 | 124, 135, 137 |
| nodes, 5,000 a second | 398, 392, 385 | 403, 424, 429 |

Nothing was gained when saturated, and about 6% was lost at a moderate rate. The likely reason, not checked: the benchmark's callers
are all runnable together, while real ones wake one by one from the network poller, so a yield finds nobody and only wakes another thread.
It came out again, and is kept as `experiments/transport/yield.patch`. The machine was heavily overloaded during these runs, so it deserves another try on a quiet one.

## A stream owns its connection

*Reasoned.* gRPC's client reconnects behind the caller's back, and reports a refused connection as text.
A node needs to know for certain that a peer's process is gone, since it starts elections on that. So each stream dials a socket of its own, which
the design wanted anyway, and returns the kernel's error. A caller sees only `Send` and `Recv`, so gRPC could be taken out from
under the streams, and later was: see [transport.md](transport.md). The figures on this page are from before that.
