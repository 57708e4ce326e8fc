# D1010: `TRIM_HORIZON` gave an item's old record, and left out its later one

**Found by** an independent check, in plain use. An item got 1 coin, its partition split, and it got 2. A day later the retention was raised, or the other piece's leader had restarted five times. A new consumer then got only "1 coin", and no error.

**Cause.** A split leaves rows where they were filed, so the first row stayed with the left piece and the second went to the right. Each trims by its own clock, and the right was first. The left still counted its row as within the retention. [D700's fix](d700-a-reader-skips-records.md) has a reader begin before another partition's mark in just that case, since the mark may be dated far ahead. So the hole was in the middle of what it returned.

Both fixes must hold. A row that is dated before a mark must be given if it is really younger, and must not be if its successor is gone. Neither timestamps nor either partition's clock can tell which.

## The fix

What can tell is that the successive holders of one hash file their rows in order, whatever wall clocks do. From level 6 a partition remembers the ranges that it and its ancestors have held, and until which timestamp. When it trims a row, every earlier row of those *holdings* is at least as old, wherever it lies. Its answers say so, and a reader that began before a mark passes over those rows.

Such a reader's first reads of each page are strong ones, until it has passed the forgiven trims, since a deposed leader might not know of them. Any further trim is an error for it, as before.

| option (only the last was built) | why not |
|---|---|
| Always begin after the last mark | That is D700 again |
| Remember that a row was past the old retention | It mends the raised tag, and not the clock that lags |
| Give only rows that were filed since their partition's last split or merge | Simple, but a neighbour's fast clock would then hide young rows of any partition that had split |
| Pass over a row if a later mark's home lies between its own home and its hash | Exact for splits, and needs no state. But a merge moves an item to a lower home, and a trim drops the marks that it depends on |
| Move rows at a split | A split moves no data |
| **Holdings** | Chosen |

**Wrong guesses.** We thought that only one shard mattered, since control forgets a closed shard before its children's rows expire. It doesn't while it is down. The property test found two such holes:

- A child's row is trimmed, and its predecessor's shard has no mark. So a closed shard's reader heeds holdings even without one.
- In seed 637, a child's reader passed over a row for its age alone, while the parent's was given the one before. So while an earlier shard is kept, only holdings let a row be passed over.

It then passed 8,000 seeds.

**Cost.** Up to 12 former holdings of about 40 bytes, in the state of each partition that has a history and has been split.

**What remains.**

- Splits and merges from before level 6 aren't remembered, so their rows can show the bug until they expire.
- Beyond 12 holdings, the two that ended closest together are joined. That never makes a hole. But if clocks leapt ahead by hours just between those two, a reader at `TRIM_HORIZON` can pass over a neighbour's young rows.

**Tests.** `TestTheOldestRecordsLeadToAllLaterOnesOfTheirItems` runs routers' polls on real partitions, and wants both no hole and no young record missing. `TestHoldingsStayFewAndLoseNoRange` has the bound. The simulation's readers may now also pass over rows that were past the retention when they began.
