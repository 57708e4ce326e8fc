# K10: a node doesn't notice a data file that was swapped for a valid one of the same size

**Found by** an independent reader of the documents and the journal, at `abcc0f6f`. It has not been shown on real processes.

**Some damage to a disk goes unnoticed.** A node can't see that a data file was swapped for another valid one of the same size, nor a gap among writes that 0.2 made.

Loss or wrong answer; one unusual fault. Source: `docs/promises.md`, `journal/holes.md`. The gap is an old limit. The swapped file appears to be a new one.

**It is open.** No fix has been tried. It has no test yet.
