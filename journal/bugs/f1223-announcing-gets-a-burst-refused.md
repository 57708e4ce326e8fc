# F1223: announcing keys got part of a passing burst of their transactions refused

**Found by** an independent check of [F1002](f1002-a-hot-keys-transactions-spend-as-ordinary.md)'s fix, on real processes and with no fault. That fix caused it, so no release has it.

**How it showed.** Every 3.3 s, 30 transactions each added to an announced key, and to four new keys of another table. A burst was 1.2 s of that table's budget, and its mean use 41%. Of 270 first attempts, 79 were refused as `hot-key`. None was in 0.5, or with nothing announced.

**Cause.** The other items rank as a hot key's, so they can't use all the saved tokens. Once the table is short, their payment waited 30 ms and their steps 0.5 s, even if nobody else wanted the budget (`mayWait`).

**Fix.** The short waits apply only while the budget is refusing. Until then the items wait as long as an ordinary request may, though still behind those. A surge must then be told from a burst, or nothing would be refused before its deadline.
A burst arrives and then drains. So the first refusal goes to an item that comes over 0.5 s after their line formed, and finds it at least nine tenths as long as it has been ([`followers.go`](../../internal/fairness/admission/followers.go)). On real processes none of the 270 was then refused, and bystanders' p99 was 17 ms, where 0.5 had 492.

**What else was tried.** We first let them wait until 2 s of the budget stood in line on one node. That passed the same tests. But a surge a little over a large budget would take seconds to get there, and one behind full pools never would (reasoned).
Counting them in the budget's demand would give all nodes one verdict, but would make a hot key's transactions evidence against suspects (reasoned).

**What it costs.** A surge's first transactions hold their connections for about 0.5 s, where a payment left after 30 ms. A burst is still refused while a hot key is being refused at the same budget.

**Tests.** `TestAPassingBurstOfAnAnnouncedKeysTransactionsIsServed`: 33 of 150 were refused, and now none. `TestASurgeOfAnAnnouncedKeysTransactionsIsSoonToldFromABurst`: a p99 of 2.3 s without the second rule, and 0.3 to 0.5 s with it, on six seeds.
