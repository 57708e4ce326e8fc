# H3: a merge never ended once a member had made a range tombstone of it

**How it showed.** b is still waiting for the right side's snapshot when a and c commit a merge. c misses the news, and a tells control and dies. Control tells b, which makes a range tombstone and ends its empty right side.
So b can never log the COMMIT, and c can never commit it. Both ranges stayed down.

**Cause.** b held the proof that the merge was committed, and c had no way to use it.

**Fix.** The joined descriptor lists the COMMIT in its [lineage](d1-logged-split-deleted.md), and so does the range tombstone. b's answer to c's frozen replica carries that,
and c [commits the entry](h1-pieces-refuse-each-other.md) and sends b the joined partition. Nothing can have followed such a merge, so it is always the latest entry, and still listed.

**A wrong guess.** Letting b keep its empty right side while the left side is behind passes the test with one line. But a store that has collected a dead partition's tombstone could then start an empty
replica of it, and vote for a member that missed the merge. That was only reasoned, and the line was taken out again.

**Cost.** One entry in the lineage. A COMMIT that 0.2 proposed isn't listed.

**Test.** `TestAMergeEndsThoughControlHasToldAMemberThatItIsOver`.
