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

**Fix.** The bar no longer is a fixed share. Four times a second, it is lowered until the items beneath it ask for at most four fifths of what the key is served, which is what can be spared. If no bar does that, it stays. Only such a key counts up to 256 items, where others count 16.
At first it aimed at half. A tester saw that fifty modest items, which had fitted beside a flooded header, would then be shed with it (`TestModestItemsThatFitAreSparedBesideAFloodedOne`).

On real processes, the quiet items' writes that were refused were 0 of 285 beside 16 hot items, 0 of 308 beside 100, and 1 of 336 with `--announce`.

**Tests.** `TestHotItemsSpareTheQuietOnesOfTheirKey` and `TestRoutersSpareQuietItemsHoweverManyShareTheFlood`.

**Cost.** Up to 4 KiB for such a key at its leader, and 2 KiB for its hint. Routers shed all of a key's hot items at one rate. A flood that is spread evenly over more than about 250 items is still the whole key's, and all its items are refused alike.
