# Recording a cancellation

**Problem.** Only the items that failed recorded a cancelled transaction, each with its own reason. So [a retry got other reasons](bugs/d95-cancellation-recorded-in-part.md), and the token was free on the other items.

**Decision.** A cancellation is decided [as a commit is](transactions.md#the-protocol).

1. A prepared item keeps its result in its lock, whether it passed or failed.
2. The decision tells the anchor which prepared items failed. If any did, or one of the anchor's own does, its entry changes nothing. It records the *reasons*, a byte for each item, under the ID of each of its items and in the commitment.
3. Each lock is aborted with those reasons, and records them beside its own result. If the router has died, the lock's leader learns them from the commitment.

So every item has the same outcome under the ID, or is locked until it has, and all the reasons held at the moment of the decision.

A reason may have a *detail*: the item that failed its condition, or a message. Only its own item records that. A retry learns the reasons from whichever item it meets first, drops what it has evaluated, and asks for the details that it lacks.
That question, `RECALL`, passes admission by if there is a record. It says that there is none only after a log entry, since a deposed leader could lack it.

## Options that lost

These were only reasoned.

| option | why not |
|---|---|
| Have each abort record the cancellation, with no decision | A router that dies between two aborts leaves half a record, and two attempts can each record their own reasons |
| Record everything at the anchor alone | The token stays free on the other items, and a retry through another router may choose another anchor |
| Record the details at every item | 100 items of 400 KB would be stored 100 times, and no budget would pay |
| Give each item only its own reason | A retry would have to ask all items, and one deleted table would take its codes with it |

## Cost

A decision carries a byte for each item, and each step a second digest of 10 bytes. A cancellation leaves a record at every item, for which it has always paid.
Across partitions it is answered after two rounds through the logs, where a prepared item's failure took three.

## Beside 0.3

The new records need level 4. Below it a router acts as 0.3 did (`routing/level3.go`), with the bug. At level 4, a retry that finds a failure of level 3 evaluates nothing, and returns the failures that its items have on record.

The digest changed too, [so that it needs no schema](bugs/d96-rejected-after-an-effect.md). Routers hear of a level at different times, and backups hold old records. So a step carries both digests, and a record may have either.

## What is not recorded

A cancellation for a conflict. The item that it waited for is locked, and the client is told to send the same request again. Like a throttled one, it is given only after an inquiry at every item.

## Items that don't fit their table's keys

The router cancels such a transaction before any step. At first it only [barred the earlier attempts](bugs/d96-rejected-after-an-effect.md), and an independent tester of that fix committed another transaction under the token two seconds later.
Now, once the bars have found no other outcome, a second round has every item that fits record the cancellation. That needs no anchor: any other outcome takes all the items, so one such record stops it, and one that came first is found.
`TestACancellationForAKeyThatDoesNotFitIsRecorded` shows it.
