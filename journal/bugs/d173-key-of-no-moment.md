# D173: A backup can hold a key in a state that it never had

**Found by** an independent tester of backups. Release 0.3 doesn't have it.

**How it showed.** A router paused for 0.6 s as a backup began. The restored table had a transaction's change to one item, and lacked a write to another item of the same partition key. That write had been acknowledged before the transaction committed.

**Cause.** Once a cut is kept, `hiddenIn` hides every new write. A lock from before the cut isn't hidden, and its attempt can still be decided later, at an anchor that is not at the cut. An anchor in another table never reaches a table's own cut.

**Script.** `experiments/maintenance/key_of_no_moment.py` (at `539f7ade`)

Another tester found the same bug, as [D160](d160-backup-has-a-key-at-no-moment.md), whose page has the fix, its cost and its test.
