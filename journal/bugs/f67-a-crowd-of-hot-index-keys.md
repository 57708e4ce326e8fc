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

**The fix** ([`demand.go`](../../internal/node/feed/demand.go)) is the rule that admission has: a write is refused for the whole index's sake only if the writes that rank no worse are by themselves more than the index takes.
While a limit makes an index late, each node counts the writes that are tried under each key, refused ones too, with a memory of 30 s. The lowest ranks that fit in nine tenths of the node's rate are spared.
So, for the first 30 s, is a key with up to about five writes, since a quiet key can have those by chance. That holds only while most writes are under keys that return, and up to three times the usual room.

| tried, on real processes | others refused, of about 2,000 | why it lost |
|---|---|---|
| Ranks, and a cutoff where the lower ranks' queues fill half of the room | 29, 36 | The room follows a mean of 2 s, which swings by a third |
| The same with all of the room | 15, 33 | A key's rank rises once its write is let in, so the backlog crept up to its outer bound |
| A cutoff by rates, with one counter for each key and a memory of 10 s | 4 to 23 | One new key in 100 shared a hot key's counter, and 10 s hold too few writes |
| Three counters and 30 s, but the outer bound by the mean of 2 s | 1, 3, 19 | One node's part of the budget dipped, and it refused everybody |
| A longer mean there too, with every key spared for the first 10 s | 0, 3, 5 | An index with 20 hot keys, or none, fell 28 s behind, and two simulations failed |

With the fix, none was refused in three runs, one of them announced.

**What it costs.** As a surge on many keys begins, an index can fall 30 s behind, where it was about 10 s. While the overload lasts, it catches up at a tenth of its rate or more.
An independent tester saw that keys with 4 writes a second are therefore refused for longer after a surge: 15 and 27% in the next 9 s, where it was 1 and 11%.
A node takes 100 KiB for each index that is late at a limit.

**Tests.** `TestACrowdOfHotIndexKeysCostsOnlyItself` plays the tester's script. `TestACrowdOfHotKeysGetsNoOtherWriterRefused` and `TestAnIndexWithNoHotKeyFallsOnlySoFarBehind` are quicker.

## Announced keys

The feed used to ignore announcements. `TestAnAnnouncedCrowdOfIndexKeysGetsNoOtherWriterRefused` has the tester's rates on six simulated nodes, with 600 announced keys. These figures are from 40 s of it, on two or three seeds.

| | others refused, of about 2,000 | their entries' lag at p99 | the announced keys' longest lag |
|---|--:|--:|--:|
| As it was | 276 to 309 | 42 s | 60 s |
| A: the index's leader admits announced keys as hot | 31 to 43 | 15 s | 69 s |
| B: the table's leaders rank them above all others | 0 | 22 to 25 s | 38 s |
| A and B | 0 | 7 to 15 s | 63 s |
| B, and C: they are refused once half of the room is taken | 0 | 13 to 15 s | 19 s |
| **A, B and C** | **0** | **14 ms** | 44 s |

We had expected A and B to be enough. But a key with nothing waiting was always let in, so that a quiet one would be, and 600 keys on six nodes make 3,600 such changes. Quiet keys' changes probably waited behind those at each sender. An announced key needs no such benefit of the doubt.
The last two rows are a trade, and we took the one in which hot keys pay. Their lag is uneven because each rests for a random time after a refusal.

A table's leaders don't have the index's announcement, whose listed hashes differ from the table's. It could have gone into their settings, but every partition would then log up to 21 lists, under a new level.
Instead a batch says which announcement its sender has, and a receipt that refuses something brings the right one. An index that keeps up sends none.

## What is open

**F125**, for keys that aren't announced. Each node judges by its own writes, so it needs several of each hot key. In a model of one node, with the tester's rates:

| hot keys | 1 node | 3 nodes | 9 nodes |
|---|---|---|---|
| 5, 30 or 100 | 0 | 0 | 0 |
| 300 | 0 | 0 | 3% |
| 600 | 0.5% | 7% | 25% |

Those are the quiet keys' writes that are refused. A fix would count at the index's leader, which hears from all nodes. `TestACrowdOfSlowKeysGetsNoOtherWriterRefused` is marked as expected to fail.
