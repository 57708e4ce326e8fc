# H34: a late copy of a call made a router forget a live table

Found by a tester, from another's lead.

**How it showed.** A copy of the call that had made a table, or deleted an earlier one of its name, reached a router and got its first answer again. Control then went down, and that router refused the table: 9 times of 9.

**Cause.** After such a call a router forgot whatever table it knew by that name, so as to fetch the new one. A repeat has no new one.

**Fix.** A router forgets a table by its ID: the one that was deleted, or one that isn't the table that has been made. That covers a node's late reply about an earlier table too (reasoned).

**Cost.** None is known.

**Test.** `TestARouterServesATableWithControlDownThoughCopiesOfOldChangesHaveCome`, on real processes.
