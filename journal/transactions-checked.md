# Transactions, checked from outside

The simulation and the torture had passed. This check ran transactions on real processes, with a client and a checker that share no code with the product.
Every write appended its number to its items, and the orders that values and real time impose had to form no cycle. The machine was busy, so the times are rough.

## Three wrong answers, all fixed

| what clients saw | cause |
|---|---|
| With no fault, 3 of 6,304 `TransactGetItems` showed half a transaction | An item that isn't cached is read some time after its stamp is taken, and the router returned the second round's value |
| A token was used again with one item moved to another table. The answer was 200, and nothing was written | The digest left out the tables altogether |
| Behind a proxy that hides hang-ups, 41 throttled transactions were stored in a minute | With a token, the router dropped the SDK's count of attempts, and SDKs always send a token |

The first two were suspected from the code, and then shown. The third showed as soon as transactions were added to a load for [single writes](bugs/d51-an-attempt-that-was-given-up.md#when-the-hang-up-is-hidden-fixed).
A review of a later change found [a fourth](transactions.md#wrong-guesses), which only a unit test and the model have shown: the step that recorded a false condition could commit a write.

## What held

| promise | tried with |
|---|---|
| Atomicity, strict serializability, one effect for each token, and none if it was cancelled or throttled | plain writes, strong reads, pages, shared reads and combined writes; members killed, paused, wiped and put back from copies; lost majorities and cut links; splits, merges and moves; no control; a rolling upgrade; the race detector |
| A dead router's items are free within 2 s | It took 1.2 s at most, also with control down, and between tables that share no node |
| Indexes, expiry, backups, `DeleteTable` and rights respect transactions | A router was paused while an index was added or a table deleted |
| The 110% | eight shapes of transaction, at three times the budget |
| A throttled single write is never stored | about 9,000 writes and transactions that were throttled after an attempt with no answer, through failovers and paused routers |

Locks are released on disks that are down to their reserve. On disks with no free byte nothing can be logged, so locks stay until there is room.

**Denials over very many keys.** 3,800 checked refusals a second, each for a new key, went on for 36 s. A node's folder stayed at about 41 MB, against 36 before denials were logged.
The node took 12% more CPU, and a refusal 17 ms instead of 13. After the first seconds, another table's p99 was 8 to 9 ms, as with no storm. That is one run of each.

## F44: reads over the budget waste it

This has since been [mended for small items](bugs/f44-wasted-budgets.md).

Each item of a `TransactGetItems` is admitted by itself. Over the budget each is refused by chance, and one refusal throws away what the others have paid.
At three times a budget of 200, reads of three small items got 22% of it in the simulation. On real processes, reads of three items of 20 KB got 23%, and of 60 items of 5 KB 10 to 16%.

Having every transaction pay first cured the simulated case. But one within a partition then took 1.5 times as long as a write, where the target is 1.2.
A payment also yields to every ordinary key, and covers only the least price, since a router doesn't know how large the items are. What is needed is one decision for the whole transaction, which its later steps can rely on.

Writes wasted their budget too, and held other tables' items while they waited for tokens. [Refunds, and a new order of steps](transactions.md#wrong-guesses), mended most of that: small transactions went from 83% of the budget to all of it.
But updates of items that cost more than their requests still got only 36 to 48% in three runs, against 33 to 53% before. Reads of two small items fell from 65% to 46%, and those of 60 got 5 to 10%. And 7 of 3,600 reads of players' own items still waited a second, all as the overload began. No test in the repository shows these two.

## F45: shared reads are refused behind a dead router's lock

An item has one shared read under way at a time. While that waits a second for a lock, all later readers gather in one group, and a group is granted at most a twentieth of a second of the budget.
With 100 reads a second of the item and a budget of 600, 56 to 84 were refused as `hot-key`. With ten times the grant, 12 to 29 still were, and we didn't trace those.

It is mostly fixed, and had three causes.

- A read that waits for a lock now lets the next group begin, so readers pay as they come. That left up to 71 refused, on 16 seeds.
- Reads that had outlived their tokens were charged again all at once, which took the budget's level below the key's watermark. They are now charged over 10 s. That left up to 29.
- The router took the waiting reads for a slow node, and closed its window. A leader now sends a call back if its item's lock is over 30 ms old, and the router sends it again outside the window.

The same word keeps a router from taking a hot key's waiting writes for stalled, which had got some refused on every seed.
On 5 seeds of 100, such as `-first 23`, 2 to 7 of 1,200 calls are still refused. In the two that we traced, the window did that, perhaps for the calls of the lock's first 30 ms. Leaving those out of it too left 2 seeds, and was not kept. [The rest has since been fixed](bugs/f45-a-lock-taken-for-overload.md).

## Locks that kept others from being settled

A review of the code found this, and a unit test showed it. A leader asks 256 questions in a round, has ten rounds a second, and repeats an unanswered question each second.
It took them in the order of items. So 3,072 locks whose anchor was down filled every round, and a dead router's lock behind them was still there after a minute, though its own anchor was up.
A round now takes the questions that have been due longest. So many locks in one partition should need a ceiling well above the default (reasoned).

## Are the changed tests as strict?

- **The hint for undecided deletes** lets one act only after it began, and only once. So it passes no history that was illegal before.
- **The two tests of inquiries** keep their loads and their limits on messages. While the followers' disks are stuck, an unknown write is now "unrecorded" and not "unseen", which the test still tells from "seen".
- **`TestKeyringKnowsASecondTry`** changed only in how it builds its keyring.
- **[S11's test](bugs/s11-a-revoked-key-made-another.md)** still failed 5 times of 5 without control's check, but only by beating the news to the router. It now keeps the news from that router, and also checks that no key was made. Without control's check it too fails 5 times of 5.
