# The protocol, and what the front door costs

All timings here are rough. They come from a 32-core Xeon that was running other work, often more than it had cores for.
Compare figures within a table, not between tables.

## Why DynamoDB's protocol

Tables with budgets, conditional writes and explicit throttling are DynamoDB's model, so its protocol has words for nearly all that we
need. It brings SDKs in every language, with retries and back-off, and a public test suite. Best of all, the SDKs already repeat one random ID
on each retry of a call, so writes are at most once with no change to the application.

The price is HTTP/1.1, JSON and a SHA-256 signature on every request, refused ones too. A gRPC protocol of our own would have cost less
and needed a client library for each language. That was only reasoned, not built.

## HTTP

A stub that checked a signature and decoded and encoded JSON, saturated on four cores:

| stack | CPU a request |
|---|---|
| `net/http`, `encoding/json` | 34–38 µs |
| `net/http`, `sonic` | 26–33 µs |
| `fasthttp`, `sonic` | 15–17 µs |

So it is `fasthttp`. Its buffers are reused, which means nothing given to the router may point into a request.

## Finding the key without decoding the item

When a tournament opens, most of what a router does is refuse. To refuse it needs the caller, the table and the key, and nothing else.
`experiments/envelope` times ways to find those in a `PutItem` (medians of three):

| way | 353 bytes | 4,847 bytes | allocations |
|---|---|---|---|
| `encoding/json`, whole item | 6.1 µs | 73 µs | 32, 281 |
| `encoding/json`, values left raw | 5.4 µs | 65 µs | 26, 215 |
| `sonic`, whole item | 1.2 µs | 16 µs | 10, 79 |
| `sonic`, values left raw | 1.2 µs | 17 µs | 10, 79 |
| `jx`, skipping values | 1.0 µs | 8.7 µs | 2, 2 |

The obvious plan, a struct with `json.RawMessage` fields, saves next to nothing with either library. We took `jx`, and dropped `sonic`, which the design had named:
items are translated straight to their binary form, so no struct is ever wanted. Calls about tables are rare, and use `encoding/json`.

A request's parameters are kept as slices of its body and decoded when asked for. That gave one thing for free: whatever nobody asked for is a feature that we lack,
and is rejected by name. No list of unsupported parameters has to follow DynamoDB's.

`BenchmarkDoor` times everything between the socket and the router, on one core:

| request | served | shed |
|---|---|---|
| `GetItem` | 8.5 µs | 6.3 µs |
| `PutItem`, 350 bytes | 11.6 µs | 7.5 µs |
| `PutItem`, 4.8 KB | 62 µs | 23 µs |

**The wrong guess** was that decoding would be most of the cost, and shedding early would save most of it. For small items it saves a quarter to a third.
The profile is flat: a quarter HTTP, a quarter signature, a third the call itself. Shedding before the signature would save more, but then a stranger could
learn which keys are hot, and swell the count of shed requests that leaders go by.

What makes a refusal cheap is that it goes no further. With real processes (one router and three nodes, two cores each; 256 callers; 70% strong reads; three runs of 4 s):

| load | router, a request | nodes |
|---|---|---|
| served, 10,000 keys, no limit in the way | 36–38 µs | 86–89 µs a request |
| one key: 495 served and 66,000–93,000 refused a second | 17–19 µs | 0.52–0.57 cores |
| one key: 420 served a second, none refused | | 0.52–0.54 cores |

A refusal costs the router about 15% of what a served request costs the cluster, and the nodes nothing that this could measure. That is with one router.

## Huge bodies

By default `fasthttp` allocates whatever `Content-Length` says, so a header could take 16 MiB. We stream bodies instead, grow the buffer as bytes arrive,
and charge large ones to one budget. That bounded memory, the tests passed, and we thought that huge bodies were dealt with.

They weren't. Eight clients with a valid key sent 15 MiB items, all duly rejected, to a router with two cores, while a bystander made one small request after another:

| the eight send | bystander's p50 and p99, before | after (two runs) |
|---|---|---|
| nothing | 1.1 ms, 5 ms | 1.1 ms, 5 ms |
| one long string | 185 ms, 272 ms | 1.3 ms, 27–29 ms |
| a set of four million numbers | 341 ms, 749 ms | 1.0 ms, 11–14 ms |

Each large request computes for many of Go's 10 ms time slices, and a small one queued behind all eight at each of its hops. Now large bodies take turns on
half the cores, and huge ones on one (`internal/router/dynamo/lanes.go`), and an item's translation stops at 2 MiB, where it used to sort the whole set first.
The p99 is still several times calm. We suspect the copying and collecting of the buffers, which happen outside the lanes, but have not shown it.

Reading the code for other ways to multiply a request found one: an expression of 4 KB can name one large value a thousand times, and compiling copies each use.
The parser now counts them.

## An unknown item in a batch

`BatchWriteItem` can say only two things of an item: written, or unprocessed. Clients send unprocessed items in a new call, with a new ID, so that word is a
promise that the item was never written. An unknown outcome therefore fails the whole call, and the SDK repeats it under the same ID.

That isn't enough. The repeat may find the item's key hot, and be refused before anyone looks up the ID. Calling it unprocessed then would write it twice, perhaps over
somebody's later write. The SDKs number their attempts in a header, so on any but the first we try a refused item for another second, and then fail the call as unknown again.
The cost is that a hot key can hold up a batch that has already failed once. `TestAnUnknownItemIsNeverCalledUnprocessed` tells the story.

## A Scan with no key to stop at

A page's position is its last item's key. A table with a large budget and few items is mostly empty partitions, each costing a read, and a page can be refused
before it has met any item. Failing the call would start from the same place next time, and on a small budget might never get through. Such a page
ends with a position that holds only a hash. Applications pass the position back unread, so we expect none to notice. ([Some did.](bugs/d34-mappers-trim-the-position.md))

## Clocks

The signature's date is the only use that the door makes of the wall clock; deadlines are monotonic. A router whose clock jumps rejects requests, with no effect, and can't give a wrong answer.
The error is worded as DynamoDB words it, and has a `Date` header, which is what SDKs go by to correct for skew. We have not tried that with each of them.

## A table that is made again

Routers hear of a deletion from control, a moment late. A request for the old table learns of it sooner, from the old table's nodes. But one that didn't fit the old key schema
never reached them, so a table that had been made again with another key was `ACTIVE` while other routers rejected its writes, in 57 of 60 tries.

A router now sends a probe to one of the table's partitions before it rejects a request for its key. The other ways were only reasoned. Asking control would put it on the path of requests, where any
client with a wrong key could load it. Holding the name until every router has heard would let one paused router block it.
