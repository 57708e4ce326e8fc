# K26: on plain HTTP, a captured read can be replayed for 15 minutes

**Found by** an independent reader of the documents and the journal, at `abcc0f6f`. It has not been shown on real processes.

**Captured requests can be replayed.** On plain HTTP, a read can be replayed for 15 minutes, and the console's login sends a secret. With control down, a router whose clock has jumped accepts signatures that fit the wrong time.

A listener on the network. Source: `docs/security.md`, `docs/promises.md`.

**It is open** (`TestACapturedReadIsNotServedAgain`, marked). Two cures were weighed, and neither was built.

- *Refuse a signature that has been seen.* Routers share no state, so the copy would go to another. And boto3 signs nothing that differs between two honest reads of one item in one second, so the second would be refused.
- *Serve no reads without TLS or `--private-network`*, as for writes without a signed ID. That stops every working plain-HTTP deployment, to shut out a listener who can read each response anyway.

The console's page warns before a secret is sent without TLS.
