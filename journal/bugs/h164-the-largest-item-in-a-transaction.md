# H164: under the default ceiling, no transaction can write an item of over 360 KB

**Found by** an independent tester of the core, at `82ef80ec`. The documents had called it a limit.

**How it showed.** A transaction of one item of 390 KB was refused for good, on an idle table (`case-largest-transaction` in `e2e/promises`).

**Cause.** Its doubled price is 780 units. A ceiling of 500 allows at most 750 in any second, with all that it may save up.

**It is open**, and no fix was built. The interface says both that a transaction costs twice as much, and that no item is an exception to the ceiling. A fix must change one of those, or the default.
`TestATransactionOfTheLargestItemIsServedUnderALowCeiling` is marked for it. Control's default has since become 10,000, so only `dev`, or a ceiling that was lowered, shows it.

**An argument that none can keep both, which a tester refuted.** The transaction is admitted at one moment, so any second that holds that moment has its 780 units, however long the partition had rested. Paying beforehand or afterwards changes nothing in that count.
It is refused at once, and told the least ceiling that would serve it. A default of 552 would serve every item, but the interface gives 500.

**Checked by an independent tester.** The argument proves too much. At `b12e3428`, two items of 195 KB in one partition also cost 780 units at one moment, and were served in 1.2 s where one of 390 KB was refused.
So either those break the ceiling too, or a price may be spread over its attempt's life. Then this can be fixed by paying for the item in two halves, as for two items. Only the rule that refuses a request of over 1.45 s of the ceiling would have to count each half by itself.
