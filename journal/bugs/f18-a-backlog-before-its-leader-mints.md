# F18: what a router had held was refused as hot if it came before its new leader could mint

This bug is partly open. It was found by CI, where `TestARouterRefusesAStormAndHoldsItsBystanders` failed.

**How it showed.** A router held 50 reads of one key through a failover, as it should. The new leader served one, and refused 49 as `hot-key`, on a table with plenty of budget. With 24 to 30 copies side by side, the test failed 4 times in 720.
It passed 180 runs of an earlier commit, which is too few to say when this began.

**Cause.** Fifty requests that come together make a key hot, and a hot key doesn't wait for an account that is low. The leader's was empty only because it had yet to get its lease. A print at the refusal showed that in all three failures.

**Fix.** A request that a router has held waits up to half a second for its leader to begin minting, unless its key floods or is known to be hot.

**Cost** (reasoned). Up to 50 requests of such a key wait that long where they were refused at once, also at a leader whose lease has lapsed. A tester compared 27 cases with and without the fix: bystanders were refused equally often, and their longest wait grew by at most 30 ms.

**Test.** `TestWhatARouterHeldIsNotRefusedForComingBeforeItsLeaderMints`, which without the fix serves one and refuses 49. The test on real processes is unchanged, and has since passed 900 runs of 900.

## What is open

The same tester found three cases in which 49 of each key's 50 requests are still refused as `hot-key`.

| case | why |
|---|---|
| The lease is 900 ms late. | The wait ends after half a second. |
| The budget is 200, the lease is 400 ms late, and 60 other keys have a request waiting. | The wait ends as minting begins. The level is still low then, since the others' tokens are set aside. |
| There are 100 such keys. | Their 5,000 requests overflow the queue of 4,096. Once a limit has refused anything, no hot key waits for its tokens. |

`TestWhatARouterHeldIsNotRefusedAsHotByALeaderThatBeginsWithNothing` has all three, and is marked as expected to fail.

**What was tried.** Waiting for the lease however late it is mends only the first case. Letting every held request of a key that doesn't flood wait for the budget mends the first two, and serves 4,096 of the third's 5,000.
Both were left out. Those 50 requests would make the key hot with no failover too, and each rule has keys that truly are hot, at under 50 requests a second, wait up to 3 s more to be refused (reasoned). That is [F10](f10-hot-keys-wait.md).

## The rest was mended

A held request of a key that doesn't flood now waits for a leader that has just begun, but only until that limit refuses another request. Without that proviso, an announced surge's keys waited 3.1 s for a refusal after a failover, and with it 0.4 s, as before.
What overflows the queue in the third case is still refused, but as `busy`. The test has lost its mark.
