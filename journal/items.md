# An item has one form, and it is bytes

## The problem

Every write turns DynamoDB's JSON into something to store, and every read turns it back.
In between, three replicas evaluate conditions and updates, and must reach the same bytes.
The whole request is meant to cost well under 100 µs of CPU.

## Options

1. **Decode to a tree** of maps and slices, validate it, then encode it. This is the usual way.
2. **Store the JSON.** Reads would be free. But numbers and sets have to be normalised and sizes counted
   anyway, and each replica would parse text for every condition. Reasoned, not run.
3. **Translate JSON straight into a canonical binary form**, and never build a tree. Chosen.

For a player's session of about 256 bytes (`go test ./internal/data/item -bench .`, three runs on a busy
machine, so only the ratio means much):

| | time | allocations |
|---|---|---|
| `encoding/json` to a tree, not yet checked or encoded | 13.8 to 15.9 µs | 51 |
| JSON to the binary form, fully checked | 3.5 to 4.3 µs | 1 |
| the binary form to JSON | 0.5 to 0.6 µs | 0 |

A faster JSON library would narrow the first gap. We didn't measure one, as it would still build the tree.

## What follows from a canonical form

- Names and set members are sorted, and a number has one spelling, so equality is `bytes.Equal` for every type.
- A number's bytes sort as the number does. So `<` is `bytes.Compare` for strings, numbers and binaries
  alike, and a sort key needs no second encoding. Sums are done digit by digit, and tested against `math/big`.
- Expressions are compiled with their placeholders filled in, into bytes that are canonical too. So two routers
  make the same body from the same request, which is what lets a digest tell a retry from a different write.
  Tests pin both formats byte for byte.

## What it costs

There is no index inside an item: following a path steps over the values before it. We thought that harmless
under a limit of 400 KB, until we tried the worst item, a list of 400,000 empty strings. A legal condition with
150 `contains` took **630 ms**, during which every other key of that shard would have waited.

A write is now rejected if its paths times its item's values exceed four million (`expr.CheckEffort`).
DynamoDB has no such rule. It should hold a condition on nested values to about 40 ms. One thing is still slow:
changing one element of that worst list took 180 ms. Such a write costs about 400 units.

That rule was too narrow, since we had thought only of writes, and only of paths. Legal requests to `heatsink dev`, one try each:

| request | before | after | what changed |
|---|---|---|---|
| `GetItem` of 4,096 names from an item of 100,000 attributes | 5.7 s | 0.6 s | A projection goes through the item once, and not once for each name: `BenchmarkWorstProjection` fell from 2.9 s to 8 ms. |
| `Scan` with a filter of 4,096 terms, over that item | 5.1 s | 50 ms | A page has the same allowance as a write, and ends before the item that would pass it. One that starts there is rejected. |
| A write whose condition takes `size` of a 400 KB string 294 times | 670 ms | rejected | `size` and `contains` count the bytes that they read. |

The first two broke the promise of an answer in 5 s, and the third stalled a shard on all three replicas. A page could have been cut by the clock
instead. But one item alone could still take seconds, and a count can be tested exactly.

The JSON of an item isn't bounded by its size either: `1e125` counts as two bytes and is written with 126 digits. One item came back as 17.5 MB, so
a full `BatchGetItem` would have been 700 MB (reasoned). It now leaves the rest unprocessed after 32 MiB.

An update can also name a large attribute hundreds of times. It stops once it has copied 16 items' worth of bytes.
