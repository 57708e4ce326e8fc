# Checking transactions, and their front door

## The problem

Histories were checked one key at a time, by Porcupine. That can't see half a transaction, since each key's own history is sound. Adding up the gold isn't enough either: write skew, a stale snapshot and a lost transfer all keep the total.

## The options

| option | what came of it |
|---|---|
| Porcupine, with all accounts as one state | Only reasoned. A committed transaction returns nothing, so the search must try every order of the writes that overlap, and a fault leaves hundreds open at once. |
| Have the store report a version for each item | Only reasoned. The check would then trust the store, and couldn't run through an SDK. |
| A graph of dependencies, from the lists that items already hold | Chosen. It is the idea of Jepsen's Elle. 300,000 operations on 20 keys take 3.5 s, with all the other checks, on a busy machine. |

Every write appends its number to its item, so any later reader shows what it came after. Edges run from a write to its readers and its successor, from readers to that successor, and from each answer to every later request.
The last kind would be quadratic, so it goes through a chain of points, one for each answer. A history is strictly serializable only if there is no cycle.

Three things needed more than that.

- **A write that nobody saw** has no place in its item's order, and that is just what a lost half of a transaction looks like. But a run of versions that are known to follow each other can have nothing inside it. So whole runs are ordered by time, and the lost half comes after the last reader, which closes a cycle.
- **An absent item names no write.** It is given to a delete if time leaves only one that could have caused it, and is otherwise left out.
- **The false conditions of a cancelled transaction** are checked as separate reads, since nothing promises that they were all false at once.

The other checks of values are unchanged. Each item sees its part of a transaction as a write of unknown outcome.

**A wrong guess.** A read whose version is unknown was at first a run by itself. But it can lie inside another run, and histories from a serial store were reported at once. `TestSerialHistoriesPass` keeps 300 such histories, with lost answers and replays.

**What it can miss:** a fault that shows only in the order of overlapping writes that don't name what they overwrote, or in an absence that several deletes could explain. The torture's transactions therefore overwrite a list only under a condition on its last writer.

**What it excuses.** A bystander's item can be locked by a transaction whose deciding partition has lost its majority. That is the price of two-phase commit, so the torture excuses a bystander's refusal while any item that has shared a transaction with it has no majority.

## The front door

- **A token may always be a retry.** For single writes, an SDK's `attempt=1` spares a refusal the question whether an earlier attempt took effect. But an application that repeats its own `ClientRequestToken` makes a new call, which counts from 1 again, and its token looks just like an SDK's. So every throttled transaction that has a token costs an inquiry for each item.
- **Attempts under a token are ordered both by count and by date.** At first only the date counted, as for an application's own ID. But every SDK fills in a token, and an independent check stored 41 throttled transactions in a minute, behind a proxy that held attempt 2 back until attempt 3 had been throttled in the same second.
  The count alone would miss an attempt that is held until the application's next call. The price of both is that such a call can get 503s for two seconds.
- **A late copy is a `ValidationException`, not a cancellation**, since a cancellation says that the transaction never took effect.
- **Throttling is a refusal, though DynamoDB cancels.** SDKs don't retry a cancellation, so a crowd would fail where it now waits.
- **A small transaction runs on the event loop**, like a call for one item. Batches take a goroutine, and sharing their path was the other option. The difference was not measured.
- **A router's idea of the cluster's level was too old.** The first test with a real SDK was told to finish an upgrade on a cluster that was a second old, because routers heard the level only in the answer to their periodic report. It now comes with the access keys too, and a router rejects a transaction for the level only on news that is later than the request.

## Large transactions could never commit

The conformance suite writes ten items of 350 KB to an on-demand table. That was refused after 3.5 s, in 4 tries of 4 under the default ceiling, and in 9 of 10 under a ceiling of 2,500.
Items that share a partition wait for its ceiling one after another, first among the prepares and then in the decision. After a second the first locks were taken for abandoned, and asking about them voided the attempt. So did the next attempt's.

A longer age for all locks would break the promise that a dead router's items are free within 2 s. But only someone who waits for an item can tell whether it is free.
So the lock of a transaction that has had to pay first is now asked about after 1 s only if somebody waits for it, and otherwise after 4 s. With only that change, 16 tries of 16 committed at 2,500, in 0.7 to 2.4 s, and 11 of 16 at 500, in 2.5 s.
The rest are refused at a ceiling. Three such items in one partition are four seconds of it, which no order of steps could mend. Deciding at the cheapest partition would save one of the two waits, and was not tried.
