# F65: on a tiny budget, a large page can be throttled for over a minute

**Found by** an independent tester of clients, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** broken promise. Minor.
**Promises:** P90 (served once its price is saved up). `journal/request-rules.md` also says that one reader with three attempts "can scan on any budget that holds its items".

**It takes:** plain use. A table has a read budget of 1, and two items of 19 KiB under one key. One caller queries them, and calls again 0.5 s after each refusal. The store itself chooses to make one page of 10 units.

**Expected:** the page after about 11 s, as for a `GetItem` of the same price.
**Got:** 14 calls of 14 were throttled, over 69 s.

**Runs:** 3 of 3. Control (17 KiB, so 9 units): served after 10 s, 3 of 3.

One call with boto3's ten attempts, on a table that had rested for 15 s, did succeed: at the ninth, after 52 s, 3 of 3.

**Cause:** not traced. `PageLimitsOf` lets a page cost all that a table can ever save (`internal/fairness/budget/pages.go:35`). A page gathers its tokens by other rules than an item (`budget/gather.go:165`).

**Elsewhere** (one run each): pages of 20 and 30 units on budgets of 2 and 3 starved likewise. The JavaScript SDK's `paginateScan` gave up on such pages after its four attempts, on budgets of 1, 2, 5 and 10.

**It is open.** `TestTheDearestPageIsServedOnATinyBudget` shows it.

**The cause, by reading.** Payments alone do get such a page. But each new `Query` first pays one unit, before its price is known. That is refunded, but it sets back the savings, of which this page needs nearly all.

**One attempt.** Ending a page before 9 s of the budget got the script its page after 6 s. It was withdrawn, since pages would end elsewhere than beside 0.3, and boto resumes by asking for a page again.
A leader could instead remember that a key's page lacked the budget, and charge its next first read nothing. That was not tried.
