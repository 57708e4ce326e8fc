# D92: one failed read made an item absent, and the next write destroyed it

An independent tester of disks found it.

**How it showed.** One read of a blob file failed on a leader, or the leader was briefly at its limit of open files. A strong `GetItem` then said that a stored item didn't exist.
An `UpdateItem` started from nothing, and the log carried its result to the healthy replicas. The node logged no error.

**Cause.** Values of 512 bytes or more are [kept in blob files](../separated-values.md). When Pebble 2.1.7's `Get` can't fetch one, it returns a nil value and no error. Only closing what it returns gives the error, and the store deferred that call and ignored its result.

**Fix.** `Get` checks that error, and the process ends, as for any other failed read. Beneath Pebble, a failed read of a blob file now never returns either ([H67](h67-a-failed-read-in-a-rewrite.md)).

**Elsewhere.** Every other read of the tree uses an iterator, takes values with `ValueAndErr`, and checks `Close` before it returns. All callers of `Get` share the one fix.

**Cost.** A node that can't open a blob file for a request exits, as it already did for a table file.

**Test.** `TestAnItemThatCanNotBeReadIsNotAbsent`.
