# An import makes its own table

**The problem.** A router can hold a write of a stopped import, and serve it over the application's later writes. [D20](bugs/d20-a-late-batch-of-an-import.md), [K11](bugs/k11-an-import-that-is-begun-afresh.md), [D187](bugs/d187-late-batch-of-another-export.md) and [D261](bugs/d261-import-into-a-remade-table.md) were each one way for a later run not to know the stopped one's request IDs. Each patch kept those IDs in one more place: the checkpoint, a tag, a hidden file. Each left a rarer case.

**The decision.** Remove the need to know them. An import fills only a table that it has created, as DynamoDB's does.

| | |
|---|---|
| Whose table is it? | `CreateTable` tags it with the source's digest, and the import's end removes the tag. Only that source goes on with it. |
| Request IDs | The table's ID and the batch's position in the export. A scan has no lasting positions, so a copy uses the table's ID alone: on another item an ID is another write. |
| A table that is made again | Each write names its table's ID in a signed header, and routers reject it for any other. |

A late write is then a repeat, or is rejected. Conditional writes would not do, since a late one brings back a deleted item.

**The cost** is `admin` on the table, flags for an export's keys, no import over existing items, and starting again after a rejected item.

## What that alone would have left

These were found by reasoning while it was built. Each has a test on a model of the table's rules, in `internal/cli/importer`.

**IDs are forgotten after 10 minutes, and a signature lasts 15.** A table rejects a forgotten ID only if it was signed within 10 minutes of an attempt that it answered. So equal IDs aren't enough:

1. Run A gets half way, and is killed. An hour later, run B starts from the top in another folder, and is killed with its first batch held. Run C goes on from A's checkpoint, and ends. B's batch is then a new write.
2. Run A is paused, as in a laptop that sleeps. Run B ends the import. A wakes an hour later, and signs new attempts.
3. A key has two lines. A run that starts over applies the first again, since its ID is forgotten, and the last is taken for a repeat.

For the first two, a run *claims* the table. It adds a tag of its own, and removes those of other runs. It signs nothing more than 2 minutes after it last saw its tag, and it trusts a checkpoint only if that is of the one run whose tag it found. So whichever run ends the import has sent each item no more than 2 minutes before any other last could. The client compares the lease with the very date that it signs, so a pause can't come between.

For the third, each key is written once. The reading that checks the lines also finds those that a later one replaces. It spreads 24 bytes for each item over temporary files, since a large export's keys don't fit in memory.

| also weighed | why not |
|---|---|
| Progress in the table's tag, so that any folder goes on from it | A change to the catalog for each 5,000 items, and a late `TagResource` would move it back. |
| No checkpoints: every run sends everything | It ends the first case only, and a kill near the end of a terabyte would cost a day. |
| Waiting 15 minutes at the end | It slows every resumed import, and doesn't stop a run that wakes. |
| Leaders serve only the latest run's writes | It needs no clocks, and covers the limit below. But it needs a new setting on every partition, a field in every write, and a wait until all have it. Following a source's stream will probably need it. |

The lease has since been replaced by that last option: see [following](following.md#the-fence).

**What it relied on.** The clocks of two runs' machines agree to within a few minutes. And a copy's source isn't written to between its runs: an item that has left it isn't sent again, so a held write of that item could still land. Verifying catches any such write that has landed by then.

## Beside release 0.4

Its routers would ignore the header. The command can't simply ask for the level, since that takes a key for the whole cluster. Instead the tags begin with `heatsink:`, which control of 0.4 rejects as unknown, and which later control takes only at level 5. So the table can't be created while such a router may serve. Importing all the same, with a warning, would have kept the bug for the length of every upgrade.

## Two things that the decision made necessary

**An export doesn't name its keys.** A forgotten `--sort-key` would make most items replace each other in silence. DynamoDB's own export has each key once, so a repeat in one that has a summary is refused. For a hand-made one the command says how many lines it left out. `--like` takes a table's description instead, which also keeps local indexes possible: they can't be added later.

**Budgets had been kept in the checkpoint**, and any folder must now end with the right ones. The final ones come from the source. A run's tag lists the write budgets that runs have raised the table to, so any other value is an operator's, and stays. To get back to the cluster's default without knowing it, a limit is lowered first and then removed, since removing alone lowers nothing.

## Every core

An import read, checked and sent on one core, at 13 to 15 MB a second. Now files are read side by side, and cut into windows that any core takes, so one large file uses them all too. Eight windows are written at once. Their order doesn't matter, since each key is written once. The checkpoint lists the spans of positions that are done, where it had one position: with that, a kill would have repeated as many whole files as were being read.

[The importer had 16 cores, and six nodes the other 16](../experiments/import-speed/run.py), with one disk and `--copy-budget 400000`. The builds ran in turn on an idle machine. The count of items was checked, and not their contents.

| MB a second | `9fff0795` | `0c5aa25f` |
|---|---|---|
| 300 MB | 15.2, 15.0, 13.9 | 25.7, **15.2**, 26.7 |
| 3,000 MB | not run | 67.0, 74.5, 71.5 |

That is under five times, and the aim was eight. The importer used under five of its cores, and the cluster most of its 16 (from the machine's total), so the cluster is probably the limit now. A small export can't go faster, since its budget is chosen to fill it in about ten seconds. We don't know why one run took twenty. The default `--copy-budget` still holds an import to about 20 MB a second.
