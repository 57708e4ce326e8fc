# K29: a router that restarts while control is down can't serve

**Found by** an independent reader of the documents and the journal, at `abcc0f6f`.

**A router that restarts while control is down can't serve** until control is back. A running router also refuses a table if control goes down just after `rebuild-map`.

Two faults, or a fault and an operator's action. Source: `docs/runbooks/power-cut.md`, `docs/known-issues.md`.

**It is open.** `TestARouterThatRestartsServesWhileControlIsDown` shows the first case on real processes. No fix was built. A router has no disk, and its flags name only control, so one that starts alone knows no node and no key.
Giving it a folder would put every key's secret on more disks, and an old copy would revive revoked keys. The nodes' [escrow](../escrow.md) could give it current keys, but only with a list of nodes, a key to decrypt them, and a way to find tables by name.
The second case [stays on purpose](a-rebuilt-map-and-no-control.md).
