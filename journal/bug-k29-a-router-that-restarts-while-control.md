# K29: a router that restarts while control is down can't serve

**Found by** an independent reader of the documents and the journal, at `abcc0f6f`. It has not been shown on real processes.

**A router that restarts while control is down can't serve** until control is back. A running router also refuses a table if control goes down just after `rebuild-map`.

Two faults, or a fault and an operator's action. Source: `docs/runbooks/power-cut.md`, `docs/known-issues.md`.

**It is open.** No fix has been tried. It has no test yet.
