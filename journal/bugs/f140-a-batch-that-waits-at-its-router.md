# F140: a batch that waits at its router makes its key hot

**Found by** the author of [F136's fix](f136-a-flood-of-batches.md), while measuring its cost. It was there before that fix.

**How it showed.** On real processes and a busy machine, new players each read 100 items of their own key in one batch, at 85% of the budget. Up to 4 batches of 70 were refused whole, at once, as hot keys.

**Cause.** Reads that find no room in a router's window are announced to their leader by notices. Those didn't say that they were one batch, so each counted as a call, and the key was hot before its first read arrived.
[F68's fix](f68-one-batch-makes-a-player-hot.md) had left this, in the belief that it takes full links. One batch can fill a window.

**Fix.** A notice carries its read's count of items. A node of 0.3 ignores that. No batch was then refused as a hot key in six runs, where some had been in six of ten.

**Cost.** Two bytes in such a notice. While links are full, a flood of batches is found a few batches later, as it is otherwise (reasoned).

**Test.** `TestABatchThatWaitsAtItsRouterMakesNoPlayerHot`.
