# D93: after one failed write, a node wrote past the hole and then gave up its store

A review suspected it, and an independent tester of disks showed it.

**How it showed.** One write to the ring failed. The next start said that a block was lost though it had been synced, and set the store aside. When the fault reached three nodes, every table was gone, and putting the stores back didn't help.

**Cause.** Ending the process takes up to 2 s, while the last lines are logged, and only the goroutine that met the error stopped. The ring didn't remember the error. A flush or a large commit synced it again, and the new blocks said that all before them were durable.

**Fix.** The ring keeps its first error and writes nothing more. The same holds for the whole store: once any goroutine has met a fatal error, no write, sync, rename, link or removal of its files begins, and no `Sync` returns.
A failed write is now fatal where it happens, unless it is for lack of room.

**Cost.** One atomic load for each of those calls. A node whose disk fails a write of an incoming snapshot exits, where it used to refuse the snapshot in silence.

**Tests.** `TestNothingIsWrittenAfterAFailedWrite` and `TestNothingIsChangedOrConfirmedWhileTheProcessEnds`.
