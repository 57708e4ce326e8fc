# H14: a partition with a majority gets no tokens while the rest of its table has none

This bug is open.

**How it shows.** On an idle table of 100 units a second, a key has been cut out for heat, and the wide partition beside it loses two of its three nodes. Every request to the narrow one is refused as `busy`.
Likewise with four nodes of six down: the one partition that keeps its majority is served on a budget of 1,000, and not at all on a budget of 10.
About one in a hundred of the simulation's seeds that reshape all the time meets it.

**Cause.** Only leaders mint, each for its own slice of the hashes, and a token lasts 0.8 s. If the live leaders' slices come to less than about 1.25 units a second, there is never a whole token.
A leader that stands in for the pool allows no debt, and a down payment is reckoned from the whole budget, not from what is being minted.

**What was tried.** Only a check of the cause: seven failing seeds passed once the survivors minted the whole budget. That is no fix, since the other leaders may be alive behind a cut, and minting too.
Saving for longer doesn't help either, since the slice of one hash is about zero. What is left to try is a small, paced credit at the stand-in, out of the 10% that the budget's promise leaves. There can be two stand-ins, and a small budget leaves little room.

**Tests.** `TestANarrowPartitionWithAMajorityServesThoughItsWideNeighbourHasNone` and `TestAPartitionWithAMajorityServesWhileTheRestOfItsTableHasNone`, marked as expected to fail.
