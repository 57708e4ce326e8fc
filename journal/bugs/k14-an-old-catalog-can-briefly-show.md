# K14: an old catalog can briefly show old tags, or a deleted table

**Found by** an independent reader of the documents and the journal, at `abcc0f6f`. It has not been shown on real processes.

**An old catalog shows old tags, or a deleted table as active.** In seed 22000820997, control left out a change of tags that every partition had logged. In 21000830156, it described a deleted table as active. Each lasted about half a second. The journal says that the cause is probably not D91's.

Wrong answer; an old catalog amid faults of nodes. Source: `journal/bugs/d91-nodes-that-have-just-joined.md`.

**Causes.** Both seeds were replayed at `66448c86`, and have different ones. In both, control was *sure* of the table, so it also took changes. In the first, one overwrote the later record.

- A paused leader reported its old record, and so did a follower that had just restarted. That follower had logged the change, but nodes report what they have *applied*. The two passed for a majority.
- The questions to a deleted table's three nodes all failed. A failed question was struck off the list, to be asked again, so none seemed to be open. The table then passed for one whose disks are gone.

**Fix.** Unless the [escrow](../escrow.md) shows that no call was missed, control asks a majority of each partition's replicas, and a later term in any answer disqualifies the leader that it has heard. A question stays open for as long as its node is up.
A third case was found by reading: one partition was enough to describe a table, though only another might have logged an acknowledged change. A catalog that has missed calls now waits for all.

**Cost.** After a real going back, or any founding below level 4, each table costs one question to each of its nodes.

**Tests.** `TestADeposedLeaderAndAFollowerThatIsBehindMakeNoCatalogSure`, `TestAQuestionThatFailedBringsNoDeletedTableBack` and `TestAnOldCatalogDescribesNoTableOnTheWordOfOnePartition`. They also try changes within the window. With the fix applied to `66448c86`, both seeds pass.
