# K9: an absent control process's old catalog can win

**Found by** an independent reader of the documents and the journal, at `abcc0f6f`. It has not been shown on real processes.

**An absent control process's old catalog can win.** `trust-disks` runs with one control disk empty, another absent, and a clock behind. The absent process then returns during a power cut.

Loss; several faults and an operator's action. Source: `journal/bugs/d7-a-founder-takes-the-catalog-back.md`. Cause: the order of foundings leans on the clock.

**Fix.** The forgotten founding's log still wins among the control processes, which [can't be helped](d7-a-founder-takes-the-catalog-back.md). But that is now one more old catalog, which takes what it has missed from the [escrow](../escrow.md) and the partitions (level 4).
The escrow's versions don't lean on the clock: a catalog that has caught up goes on above the highest that it has seen. It also knows which lower versions are not its own, and then drops its own unacknowledged changes to tables, whose versions would outrank the later ones.

**Cost.** None beyond the escrow's.

**Test.** `TestAForgottenFoundingsCatalogUndoesNothing`. It was not run on real processes.
