# H178: a transaction on announced keys was refused as `hot-key` on an idle table

**Found by** an independent tester of the clients, at `b12e3428`. Release 0.3 has it too.

**How it showed.** Ten updates of 10 KB on keys that `PrepareTable` had announced were refused at once, 40 times of 40, with no other traffic. So were reads of that price, and 18 units on a budget of 25.

**Cause.** An announced key ranks as hot, so it must leave 60% of what a limit has saved up, and may not wait. The first items took the rest, the next was refused, and each retry did the same.
A transaction that pays first has its items wait their turn. But it did so only above half a second of the limit, which is what an ordinary key can have at once.

**Fix.** A transaction on announced keys pays first from an eighth of a second of its budget or ceiling.

**Cost.** Such a transaction takes one or two more round trips, and at a limit can wait before it is refused. Under the default ceiling that begins at 63 units.

**Not tried.** A key that is hot by its traffic, and not announced, is still refused at once.

**Test.** `TestATransactionOnAnnouncedKeysIsServedInAnIdleTable`.
