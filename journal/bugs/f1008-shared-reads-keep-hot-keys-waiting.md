# F1008: shared reads kept hot keys waiting for 4 s, and called their partition unreachable

**Found by** an independent check of release 0.5, on real processes and with no fault.

**How it showed.** 20 hot keys with ten items each were read far beyond a budget of 100, with `heatsink:share-reads`. Nearly all batches took over a second, and a quarter were answered `unreachable`.

**Cause.** An item has one shared read under way at a time. One for a key's cool item waited up to 3 s for tokens, and all later readers waited behind it. It counted as one request, whatever its readers, so the item stayed cool.

**Fix.** A shared read that waits for tokens, and isn't ranked as hot, lets the next begin, as one that waits for a lock does. Its readers all count toward its item's heat.

On real processes, none of 1,577 calls then took over a second.

**Tests.** `TestNoReaderWaitsBehindASharedReadThatWaitsForTokens`.
