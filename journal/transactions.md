# Transactions

**Problem.** A purchase debits gold and adds an item, and an entry pays a fee into a prize pool. Neither could be done safely.
The usual cure, two-phase commit, locks every item for two round trips through the logs. That limits an item to a few hundred transactions a second,
and a player's own item stays locked while the transaction queues at the pool. A hot key would then cost its neighbours, which is what this store exists to prevent.

**Decision.** Two-phase commit in which the last item is never locked. A router prepares all the other items, and then writes the hottest one, the *anchor*.
That write's log entry is the decision. It is an ordinary write in all other ways, so it can be [combined](combined-writes.md) with thousands of others.

All figures here are from the simulation, where a write takes 2.9 ms, unless they say otherwise. [Checking transactions](checking-transactions.md) has the checker.

## The protocol

An *attempt* is one run of it. It has a random number and an *epoch*, which is the latest that its router has heard of from the anchor's table.

1. **Prepare.** Each item outside the anchor's partition is evaluated like any write, and admitted by its own key's heat. Its new row and its result are logged in a *lock*.
2. **Decide.** The items of the anchor's partition are written in one entry, with a *commitment* that names the attempt and the hashes that it has locked.
   The entry has no effect if the partition's epoch has passed the attempt's. The client is answered now.
3. **Commit** gives each lock its effect and removes it. **Abort** only removes it. Neither passes admission, and both may use the disks' reserves.
4. **Forget.** Once every commit has been acknowledged, the anchor deletes the commitment.

A transaction within one partition is step 2 alone. If a condition is false, step 2 [decides a cancellation](cancellations.md) in the same way.

If a lock is a second old, its leader asks the anchor ([later, for a large transaction that nobody waits for](checking-transactions.md#large-transactions-could-never-commit)). The anchor answers *committed* if it has the commitment. Otherwise it first logs an epoch above the attempt's, and then answers *aborted*.
If a commitment is two seconds old, the anchor asks each lock's leader whether the lock has gone. Nodes find each other by the addresses in the lock, or else by asking around. Control has no part.

## Why it is safe

Time decides only when to ask. It appears nowhere below.

**An attempt commits at one moment or never.** It commits when its decision is applied. The epoch never falls: a split copies it, and a merge takes the larger.
Raising it voids every evaluation under way. So an anchor that has a later epoch and no commitment either never takes that decision, or has forgotten it.

**A lock ends as its attempt did.** It is committed only on the anchor's word. It is aborted in three cases.
Its router hasn't sent the decision, and never will. Or every try of the decision has been answered, and none took effect. Or the anchor has a later epoch and no commitment.
A commitment is forgotten only once each lock's leader has shown, by an entry in its own log, that the lock has gone. So while a lock remains, the third case means that the attempt never commits.
A copy of a prepare that comes after its abort makes a lock that is aborted again. One that comes after its commit finds the ID on record, and makes none.

**A transaction commits at most once**, though two routers may choose different anchors. Every item records the transaction's ID as it is written.
An attempt looks for that record on every item, and from then on holds the item's lock or has written it. So of two attempts, the second to reach any item finds the first one's lock or its record.
A false condition is recorded in the same way before any client hears of it, and stops every attempt. Records are kept, and late copies turned away, [as for any write](request-ids.md).

**Transactions are strictly serializable.** At the moment of the decision, every other item is locked and is as it was evaluated. No write or expiry passes a lock.
A strong read waits for the locks that it finds. It may pass one that was taken later, since that attempt had not been decided when the read began.

**A throttled retry has never taken effect.** Only a decision gives a transaction its effect, and that is a write under the transaction's ID.
So the rule [for writes](bugs/d43-throttled-but-stored.md) holds if the router asks every item's leader about the ID, since any item may have been an earlier anchor. The same goes before a cancellation for a conflict.

**Splits, merges and snapshots** need nothing more, since locks and commitments are filed under their hash. A lock holds only the new row. The commit derives the indexes' entries and the expiry from it, so the table's layout may change meanwhile.
**A backup** waits for the locks that are there when it reaches a partition. **A table that is being deleted** isn't dropped while a lock elsewhere may need one of its commitments. A lock whose anchor's table has been dropped is therefore aborted, unless [a partition of that table was lost](bugs/k4-lost-table-undoes-transactions-elsewhere.md).

### The model

[`model_test.go`](../internal/router/routing/model_test.go) has one transaction of three items, and two attempts with different anchors. Any message may arrive at any time, any number of times or never, and any condition may be false.
All 43,460 states are explored. In each, an item that isn't locked shows the transaction exactly if it has committed.
Seven rules were left out in turn, and each time the search found a wrong state. The model treats a partition as one machine, and has no reads, splits or forgotten IDs. Those are left to the simulation.

## Reads

Rows have no versions, and equal values prove nothing, since gold goes back and forth. So a leader counts, in memory, the entries that touch each of 1,024 stripes of hashes.
With the term and the partition, that makes a *stamp*. A router reads every item with its stamp, and then asks for the stamps again. If they are the same, all the items had those values between the two rounds. A hot item is read once, between the rounds.
That logs nothing. If it fails, the transaction takes locks like one that writes, so it can't be starved.

## Waiting

Items have one order, by table, hash and key. A step may wait for a lock for 700 ms only if its attempt holds no later one, so those waits form no cycle.
Any other step waits for about as long as a lock lasts, and at least 10 ms. Its attempt then lets go of everything, and the next takes that item in its turn. Routers remember for 2 s which keys were contended.
Hot items are locked first, so a player's item is not held while they are waited for. A lock goes to the oldest transaction, and writes that take no lock go ahead of them all.

No attempt begins while its router knows that one of its items has no leader. A waiting write leaves its item's queue and admission's count of work in flight. Otherwise one abandoned lock would have got its partition's other keys refused. That was only reasoned.

## Where to decide

5,000 players each pay into one pool within 2 s, at a ceiling of 500. Three seeds each.

| | decide at the pool, last | lock the pool first ([patch](../experiments/transactions/hottest-first.patch)) |
|---|--:|--:|
| The table combines writes: entries served | 5,000 | 344 to 890 |
| their time at p99 | 10 to 14 ms | 447 to 480 ms |
| It doesn't: entries served | 573 to 583 | 360 to 441 |
| their time at p99, refusals included | 37 ms | 426 to 573 ms |
| a write to the player's own item 2 ms later, at p99 | 38 to 39 ms | 4 to 38 ms |

No bystander was refused under either. The last row was the price of this design: a player's item was locked for the 30 ms that a hot key's request may wait at its ceiling. [Reservations](reservations.md) have since ended that.
Alone, a transaction within a partition took 1.0 times as long as a write, and one across two took 2.0 times.

## Options that lost

These were only reasoned.

| option | why not |
|---|---|
| Log a BEGIN and the decision at the hash of the token | It finds every reuse of a token, but takes three entries in a row, and locks the hot item |
| Keep the decision among the records of request IDs | Those expire. A lock's partition that was down for longer would abort what had committed |
| Log each abort at the anchor | Nothing says when a late decision can no longer come, so the record could never be deleted. An epoch is one number. Its price is that other attempts under way there begin again |
| Let routers finish what they find locked | Items that nobody asks for would stay locked, and hold up backups and expiry |
| Let the older transaction wait, and the younger give up | A client's next transaction often meets its last one's commit, and would give up for nothing |
| Store the whole change in the lock, [as was planned](change.md) | A new index or time to live would have had to wait for all locks |

## Wrong guesses

- **Any hot item may decide, out of its order.** With eight accounts and 75 trades a second, up to a sixth were cancelled. An attempt waited briefly for its anchor, gave up, and at once took its other locks again, ahead of the transaction that it was waiting for.
  Now an item that others lock is taken in order. All trades are served, within 44 to 202 ms at p99. At 600 a second, 190 to 280 are served, and nearly all the others are refused at once.
- **A lock should go to the step that came first.** A transaction that held three locks then queued behind some that held none.
- **That rule can apply to a pool too.** On slow disks, a few transactions locked the pool, the entries that met them took to locking it, and 35% were refused. Now an entry waits for as long as a lock lasts, and 9% are, against 6% of plain writes.
- **A prepare is a player's request.** With a whole cluster on three overloaded cores, prepares crowded out bystanders for decisions that were then refused, and bystanders' p99 rose 48 times. They now give way if their anchor is hot, and it rose 16 times. Those are rough figures, of three runs each. Most entries fail there either way.
- **Each item is a request.** One transaction of 100 items under one key made that key hot, and was always refused. Now four of them count, and the rest take what ordinary keys leave. A router's own further attempts don't count either.
- **Each step can pay for itself.** Ten items on a budget of 5 need 4 s of tokens, so the first locks went stale before the last were taken. A transaction that costs over half a second of a budget now pays first, as a page does.
- **A step that was admitted has been served.** Offered three times its budget, a table spent 45% of it on prepares whose transactions were then refused. An abort now refunds them, and small transactions get the whole budget. On real processes, those whose items cost more than their requests still got only 40 to 50%. Reads have no abort, and waste theirs.
- **A prepare can record its own failure.** One false condition then cancelled a transaction whose other items had been refused, and such transactions came to 150% of a budget. Withholding refunds from them left 122%.
  Now the failure waits in its lock until every item has been paid for, and its abort records it. That costs such a cancellation a third round.
  At first a commit recorded it. A review found that a late copy of the prepare could by then have put a write in the lock, which would have been applied alone. The model had not been brought up to date, and now finds that too.
- **Any cold item may decide.** One in a table that was over its budget waited 800 ms for tokens, while an item of another table was locked. Routers now remember such tables, and prepare their items first. The other item's own writes take 4 ms at p99.
- **A hint of heat comes soon enough.** At twice the price, the pool's first entries emptied the ceiling before its writes were combined, and one in 5,000 was refused. Now five transactions at one item are a crowd.

## What the simulation found

Its seeds from 34,000,000,000 move gold through every fault, while routers pause and die and clients hang up and retry. They found four bugs in the first version.

- A retry that was shed had no digest yet, and was told that its ID had been used for another transaction.
- If a split came between the items of one step, the leader evaluated it again and again without end.
- A prepare that got no answer was reported as refused. But it may have recorded a false condition, which a later retry was then told of. The first fix covered only the plainest case, and a fresh seed found another. Now a transaction is never refused once any of its tries has had no answer.
- A snapshot that narrowed a replica's range left the locks of the rest on the disk. It had always left the changes owed to global indexes there too.

Eight bugs were then [planted](promises-and-their-tests.md#does-the-check-catch-bugs), and the 20 default seeds caught each. A router that aborts what is in doubt is caught by only one, since the nodes have usually settled its locks by then.

Those seeds have five nodes, which all share partitions. A run on 90 showed that a node drops most kinds of message to one that it doesn't ping, and so a dead router's locks stayed for good.

The simulation missed two wrong answers, which a separate check on real processes found.
A transaction of reads returned each item's second value, but an item that isn't cached is read after its stamp is taken, and so could be newer than both stamps. The second round now reads no value.
And the digest left out the tables, so a token that was used again with one item moved to another table passed for a retry.

## What remains

- A token that is used again for a transaction with no item in common is not noticed.
- A lock lasts for as long as its anchor's partition has no majority, and strong reads and writes of its item are refused as busy meanwhile. If that partition is lost for good, only an operator can free the item.
- A transaction with two hot items locks one of them, which then takes a few hundred a second.
- A new leader reads its partition's locks on the shard's thread, if the partition has ever had one. That passes the tombstones of recent locks, and has not been timed on a large store.
