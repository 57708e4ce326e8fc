# D129: a sound transaction was rejected by a deleted table's key schema

**Found by** an independent tester of clients, in 0.3.

**How it showed.** A table was made again with a sort key while a router was cut from control. Two puts under one partition key got "multiple operations on one item".

**Cause.** That error depends on the schema, but unlike the others it was given without asking the nodes whether the table still exists.

**Fix.** Every error of fitting items to a table takes the same path. It came with [D96's](d96-rejected-after-an-effect.md).

**Cost.** A call that doesn't fit its table's keys is checked against the current table before it is rejected.

**Test.** `TestTwoItemsAreNotTakenForOneByADeletedTablesKeys`.
