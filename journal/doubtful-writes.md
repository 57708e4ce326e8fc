# A salvage lists its doubtful writes, and the operator decides

## The problem

A partition's last replica has usually logged a few entries that it doesn't know to be committed. Each may have been acknowledged. Or a later leader
may have overwritten it, and told its client that it had failed. Release 0.4 guessed, from who had proposed the entry and from the terms that control had heard of (`soundUpTo`).
Two stories on the shard's stage showed the guess wrong in each direction: [D256](bugs/d256-salvage-stores-a-failed-write.md) stored a failed write, and [D257](bugs/d257-salvage-drops-an-acknowledged-write.md) dropped an acknowledged one.
The fix of the first had caused the second. In each story the survivor's disk is the same as in another story that needs the opposite answer, so no rule can be right.

## Options

| option | result |
|---|---|
| A better guess | Both bugs' pages list the attempts. Each narrowed one side, and the disks stay alike. |
| Drop by default | Tried. It lost acknowledged writes in three existing tests, since a follower seldom knows that its last entry is committed. |
| Keep by default | This was the first release of `salvage`. It revived a cancelled transaction on real processes. |
| Two syncs in a row for every write | Tried for D256: four tests failed, and every write would pay for a fault that needs two lost disks. |
| **List them, and refuse until told** | Chosen. The application's records are the only place where the answer is left. |

## How it works

1. Control chooses each lost partition's survivor.
2. The command reads that replica's unapplied log from the node itself (`replica.Review`), and saves the doubtful writes.
3. Its order carries a verdict for each replica: the log's last term and index, and the index to keep to. The node refuses if the log ends elsewhere, or if it has since learnt that a dropped entry is committed.

The node no longer decides anything, so the order lost its term, partition and lineage. The rest of this section was reasoned, and the losing ways weren't built.

- **Entries aren't simply decoded.** One whose fence is stale has no effect, and listing it would make an undo store a write that never happened. So the node applies the log to a copy of its state, with a store that discards.
- **A page is 1 MiB, or one entry.** That counts the items read as well as the log, since a delete of 60 bytes can stand for 400 KB. The copy of the state travels with each page. Replaying from the start would cost more with every page, and a cursor on the node would need an owner and an expiry. The command holds the latest value of each item in one replica's unapplied log.
- **To drop is to cut before the first doubtful write**, and not at the commit index. Entries before it may be a restore's loads, which no client was told had failed.
- **The file is never changed.** A second run after a partial salvage would otherwise erase the only record of the first. Each line names the log's position, and a run goes on only if the file has every line that it would write. So a choice applies to what the operator saw.
- **A replica that has missed a split lists only the pieces that are salvaged from it.** Undoing a drop must not write old values into a healthy piece.
- **Release 0.4 can't misread an order**, since both the order to control and the order to the node moved to new field numbers. Requiring level 5 instead would have made an operator finish an upgrade, which can't be undone, in the middle of a disaster. Nothing of a salvage is stored in a new form.

## Each piece takes its latest copy

A partition that was moving can have two survivors. If the staler had missed a split and was the only copy of another piece, 0.4 salvaged it for both, since it deletes its whole range when it is sent any piece ([D260](bugs/d260-salvage-chooses-a-stale-survivor.md)).
That danger now sets the order, and not the choice. The stale replica goes first, for the pieces that have nothing later, and gives up the others. The command then goes round again.
Choices no longer depend on each other, so the code that made a table's choices together is gone.

## Costs and limits

- One more answer from the operator, in most salvages from a follower that stopped within a second of a write.
- The log of combined writes has only a digest of each request ID, and only the item after the last of them. Logging the IDs would spend the ceiling that combining saves.
- An undo writes items. It doesn't restore or remove the records of request IDs, nor change a transaction's items in other partitions.
- A salvage's new generation voids some commands that had raised the fence, such as a new epoch for transactions, and so voids the writes behind them. We found this by reading, after the rest was built, and a story on the stage then showed it. It takes a follower that had logged well past what it had applied. Such writes are listed as `Unkeepable`, committed or not. Applying them would mean changing the state machine, which newcomers of 0.4 also run on that log, or replaying splits and merges without their effects. Neither was tried.
- The operator's certificate can now read the items in a replica's unapplied log.
