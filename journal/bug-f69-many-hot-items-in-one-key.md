# F69: with 16 hot items in a key, half of the writes to its quiet items are refused

**Found by** an independent tester of hot keys, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** broken promise. **Promise:** P64: within a hot key, the hottest items are refused first.

**It takes** plain use. One partition key, a tournament, has 16 match items that get 1,000 writes a second together. Beside them, 20 players a second each write their own item once.

**Expected:** the players' items are served. They ask for 4% of what the key is given, and begin 5 s into the flood, so neither of the limits in `docs/fairness.md` applies.

**Got**, for as long as the flood lasts, all as `hot-key`:

| hot items | their writes refused | quiet items' refused |
|---|---|---|
| 4 (`--control`) | 52% | 2 of 307 |
| 10 | 52% | 0 of 295 |
| 16 | 51% | 162 of 316 (51%) |
| 20 | 58% | 140 of 304 (46%) |
| 16, announced, at a budget of 400 (`--announce`) | 62% | 196 of 302 (65%) |

With one more run of 16 (55%), it showed in 4 runs of 4 with 16 or more, and in none of 2 with fewer. `HOT_ITEMS` sets the number.

**Cause**, by reading: `internal/fairness/heat/items.go:86` calls an item hot only if it has a sixteenth of its key's requests, by a count that errs low. With 16 equal items none has. `anyHot` is then false at line 58, so no item counts as cool either, and leader and routers refuse all alike.

**It is open.** No fix has been tried. `TestHotItemsSpareTheQuietOnesOfTheirKey` shows it.
