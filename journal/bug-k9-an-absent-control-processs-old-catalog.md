# K9: an absent control process's old catalog can win

**Found by** an independent reader of the documents and the journal, at `abcc0f6f`. It has not been shown on real processes.

**An absent control process's old catalog can win.** `trust-disks` runs with one control disk empty, another absent, and a clock behind. The absent process then returns during a power cut.

Loss; several faults and an operator's action. Source: `journal/bug-d7-a-founder-takes-the-catalog-back.md`. Cause: the order of foundings leans on the clock.

**It is open.** No fix has been tried. It has no test yet.
