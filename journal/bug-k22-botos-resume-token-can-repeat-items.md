# K22: boto's resume token can repeat items if the data changes

**Found by** an independent reader of the documents and the journal, at `abcc0f6f`. It has not been shown on real processes.

**boto's resume token can repeat items** if the data changes between two calls, or a limit is lowered to under 64.

Wrong answer; plain use.

**It is open.** No fix has been tried. It has no test yet.
