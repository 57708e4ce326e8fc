# H82: a large item that has gained entries in many local indexes can't be deleted

**Found by** an independent tester of the core, at `abcc0f6f`.

**How it showed.** An item of 150 KB was given the keys of five local indexes, one update at a time. `DeleteItem` was then always too large for the ceiling.

**Cause**, from reading. A write pays only for the entries that it changes, so each update cost 300 units and the delete 900, of the 725 that the default ceiling ever admits.

**It is open.** No fix has been tried. `TestAStoredItemCanBeDeleted` shows it.
