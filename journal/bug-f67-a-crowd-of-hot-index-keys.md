# F67: hundreds of hot keys in a global index get half of all other writers refused

**Found by** an independent tester of hot keys, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** broken promise. **Promises:** P66 (a hot index key gets only its own writers refused), P30, and P64 for announced keys.

**It takes** plain use, in the brief's own shape: a few hundred hot keys. The table's write budget is 2,000, and its index's 200. A surge feeds 600 writes a second to 300 index keys. Others write 20 a second to index keys that are used only once, and 30 a second to 100 quiet ones.

**Expected:** only the surge's writers are refused. The others need a quarter of the index's budget.

**Got:** from about 4 s into the surge until its end, as `table-budget`:

| hot index keys | their writers refused | keys used once | quiet keys |
|---|---|---|---|
| 5 (`--control`) | 71% | 0 of 800 | 0 of 1,223 |
| 100 | 63% | 5% | 12% |
| 100, announced (`--announce`) | 65% | 1.5% | 9% |
| 300 | 60% | **49%** | **52%** |
| 300, again | 60% | 49% | 52% |
| 300, announced | 61% | 55% | 50% |

It showed in 5 runs of 5. `docs/indexes.md` says that others are refused once the index is about 10 s behind, but not that hot keys alone put it there for good. No known issue lists it.

**Cause**, by reading `internal/node/feed/limits.go`: keys are told apart only by their queues (lines 116 to 133). Hundreds of them, fed from several nodes, each have a short one. Line 178 then counts them as cold, and lines 136 to 139 refuse everybody who feeds those partitions. The package never looks at announcements.

**It is open.** No fix has been tried. `TestACrowdOfHotIndexKeysCostsOnlyItself` shows it.
