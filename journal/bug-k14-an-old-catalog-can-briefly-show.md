# K14: an old catalog can briefly show old tags, or a deleted table

**Found by** an independent reader of the documents and the journal, at `abcc0f6f`. It has not been shown on real processes.

**An old catalog shows old tags, or a deleted table as active.** In seed 22000820997, control left out a change of tags that every partition had logged. In 21000830156, it described a deleted table as active. Each lasted about half a second. The journal says that the cause is probably not D91's.

Wrong answer; an old catalog amid faults of nodes. Source: `journal/bug-d91-nodes-that-have-just-joined.md`. Untraced and unmarked, but the same new limit covers it.

**It is open.** No fix has been tried. It has no test yet.
