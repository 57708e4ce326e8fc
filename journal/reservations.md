# A hot item is admitted before its partners are locked

## The problem

Each player enters an event by a transaction on their own item and one prize pool, which is far over its ceiling. On real processes, the p99 of the players' own plain reads and writes rose from 1.7 ms to 32.

A router [locks the other items first](transactions.md#where-to-decide), and then sends the decision to the hot one. Routers shed most of the excess, but let through 1.3 times what is served, so that the leader sees that the demand lasts.
The queue at the ceiling therefore stands, and nearly every decision waits there for the 30 ms that a hot key may. The player's item was locked for all that time, whether the entry was then served or refused.

## What was chosen

If the anchor is hot, the router first sends it a `RESERVE`, which passes admission as the decision would have. The leader keeps the ticket, and the decision picks it up. So all the waiting and refusing happens while nothing is locked.

- **It has no part in safety.** Nothing is logged. A leader that has lost the ticket, in a failover or a split or after a second or two, admits the decision as before. A `RESERVE` has no request ID, so it is never in doubt. Its refusal is checked against earlier attempts like any other.
- **The ticket is kept, and not just paid for.** A step that said "already paid" would have needed no state. But a ticket can be repriced, refunded, and charged again if it outlives its tokens, and the bound on budgets rests on those.
- **It comes before the first item that is much colder than the anchor.** Transactions among equally hot items get none, and those with no hot item take no extra step.
- **An attempt that meets a conflict leaves it to the next**, or a contended player would cost the pool twice.
- **At a surge's start, routers don't know the pool to be hot.** A decision then says that it would have reserved. If admission can't take it at once and its key is crowded, the leader says so, and the router unlocks and begins again.
- **A transaction that costs over half of a ceiling gets none.** Its prepares can outlast a reservation, and its retry must find its result before it pays.

## Results

In `TestAHotItemLocksNoPartnerThatItRefuses`, 5,000 players enter within 2 s at a ceiling of 500, and each reads or writes its own item within the next 40 ms. These are four seeds, each with the pool first and last in the order of items.

| p99, ms | before | after |
|---|--:|--:|
| The calm | 4.1 to 4.9 | 4.1 to 4.9 |
| All players' own requests | 28 to 33 | 4.4 to 5.8 |
| Those of players whose entry was refused | 25 to 31 | 3.9 to 4.0 |

The pool served 578 entries under both, in the one seed that was compared. If each player writes 2 ms after entering, the p99 falls from 39 ms to 9.7. That rest is the lock of an entry that is served, which lasts for two log entries as any transaction's does.

On real processes, we ran `bench transactions --preset hot-pool --ceiling 100 --entries 400 --entrants 50 --own-rate 150` with three nodes on two cores of a very busy machine, with the builds in turn. Even other partitions' reads had 1.8 to 2.8 times their calm p99 there.

| seed | the players' p99 before, ms: calm and surge | after |
|---|--:|--:|
| 11 | 8.2, 42 | 6.4, **668** |
| 12 | 7.7, 37 | 7.5, 18 |
| 13 | 6.4, 39 | 5.6, 16 |

Five more runs of seed 11 with the new build gave 2,028, 588, 22, 12 and 12 ms.

**On an idle machine**, with `bench transactions --preset hot-pool --runs 1` and a new seed each time, `9fff0795` and `0c5aa25f` ran in turn. The players' p99 over the calm was 9.4, 9.4 and 8.8 before, and 1.4, 2.0 and 1.6 after, where other keys' was 1.4, 2.1 and 1.6. Both served 255 entries a second, refused no player and gave no wrong answer. Both left two to four writes undecided in each run, which we didn't trace.

## One conflict could get the pool locked for good

A router that met a lock on the pool remembered that for 2 s, and meanwhile locked the pool itself, to take it in its turn. Others then met those locks, and did likewise.
With syncs of 4 ms, one dead router's lock began a queue that lasted for the rest of the surge. We found this by reading, after some very slow runs on real processes. The two that we then logged were something else: their transactions were slow in their first attempt, probably for stalls of a shared disk.

Now an item that routers are shedding, and that is the only one in its transaction that others want, stays the anchor for the first two attempts. In `TestAHotItemIsNotLockedForGoodAfterOneConflict`, on four seeds, the entries of the third and fourth seconds went from a p99 of 465 to 696 ms to 48 to 50. Those served went from 351 to 398 to 496 to 503, of the 500 that the ceiling allows.

Three wider rules harmed trades among eight accounts, which must be taken in order.

| the anchor stays if | trades among eight accounts |
|---|---|
| it is four times as hot as the rest | At 75 a second, three seeds of eight had refusals, where none had. |
| that, and its leader has called it hot | At 600 a second, 59 to 126 were served, against 178 to 230. |
| its leader has, and no other item is hot or contended | At 200 a second, 330 to 527 of 600 were served, against 472 to 550. |
| **it is being shed, and no other item is hot or contended** | Every seed that was compared played exactly as before. |

A pool that is under its ceiling can still fall into that queue.

## What it costs

- A round trip, but no log entry, for each transaction on a hot item. On a pool that combines its writes, and refuses nothing, the median entry went from 7.4 to 7.7 ms to 8.1 to 8.3 in the simulation.
- A reservation that is never used stays paid. So if the players' table is over its budget, entries that it refuses waste the pool's room. Only what hot keys may take is at stake. Giving it back would need another message, and was not built.
- A reservation dies with its leader. The decisions that were in doubt then compete for admission at the next one, with their locks held. In six simulated crashes, the slowest player's own write took 11 to 58 ms in five, and 418 ms in one.

## Options that lost

These were only reasoned.

| option | why not |
|---|---|
| Let no decision wait at a limit | A quarter would still lock an item and be refused, and a pool that has a partition to itself gets most of its tokens by waiting |
| Shed all of the excess at routers | They can't know how much that is, with 200 of them and a hint a few times a second |
| Reserve only while the key is being shed | It saves a combining pool its round trip. But every router then learns of each limit by locking a player |
| Let a plain write abort the lock that it meets | That takes a log entry at the hot item, which has no room, and voids every other attempt there |
