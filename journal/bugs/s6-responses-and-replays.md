# S6: responses were made outside the router's budget of memory, and replays of a large result were nearly free

**How it showed.** Scans of numbers such as `1e125` took a router past 2 GB. So did 400 replays a second of a write whose result was 400 KB, or 18 MB as JSON: a partition gave 1,984 copies where its ceiling paid for 38.

**Cause.** A response counted only once it was whole, and a page of 1 MiB could grow to 70 MB over many reads. A replay returned its record before any price was checked.
And a write's response was made even if it got no lane, so any number were made at once. That of a failed condition was always made outside the lane (found by reading).

**Fix.**

- A page ends with the item that takes it to 4 MiB of JSON. While it waits for another read it counts against the limit on responses. Such pages can't be evicted, so they get half of that limit, and one that finds no room ends.
- A replay pays the ceiling for a read of its result. The budget is refunded as before, so a write still counts once.
- A call leaves its lane only once its response is made. A write whose large response gets no turn is *unknown*, and a retry learns the result.

That last change caused a bug of its own. Under the race detector, `TestOneClientCannotStopARouter` had a newcomer's write end as unknown, in one run of six. Its response had always waited 3 s
behind 200 reads of its table, and had been made anyway when time ran out. Strangers' turns were suspected first, and measured at 60 ms. The responses to a table's writes now have a flow of their own
(`TestAWritesLargeResponseDoesNotWaitBehindItsTablesReads`).

**Cost.** Shorter pages for items whose JSON is over four times their size. The replay of a large result can wait for tokens, or be refused.

**Tests.** `TestAGuestKeysScansCannotExhaustARouter`, `TestReplaysOfALargeResultAreBounded`, `TestAPageIsCutShortByTheSizeOfItsJSON`, `TestAReplayCostsAsMuchAsReadingItsResult` and `TestAWriteWhoseLargeResponseGetsNoTurnIsUnknown`.
