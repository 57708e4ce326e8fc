# Three rules for bystanders

**The problem.** An independent check of release 0.5 found eight plain uses, with no fault, in which ordinary requests were refused or hot keys waited for seconds ([F1001 to F1008](bugs/README.md)). The scorecard had none of them: all its tables were provisioned, and none had an index or a transaction.

**Decision.** They are mended as three rules. Figures are from the simulation, unless they say otherwise.

## 1. What a hot key causes is that key's cost

### Index entries

An announced key of an index already had all that was needed ([F67](bugs/f67-a-crowd-of-hot-index-keys.md#announced-keys)): its leader admits it as hot, senders rank it last, and it is refused at half of the room. So a change whose own key in the table is hot now takes that path. A lane is hot only while all its changes are, so that a player's own entry never waits as a hot one.

With 140 ordinary writes and 500 hot ones a second on an index of 200, no ordinary write was refused, and their entries were 14 ms behind at p99. The hot key's were up to 26 s behind.

Refusing at the table's leader alone would have needed no new field. But each sender gets about an equal part of an index, so a node with only hot changes would take what another's ordinary ones need (reasoned). That is how it works until level 6.

### Transactions

Each result writes one of 30 announced keys and 20 new ones, 600 times a second for 8 s. Bystanders ask for half of a budget of 1,000, which leaves room for about 105 results. No row but the first refused a bystander.

| the other items | results served, with the announced keys in their table | in another table |
|---|---|---|
| Are ordinary, as they were | Not counted. 277 of 4,000 bystanders' writes were refused | Not run |
| Wait for what ordinary keys leave | 108, with a p99 of 1.5 s | **26**, with a median of 2.8 s, all that time with locks held |
| That, but for at most 0.5 s. While their table is short, those that would be locked pay together, first | **33** | 113 |
| That, and a payment may wait 0.5 s if the same table has reserved its anchor | **33** | 112 |
| **That, and those in the anchor's partition pay with the rest** | 94 to 97, with a p99 of 0.7 s | 112, with a median of 33 ms |

We had expected the second row to be enough. It is only if the anchor meets the same limit, since its refusals then hold back the rest. In the third we blamed reservations that were paid and never used, which was wrong: the items in the anchor's partition paid last, stood behind the next transactions' payments, and their refusal wasted all the rest.

Paying the whole price with the reservation would save a round trip. But a hot key can't wait for a dear claim, so large transactions would be refused in an idle table, as in H178 (reasoned). Now a transaction takes no extra step unless a table has been short in the last 2 s.

### Other ways to spend under another key's name

These were checked by reading. A batch's items, and combined writes, are each admitted under their own keys. Expiry and streams spend no budget, and expiry stops while an index is far behind. Two ways are left:

- A crowd of slow keys, none of which is hot, that feeds index keys which each come once. The feed knows only whether a key is hot, and not its rank.
- The index entries of a hot transaction's other items are refused as the hot key's, but delivered as ordinary ones. So are all the changes that a new leader finds waiting.

## 2. A hot key's refusal is no evidence against anybody else

**Splits.** The first design counted hot keys for what they were served, and deleted the veto of a spent budget. It mended F1003, with less code. But it also split provisioned tables in which nobody else needed that, and over 30 seeds of `shifting`, 57 bystanders were refused where 39 had been. That may be chance, but we kept the veto. If it applies, the leader now plans again without the hot keys. Every split that was made before is made as before.

**Routers.** A leader could have said in each refusal how it had ranked the request. A router needs no new field to tell the two things that lower a rank, which are size and coming back. So it keeps an account of waste for each ([F1004](bugs/f1004-routers-refuse-batches-unseen.md)).

## 3. No ordinary key is refused while the limit has room

A passing burst and the onset of a surge look alike, so each rule that spares one was tried on the other. The burst is `round-ends`. The surges are eight shapes with pools at a budget of 2,000, on two seeds, of which only `ticks3` moved.

| a key needs a seat | refused in the burst, at budgets of 500 and 2,000 | refused in `ticks3` |
|---|--:|--:|
| From its second visit, as before | 422, 1,924 | 7 |
| Never | 0, 598 | not run |
| From its third, or if the demand is over the limit | not run | 110 |
| From its fourth, or if the demand is over the limit | 0, 1,216 | 99 |
| **From its second for the same kind of request, or its third** | 0, 598 | 7 |

The 598 were not the seats' doing. A queue that keeps its length for 0.5 s is taken for an overload that full pools are hiding, and a burst's does that too. Waiting 0.8 s spared them all, but a table that stayed over both its budgets then served 2% of its requests slowly, where a test allows 1%. So the longer wait applies only until 2 s of the limit has been asked. An idle table that goes far over its budget can now fill its clients' pools for up to 0.3 s longer (reasoned).

[F1006](bugs/f1006-scans-never-split-an-on-demand-table.md), [F1007](bugs/f1007-shared-reads-refuse-a-burst.md) and [F1008](bugs/f1008-shared-reads-keep-hot-keys-waiting.md) each had one obvious fix.

## The scorecard

These are five fresh seeds, from 942,765, of the 45 older shapes.

| announced | bystanders' requests | refused, before and after | over a second |
|---|--:|---|---|
| nothing | 751,337 | 99, 99 | 4,771, 4,771 |
| the right keys | 751,368 | 0, 0 | 658, 659 |

The one more is in `links-routers`, where the longest wait went from 886 ms to 1,020. In `huge-slow` the hot keys' share fell from 72% to 67%, but on 30 other seeds it was 71% in both builds. No table passed 108%. The three new shapes refused none of 135,331.

So the rules harm none of the older shapes, and mend none of their refusals either. No special case of admission could be deleted. The scorecard's scenarios still can't play an index or a transaction, so those have tests of their own.
