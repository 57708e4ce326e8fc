# The check of linearizability ran out of time on a history that was right

**How it showed.** A seed of the simulation failed with "could not be checked in 1m0s". A separate search, which takes each read as soon as it fits, found a legal order in 491 states.

**Cause.** 29 steps that found the item absent overlapped. Reads of any other value are thinned to two, but absence can come back, so all of these were kept, and the search tried their subsets.

**Fix.** A read of absence that spans another is dropped, since it fits wherever that one does. So exactly the same histories pass. The seed then took half a second.

**Cost.** None. Many reads that overlap, with none inside another, could still exhaust the search.

**Tests.** `TestOnlyTheInnermostReadsOfAbsenceAreSearched`, and `TestShortcutsAgreeWithThePlainSearch` as before.
On 100,000 random histories full of deletes, a quarter of them illegal, the old check, the new one and the plain search gave the same verdicts.
