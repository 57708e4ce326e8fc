# S4: one valid `contains`, or a long filter, took 20 s of a node or a router

**How it showed.** A condition of 78 `contains`, counted as 40 ms, took 20 s, and other tables' costly requests were refused meanwhile. A Scan with 4,096 terms in its filter, on 90,000 tiny items, took 17 s outside every lane.

**Cause.** The limit on an expression's work is only as good as the count. `bytes.Contains` ends in Rabin-Karp with a fixed hash, so a chosen part makes it quadratic.
And the pager went through the whole filter for each item of a reply, only to weigh it.

**Other cases**, found by going through every operator:

- Constants weren't counted. `contains(:large, a)`, `size(:large)` and `:large > :large` read the constant again for each item of a page, however small the items.
- Nor were comparisons of two large attributes, sums, the steps of a path, or the sorting of paths with long names.
- An update's copies weren't counted, so one that copied megabytes at each level of a deep path could pass for a short job (reasoned).
- Following paths could copy an item's name once for each path, and a projection went through all paths with the same first step for each item (reasoned).

**Fix.** A part of over 32 bytes is found by Knuth, Morris and Pratt's search. `expr.Cost` goes through an expression once, counts all of the above, and then weighs any item without it.

**Cost.** That search is counted at 2 bytes a step, not 8. So about 20 of them on an item of 400 KB are rejected, where 78 were taken. Pages with large constants in their filters end sooner.

**Tests.** `TestNoConditionCostsFarMoreThanItsEffortSays` times the worst case that was found for each operator: none took three times what it is counted as. `TestAnUpdatesEffortCountsItsCopies`,
`TestALongFilterOnManySmallItemsIsAnsweredInTime`. The expressions of `TestContainsCostsNoMoreThanItsEffortSays`, `TestAFilterOfContainsIsAnsweredInTimeAndHoldsUpNobody` and
`TestAConditionOfContainsDoesNotStallANode` are now rejected, so it is the first test that shows the search to be linear.
`TestTheLongestConditionOfContainsThatIsTakenIsQuick` takes terms away until they are accepted: the 19 that are left took 46 ms.

**Attacked, and held.** 140 sums, additions or comparisons, and an `IN` of 100 strings of 1 KB, are taken on items of 390 KB or 2,000 attributes.
25 `contains` of a UUID on the former are not, even in a small attribute, since each is counted as a search of the whole item.
