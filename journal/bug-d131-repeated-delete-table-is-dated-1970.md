# D131: a repeated `DeleteTable` describes a table of 1970, with no keys

**Found by** an independent tester of clients, at `abcc0f6f`.

**How it showed.** The retry of a `DeleteTable` whose table had gone got a description with no keys, dated 1970.

**Cause**, from reading. `decisionOf` keeps only the table's ID.

**It is open.** No fix has been tried. `TestARepeatedDeleteTableDescribesItsTable` shows it.
