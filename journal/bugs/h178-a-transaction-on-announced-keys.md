# H178: a transaction on announced keys is refused as `hot-key` on an idle table

**Found by** an independent tester of the clients, at `b12e3428`. Release 0.3 has it too.

**How it showed.** Ten updates of 10 KB on keys that `PrepareTable` had announced were refused at once, 40 times of 40, with no other traffic. So were reads of that price, and 18 units on a budget of 25.

**Cause.** An announced key ranks as hot, so it must leave 60% of what a limit has saved up, and may not wait. The first items took the rest, the next was refused, and each retry did the same.
A transaction that pays first has its items wait their turn. But it does so only above half a second of the limit, which is what an ordinary key can have at once.

**It is open.** `TestATransactionOnAnnouncedKeysIsServedInAnIdleTable` is marked for it.

**An attempt, which was undone.** A transaction on announced keys paid first from an eighth of a second of its budget or ceiling. That test then passed, and so did all three cases on real processes.
But an independent tester of the change saw in the code that such steps are not refused at once, and don't combine. So a flood on an event's keys waited, and held its clients' connections: on real processes, players' median went from 3 ms to 3.6 s. That is worse.

What is left to try is to pay first only while the table has refused nothing lately.
