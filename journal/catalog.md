# The catalog: one owner in memory, and etcd only for what can't be asked again

## The problem

Control has to know 30,000 tables, 100,000 partitions and 600 nodes, create 500 tables a second,
tell 200 routers of changes, and use under one core. It can be replaced at any step of any of this.

## What we chose

**The elected process is etcd's leader, and it alone answers.** It keeps everything in memory, in a
state machine without I/O (`internal/control/controller`). The others only say where it is. Each
term starts by rewriting one key, and every later transaction is conditional on that key.

The usual shape is that every process serves from its own etcd watch, and a lease picks one to do
placement. We only reasoned about it. It needs a second copy of each index, and a route learned from
a node's report would have to be written before the others could serve it. One process turned out to
be far from its limit, so there was nothing to spread.

**Calls share commits.** A call changes memory, and then waits for the next transaction, which carries
whatever has gathered. Reads wait too: a transaction with nothing to write proves that the term
still lasts. Errands for nodes leave only after the commit that they rest on, so a successor that
repeats a creation sends the very same descriptor.

**Leaders, health, load and size are never written.** A successor asks each node for one full report.
Descriptors are written, one record each, because a router must have somewhere to start when a
partition's nodes are all still restarting. So a split costs one record for each piece, and an
election costs none. `TestCalmAndFailoverCostNoWritesAndNoErrands` holds it to that.

**A parent stands in for pieces that haven't been heard of.** The map has no gaps, and a table is
`UPDATING` until every span has shown the new settings. A piece starts with its parent's settings,
so the version that the parent had shown holds for it; otherwise the span is asked by hash. That is
how a change reaches pieces that split off meanwhile, without control having to stop splits.

**Routers poll with a cursor.** Each record carries the cursor of its own last change, so a successor
rebuilds the list of changes and no router loses its place. New tables and changed routes aren't
announced: the first is loaded on first use, and the second is learned from traffic.

**Errands that need no answer aren't tracked.** A new directory, or an order to drop a table, is sent
once. If that fails, the node's next full report lists its tables and their directories' versions,
and control mends the difference. Data is dropped only for a tombstone, never for a table that the
catalog merely doesn't know. Tombstones are kept for ever, since an old disk can return at any time.

**A second try is not a second call.** The client tries another process after 300 ms of silence,
without giving up the first. Every try carries the same random number. It becomes the new table's
ID, or is kept in the tombstone, so a late `DeleteTable` can't take the next table of that name. (That held only for one router's tries: see [D3](bugs/d3-a-late-change-takes-effect-again.md).)

## Figures

All are single runs on a 32-core machine that other work kept at a load of 50 to 80, so they are rough.

`go test ./internal/control -run XXX -bench Scale -benchtime 1x` runs three real control processes.
Its 600 nodes and 200 routers are puppets with real connections; a tenth of the partitions report
a new load every second.

| with 30,000 tables and 99,832 partitions | |
|---|---|
| creations, from 64 callers | 889 a second |
| loads of a table's routes, from 200 callers | 20,000 a second |
| the elected process in calm | 0.29 cores, 758 MiB |
| from its `kill -9` to the next answer | 2.7 s |
| and until every leader is known again | 1.2 s more |
| the killed process rejoins | 1.2 s |
| from killing all three to the next answer | 3.7 s |

With 18 real nodes (`heatsink bench scale --tables 3000 --total-partitions 10000 --nodes 18`), 1,204
tables were created a second, and control took 0.11 cores when idle. One table of 8 partitions took
13 ms from call to `ACTIVE`; the first of a cluster, which opens the connections, took 105 ms.

## What went wrong

- **An empty transaction proves nothing.** We confirmed the term with a transaction that had a
  condition and no operations. etcd calls a transaction serializable if all its operations are, which
  is true of none, and answers it from the local copy. A paused leader that woke said "no such
  table" of a table that was `ACTIVE`. `TestADeposedProcessGivesNoStaleAnswer` failed on its first
  run. The transaction now holds one read.
- **A leader doesn't mean that a partition works.** Its first member leads from the moment that it
  exists. `ACTIVE` also needs two members to have synced their creation.
- **Split credit could be promised and never sent again.** A grant counts as spent from when it is
  decided, and was repeated only while there was credit to spare. Found by reading, while looking
  for why a test stopped short of the limit. That turned out to be the test's own fault: its ranges
  that couldn't split went on asking for credit.

## Left undone

- The pause on failover grows with the catalog, since the successor reads all of it. Followers
  could keep a warm copy. Only tables that a router hasn't used yet wait for this.
- Tombstones are never collected. Each is a few dozen bytes and the table's name.
