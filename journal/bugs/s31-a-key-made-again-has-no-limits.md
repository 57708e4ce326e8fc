# S31: a key that was made again under its ID had no limits

**Found by** an independent check. It revoked a key and at once made it again, with other patterns and `--max-tables 2`. The key then created ten tables.

**Cause.** Control kept the sum of a key's tables under its ID, with the patterns that it first had, and dropped that only if a review found no key of the ID.

**Fix.** Sums are kept by their patterns, which are all that they depend on. So there is nothing to invalidate, and keys with the same patterns share one.

**Test.** `TestAKeyThatIsMadeAgainIsLimitedOnItsOwnTables`.
