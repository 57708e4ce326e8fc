# K26: on plain HTTP, a captured read can be replayed for 15 minutes

**Found by** an independent reader of the documents and the journal, at `abcc0f6f`. It has not been shown on real processes.

**Captured requests can be replayed.** On plain HTTP, a read can be replayed for 15 minutes, and the console's login sends a secret. With control down, a router whose clock has jumped accepts signatures that fit the wrong time.

A listener on the network. Source: `docs/security.md`, `docs/promises.md`.

**It is open.** No fix has been tried. It has no test yet.
