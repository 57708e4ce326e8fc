# K32: a very late attempt can apply twice

**Found by** an independent reader of the documents and the journal, at `abcc0f6f`. It has not been shown on real processes.

**A very late attempt can apply twice.** It got no answer, was signed over 10 minutes after the last attempt that did, and arrives once its ID is forgotten.

Wrong answer; a late retry and a long delay. Source: `docs/reference.md` (request IDs). Not in `docs/promises.md`.

**It is open.** No fix has been tried. It has no test yet.
