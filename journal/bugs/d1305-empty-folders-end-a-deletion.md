# D1305: two nodes that started on empty folders let a waiting deletion go

**Found by** an independent check of [the fix of H1301](h1301-a-lost-partition-blocks-a-deletion.md), which had caused it. Their disks were only unmounted. The restore had 50 of 100 items.

**Cause.** A disk counted as gone as soon as its node reported another.

**Fix.** Only disks that an operator has declared lost count. After real replacements, a salvage ends the wait, and so does turning recovery off.

**Test.** `TestADeletionWaitsForDisksThatOnlySeemEmpty`.
