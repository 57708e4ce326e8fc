# D130: a transaction with over 16,384 placeholders in all was rejected

**Found by** an independent tester of clients, in 0.3.

**How it showed.** A transaction of 100 updates of 170 attributes, in 0.5 MB of JSON, was rejected. With 160 it was served.

**Cause.** `maxAllEntries` was sized for a call on one item, and bounded the whole request.

**Fix.** Each action has that allowance. Decoding still stops at the first invalid action, and a valid one uses every placeholder in expressions of at most 4 KB.

**Cost.** A valid transaction can take more work to decode, within the bound on its body.

**Test.** `TestEachActionMayHaveAsManyPlaceholdersAsALoneWrite`.
