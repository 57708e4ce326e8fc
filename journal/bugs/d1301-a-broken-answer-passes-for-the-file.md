# D1301: an import took an answer that broke off for the whole file

**Found by** an independent check of [the fixes to imports](../reading-imports.md), which had caused it. Behind a proxy that states no length, it was `COMPLETED` with 374 of 1,000 items.

**Cause.** The fix of D1032 stopped looking at the listing, and took the bytes that came for the size if the answer stated none.

**Fix.** If an answer doesn't state the size, the object must end just where the listing said.

**Test.** `TestAnAnswerOfUntoldSizeMustEndWhereTheListingDid`.
