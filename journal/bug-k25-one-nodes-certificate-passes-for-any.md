# K25: one node's certificate passes for any node's

**Found by** an independent reader of the documents and the journal, at `abcc0f6f`. It has not been shown on real processes.

**One stolen node's certificate passes for any node.** It can read and corrupt items. Since 0.3 it can also forge a table's settings or deletion, which control adopts. A router's certificate gives every access key's secret. Certificates never expire.

Security and loss; a theft. Source: `docs/security.md`, `journal/catching-up.md`.

**It is open.** No fix has been tried. It has no test yet.
