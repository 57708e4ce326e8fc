# D131: a repeated `DeleteTable` describes a table of 1970, with no keys

**Found by** an independent tester of clients, at `abcc0f6f`.

**How it showed.** The retry of a `DeleteTable` whose table had gone got a description with no keys, dated 1970.

**Cause**, from reading. `decisionOf` keeps only the table's ID.

**Fix.** The decision to delete keeps its answer, and a retry of any call on that table gets that description (level 4).

**Cost.** One description for each deletion, for 41 minutes, within the access key's share of control's memory.

**Test.** `TestARepeatedDeleteTableDescribesItsTable`.
