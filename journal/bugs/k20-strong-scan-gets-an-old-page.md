# K20: a strong `Scan` can get an old page if its client reuses an invocation ID

The documents had called this a limit. **Shown on real processes by** an independent tester of the promises, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** wrong answer.

**Promise:** P17.

**What it takes:** a `Scan` is refused for its budget, and every item is then overwritten. A new strong `Scan` reuses the invocation ID, and reaches that router as `attempt=2`.

**Expected:** the new items.

**Got:** all 64 as they were before.

**Runs:** 3 of 3. The control, in which the second call has its own ID, passed 2 of 2.

**Cause:** the router keeps a refused page for any later attempt under that ID (`internal/router/dynamo/pages.go:120`).

**Fix.** A strong page that one attempt could read, and that lacked only the budget, now keeps just its age, which is its place in line. The next attempt reads it again.

**Cost.** Each such attempt costs the partitions' ceilings the page's reads once more. The budget pays once, as before.

**Test.** `TestAStrongPageThatWaitedForTheBudgetIsReadAgainAndKeepsItsAge`.

## The limit

A strong page that was refused half read is still continued.

A true retry, and the second attempt of a new call under the same ID, are the same bytes, so they get the same answer. If that is always read afresh, a page that takes over 4 s to read, as under a low or busy ceiling, is never served to any SDK.
It can't be cut short either, since where a page ends must not depend on load. A retry could ask each leader what has changed in the part that was read, which is not built.

An independent tester of refusals judged this unproven: a retry could ask the leaders what has changed in the part that was read, and read only that again.

**An attempt.** We had every strong page read afresh, and ran `e2e/scripts/protocol/strong_page_starves_under_a_busy_ceiling.py` once with each build. Other keys there use about half of a ceiling of 100.
boto3 got its page of 1 MB in 2 attempts and 5.9 s before. With the change it was throttled after 5 attempts and 25.7 s, so that was undone. Reading only what has changed would starve in the same way on a table that is being written (reasoned).
What is left to try is to read all again, and credit the retry with what its earlier attempts paid the ceiling. That lets a partition do more work than its ceiling.

**Why any complete fix starves some page** (reasoned). An attempt can't be told from a new call's, so each item that it returns must have been current at some time within that attempt.
If every item is rewritten between attempts, all must be read within one. A page of 1 MB costs 256 units, so a ceiling that has under 64 a second to spare can't pay for it in 4 s.
The fix must then pass the ceiling, or never serve that page to a stock SDK, for the sake of a client that reuses its IDs. Reading only what has changed would still narrow the bug, and is not built.

## How it ended

The rest is a limit, and not fixed. The request claims to be a later attempt of the earlier call, and its items are as new as that call's start. Nothing more in it could tell the two apart. [The challenge](../limits-challenged.md#k20) has what else was tried.

**Test.** `TestAStrongPageThatWasReadInPartGoesOnlyToWhatClaimsToBeItsRetry` replaces the marked test.
