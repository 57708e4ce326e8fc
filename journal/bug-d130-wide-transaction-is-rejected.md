# D130: a transaction with over 16,384 placeholders in all is rejected

**Found by** an independent tester of clients, at `abcc0f6f`.

**How it showed.** A transaction of 100 updates of 170 attributes, in 0.5 MB of JSON, was rejected. With 160 it was served.

**Cause**, from reading. `maxAllEntries` bounds a whole request's entries, below what the documented limits allow.

**It is open.** No fix has been tried. `TestAWideTransactionIsServed` shows it.
