# H177: one paused router stalled an import

**Found by** an independent tester of the connectors, who saw it once. A developer repeated it.

**How it showed.** With one of three routers paused, an import of 25,000 items had not ended after 75 s (`experiments/large-and-late/waits import` (at `539f7ade`)).

**Cause.** Each call began at a random router, and waited 30 s for a silent one. So did a retry after a throttle. Soon all 16 of an import's batches were waiting there.

**Fix.** The commands' client remembers a router that has left a call waiting, and for five minutes turns to it only after all others have failed. The same import now takes 36 s, of which 30 are the first wait.

At first any one failure was enough. An independent tester of the fix then stalled an import with one paused router and one dead.

**Cost.** A router that has recovered gets none of that command's calls for up to five minutes. One that stays paused costs 30 s again after each five.

**Test.** `TestCallsAvoidARouterThatHasLeftOneWaiting`.
