# Room for answers

**The problem.** A router counted an answer only once it was made, and at 256 MiB closed the connections that had held the most for the longest. That rule came from request bodies, where it is right: an evicted client is told `busy`. An answer that has begun has no way to say so ([D1007](bugs/d1007-large-answers-are-cut-short.md)). Pages that waited had a second rule, at half the limit, with no shares ([H1001](bugs/h1001-slow-readers-stop-every-page.md)).

**The design.** `httpd` no longer counts answers, and only says when one has gone. `dynamo/room.go` has one ledger of 512 MiB, and every answer over 16 KiB passes it before its first byte is sent. Nothing is taken back. A claim may grow while

    (what its key holds + 3 × what its table holds) / 4  ≤  what is left free

and one of over 1 MiB leaves 64 MiB more, and a smaller batch 32 ([H1320](bugs/h1320-slow-batches-shut-out-single-items.md)). So one key on one table stops at 224 MiB of large answers, 240 of batches and 256 MiB in all, which was the old limit, and one key on any number of tables at four fifths of the room.

| with no room | |
|---|---|
| `BatchGetItem` | returns what fits, and the rest as `UnprocessedKeys` |
| `GetRecords` | ends its page early |
| `Query`, `Scan` | `busy`, since where a page ends mustn't depend on load. A retry continues it |
| any other read, a page of the console | `busy` |
| a write or a change | unknown, as when its answer gets no turn. A retry under its ID gets the answer |

## Options

Only the last was built. The rest were reasoned.

- **Evict only clients that have stalled.** A client that pauses for two seconds is within its 30, and one that reads a byte a second would pass for live.
- **Reserve the worst case before each read.** That is 40 MB for 100 keys, so six batches of tiny items would fill a table's share, and each `GetItem` would take a lock.
- **Wait for room.** The nodes' replies would be held meanwhile, which is the same memory.
- **Separate limits for keys and tables.** A key that is at its limit would then have nothing for its idle tables, and many deployments have one key. The mean always leaves some to a claim that differs in either.
- **Claim as the answer is made, and before reading once a table is short** (chosen). The first batch that is cut short records its bytes for each key. Later ones reserve by that, and don't send the keys that won't fit. The figure is dropped when the table holds nothing, or a batch proves it twice too high. In the test, 20 slow batches of 40 items read fewer than 40 in vain.

## Numbers

Twelve readers of 20 MB batches at 10 MB a second: four were cut short before, and none now. Beside four slow readers, another table's 30 pages were all refused before, and are all served. A small answer takes no lock and no allocation. `BenchmarkDoor` on a shared machine, three runs each: `GetItem` 31.6 to 35.3 µs before and 29.9 to 35.3 after; `PutItem` 71 to 110 and 88 to 116, which is within that machine's noise.

## What is left

- A client that never reads keeps its room for 30 s. It costs its own key and table their large answers for so long.
- Greedy tenants that arrive one after another each take half of what is left, so the fifth finds little until the first's answers end. They then settle at equal shares.
- The nodes' replies aren't in the ledger until a table is short. The lanes' backlog bounds those that wait to be made into JSON.
- A page or a single item is read before its size is known, so one that finds no room may have cost its units.
- An answer is still cut short when a router is killed, as `dev` does 15 s after it asks one to stop, or when it is out of connections and all of those are taking answers.
