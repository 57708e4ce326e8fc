# K21: a token that is reused on wholly other items runs a second transaction

The documents had called this a limit. **Shown on real processes by** an independent tester of the promises, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** wrong answer.

**Promise:** P82.

**What it takes:** two transactions with one `ClientRequestToken` and no item in common.

**Expected:** `IdempotentParameterMismatchException`.

**Got:** both commit.

**Runs:** 3 of 3. The control, in which they share an item, passed 2 of 2.

**Cause:** a token is recorded only with its items (`internal/node/partition/dedup.go:97`).

**It is open.** No fix has been tried. `TestATokenOnOtherItemsIsAMismatch` shows it.
