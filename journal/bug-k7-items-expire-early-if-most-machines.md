# K7: items expire early if most machines reboot with their clocks ahead while the routers are down

**Found by** an independent reader of the documents and the journal, at `abcc0f6f`. It has not been shown on real processes.

**Items expire early after a reboot with clocks ahead.** All nodes' machines reboot while the routers are down, and most start with their clocks ahead. Time to live then deletes live items. Stopping `heatsink dev` counts as a reboot, so there one wrong clock is enough.

Loss; several faults. Source: `journal/bug-d8-clocks-jump.md`. Cause: it looks like a long outage.

**It is open.** No fix has been tried. It has no test yet.
