# H14: a partition with a majority gets too few tokens while the rest of its table has none

This is fixed in part: see what is left, below.

**How it showed.** On an idle table of 100 units a second, a key had been cut out for heat, and the wide partition beside it lost two of its three nodes. Every request to the narrow one was refused as `busy`.
Likewise with four nodes of six down: the one partition that kept its majority was served on a budget of 1,000, and not at all on a budget of 10.
About one in a hundred of the simulation's seeds that reshape all the time met it.

**Cause.** Only leaders mint, each for its own slice, and a token lasts 0.8 s. There were two ways to have none:

- A slice was a share of the hashes, so that of a key that had been cut out was about zero.
- A request could not cost more than 0.8 s of the live leaders' slices. It could go into debt only with leave from the usual keeper of the pool, and for a down payment reckoned from the whole budget.

**The fix.** A descriptor now carries its slice. A split divides it by hashes, but counts each piece for at least a quarter of an equal part ([`slice.go`](../../internal/fairness/budget/slice.go)), and a merge adds two up. So slices still come to the budget, and nobody mints another's.
And a request is gathered for, with [F4's advances](f4-large-items-pass-the-budget.md), if it costs over 0.3 s of what is *being minted*. So the survivors can serve up to about 10 s of their slices at once.

A seed then showed a third way, with nearly all of the table led. Ordinary requests overloaded it at a node that had 47.5 of its 50 units a second, and took each token as it was minted.
That node never had more than its reserve, so it lent nothing. Another, whose slice of 0.64 a second could never add up to a token, served nothing for 5 s.
Such a lender now keeps no reserve while its own ordinary requests wait, and the pool shares what it collects in order of asking. With the first form of that rule, the same 300 new seeds that reshape all the time went from 3 failures to 1, which may be chance.

**Wrong turns**, all only reasoned. The survivors can't mint the whole budget, since the other leaders may be alive behind a cut. A small credit at the pool's stand-in doesn't fit either: there can be many stand-ins, and the 10% is all spoken for.

**Cost.** A descriptor has a new field. Cutting out a key moves about a thirteenth of the parent's slice to it, which its neighbours borrow back.

**What is left.** A lone partition serves only its own slice. If the live slices come to less than a tenth of a request's price, it is still refused as `busy`. No fix can cover that for every partition, since a budget of 1 can't give each of twelve groups that are cut off from each other a unit in 10 s.
And where narrow pieces have been cut again and again, all the survivors together may mint only 1 to 3 units a second. They serve those, but not every partition within 5 s.
Before [the reserves were mended](#reserves-that-held-all-there-was), that failed 2 of 300 new seeds that reshape all the time, which is no clear gain on one in a hundred. Giving each piece at least 10 units a second, up to an equal part, failed 3 of 400, and was not kept.
Nodes that gather at the same moment don't take turns, since hosts always prefer the same one. That may add to it, and was not traced.
A narrow partition that release 0.2 cut out keeps its share of the hashes until it is merged.

**Tests.** `TestANarrowPartitionWithAMajorityServesThoughItsWideNeighbourHasNone`, `TestAPartitionWithAMajorityServesWhileTheRestOfItsTableHasNone` and `TestAKeyThatIsCutOutHasASliceAndTheSlicesStillAddUp`.
`TestALenderWhoseOwnRequestsWaitStillLendsForOthersThatDo` has the third way.
`TestAPartitionWithAMajorityServesMoreThanItsOwnSlice` shows what is left, and is marked as expected to fail.

## What lending the reserve costs

Scripted loads on six nodes were simulated with and without the rule that a lender whose own requests wait keeps no reserve: budgets of 10 to 100, 70 to 300% of them, skew, hot keys and a crash.
The share of the budget that was served was the same within 1%, about as many requests were refused, and the most in 10 s was 107%. Nor did a whole network that is up to 600 ms late make a difference.

But if the messages about tokens alone are late, so that nodes don't know it, all that wait lend each other what they were about to spend, and it expires on the way (reasoned). At 80% of the budget, over three seeds:

| those messages take up to | refused, without the rule | with it | waited over 250 ms, without | with it |
|---|--:|--:|--:|--:|
| 200 ms | 0 | 0 | 1% | 15% |
| 400 ms | 0 | 12% | 0.4% | 42% |
| 600 ms | 0 | 26% | 1% | 38% |

`TestNodesWhoseLoansAreSlowDoNotLendEachOtherWhatTheyWaitFor` showed that. So the rule now holds only for a lender that mints over half of the budget: there can be only one such. Two that each mint less can still starve a third (reasoned).

A model that didn't write the rule tried to make it pass the 110%, and couldn't. It only moves tokens that exist, with their expiry, and the instalments of a surcharge are taken before each loan.
`TestLendingTheReserveKeepsToTheBudget` overloads a table that one node mostly leads, amid slow disks, stalls, cuts, crashes and late loans. In 150 seeds the rule answered about 30,000 calls, and the most in 10 s was 107.4%.

## Reserves that held all there was

A node's reserve was reckoned from the whole budget. If the survivors minted only a few units a second, each one's reserve was about all that it could ever hold.
So they lent and offered each other next to nothing, and half of their tokens expired while requests waited. A new seed that reshapes all the time showed it: two nodes with 1.3 of 50 units a second each held half a token for 5 s.
The reserve is now reckoned from what is being minted, which the pool now tells lenders as well as borrowers.

| the survivors mint, and are asked for | served before | now | messages before | now |
|---|--:|--:|--:|--:|
| 1.3 units a second | 51% | 90 to 92% | 2,100 a second | 700 |
| 3 | 57 to 59% | 100% | 1,900 | 440 |

That is `TestSurvivorsServeWhatLittleTheyMint`, on gates alone. At three times that load they serve all that they mint, but unevenly: with 6 units a second, a node with next to no slice got as little as a fifteenth of it.

## Why a lone partition can't have more

The survivors can't tell four nodes that are down from four that are behind a cut, lead the other five partitions, and serve all that those slices allow.
In `TestAPartitionWithAMajorityServesMoreThanItsOwnSlice` that is 90 units in one window, of the 110 that are allowed. To serve its write of 25 would pass the limit in a run that looks the same from the survivors' side.
So any fix must take from the other side's service beforehand. It can divide the budget differently, but some side of some cut is always left with a small part.

## What a tester tried

After reserves came to go by what is being minted, a tester cut off, paused or killed three of six nodes on real processes, with budgets of 10 to 100. No table passed 100.8% of its budget. How much the survivors served was not measured.

## A seed that shows it

After the changes to founding and to inquiries had reshuffled the seeds, 9000000046 met what is left. Three narrow pieces of one table kept their majorities while under 5% of its hashes had a leader, and their probes were refused as `table-budget` for 5 s. Since then other seeds have taken its place, most recently 9000000047, whose narrow pieces are refused as `table-budget` or `busy` in the same way. That one is marked in `knownSeeds`, and its other checks still count.
