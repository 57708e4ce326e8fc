# K32: a very late attempt can apply twice

**Found by** an independent reader of the documents and the journal, at `abcc0f6f`. It has not been shown on real processes.

**A very late attempt can apply twice.** It got no answer, was signed over 10 minutes after the last attempt that did, and arrives once its ID is forgotten.

Wrong answer; a late retry and a long delay. Source: `docs/reference.md` (request IDs). Not in `docs/promises.md`.

**It is a limit**, and not fixed. No fix is possible with bounded memory, by the argument below, which a developer who didn't write it has checked. `TestADelayedRetryIsANewWriteOnlyIfItIsSignedLateUnderAnOrdinaryID` replaces the marked test. [The challenge](../limits-challenged.md#k32) has what else was tried.

A partition must forget an ordinary ID at some time. Take two histories that differ only in the ID of a write that has been forgotten. An attempt that is then signed under the first ID is a retry in one, and a new write in the other, where it must be served.
Refusing more of the dates near forgotten ones only moves that time, and shuts out slow clocks. A UUIDv7 carries its own date, and is safe.

**An attempt.** We barred the dates up to the moment of forgetting, 26 minutes after the last write in place of 10. The marked test then passed, and `TestNoSignatureThatARouterAcceptsIsBarred` failed: new writes with sound signatures were rejected. It was undone.
Keeping records four minutes longer would also pass the marked test, and fail the same one with later dates.
