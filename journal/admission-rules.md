# Admission in detail

[Fairness](../docs/fairness.md) has the rules that protect a hot key's neighbours. This page covers what those rules meet in special cases: large items, pages, outages, and the other queues on a request's way.

## Other limits

A node is a limit too. Its level falls as [its network grows late](../docs/fairness.md#overload), so keys that come over 25 times a second, and the rest of their surge, are refused before anyone else is slowed. Slower ones are left to [routers' windows](../internal/fairness/doc.go).

Another limit bounds the work in flight, to a fifth of a second of a partition's throughput. Work that ends over 80 ms after its tokens
would have expired is paid for again, so that the end of a stall can't release both it and the table's savings. What those don't cover is repaid over the next 10 s.

## Large items

Tokens last 0.8 s, so an item can cost more than exist at one time, or than hot keys leave. That is taken to be so from a twentieth of a second of the budget on, unless its own key is hot. Its node then [gathers](../internal/fairness/budget/gather.go) them from all the table's hosts, whose leaders may mint an *advance*.
Every 10 s that hold the item must lack as much elsewhere. So a leader advances only what it has left unspent before, and withholds part of its slice after ([`ledger.go`](../internal/fairness/budget/ledger.go)).
It first logs a *pledge*, which binds its successors to withhold that share too, for the time that remains ([`large.go`](../internal/fairness/admission/large.go)).
A leader that resigns, or whose partition is merged, passes its savings on to the next ([`savings.go`](../internal/fairness/admission/savings.go)). Those of one that crashes are lost.
Advances leave what ordinary keys have lately used, a queue of large items is advanced little more than one would be, and hot keys leave some of the savings. While an ordinary key's item is short of tokens, hot keys get none.

A ceiling lends a large item what has overflowed from its bucket in the last second ([`ceiling.go`](../internal/fairness/budget/ceiling.go)), under the same pledge.

## Pages

A page of a `Query` or `Scan` takes one read or several, and each is charged to its partition's ceiling. The budget is charged once, for the whole page, as one large item ([`pages.go`](../internal/fairness/admission/pages.go)).
A small page that takes one read pays both together, and a small `Query` ranks as its key does. Other pages have the lowest watermark of a hot key, so they yield to ordinary requests, and they take each limit oldest first.
If hot keys keep a ceiling from filling, a page may take one read from its lower half every half second. No page begins while 30 s of the budget is waiting on its node. A key that comes over 25 times a second would leave nothing to save for a page, so it yields once pages have had nothing for 3 s. A crowd of slower hot keys that uses the whole budget keeps large pages out.

## Outages

- **A request is dated by when it arose**, so a backlog that arrives all at once makes no key hot. For 2 s after a request arrives that was held up for half a second, a key needs two more visits than usual to be hot.
- **A new leader knows the keys.** Routers stamp each request with its key's heat, and leaders send baselines [to their followers](../internal/fairness/admission/baselines.go) every 2 s and when they step down.
- **Keys take turns in a backlog.** Only the first read and the first write of each key keep their places by age. Its others queue as if they had come half a second from now.
- **Behind a backlog, a suspect waits as an ordinary key does**, if its item is small, its key isn't busy, and new demand is within the limits. That starts after half a second, or at once if the leader is under 3 s old.
- **Requests that were caught in an outage of over 2 s take only the tokens that later ones leave**, though they come before hot keys. If none are left they are refused as `busy`, and their retries are no evidence against their keys.
  A router that wakes from a pause counts all that it reads in the next second as caught in it.

## The other queues

Apart from [the wait for tokens](../docs/fairness.md#connection-pools), requests always wait in the same kind of fair queue ([`queue`](../internal/fairness/queue/queue.go)). *Flows* take turns by cost, and a hot key's costs count sixteenfold.
So a small request passes a large one, a flood delays only its own flow, and when the queue is full the longest hot flow loses.

| where | waiting for | a flow is | cost is |
|---|---|---|---|
| a router's [backlog](../internal/router/httpd/backlog.go) | an event loop | refusals, or requests of one size over 2 KiB | bytes |
| a router's [lanes](../internal/router/dynamo/lanes.go) | a core for costly work | a table | bytes |
| a router's [hold](../internal/router/routing/hold.go) | a leader | a key | requests |
| a router's [window](../internal/router/routing/window.go) | an overloaded node | a table; a key, if it is [ranked](../internal/fairness/doc.go) | bytes; times the units that the key has asked for |
| every [outbox](../internal/rpc/outbox/outbox.go) | the network | a table | bytes |
| a shard's [inbox](../internal/node/intake/requests.go) | its thread | a table | time, corrected afterwards |
| a [leader](../internal/node/shard/group_leadership.go) | its term to begin, or a transfer to end | a table | requests |
| the [executor](../internal/node/executor.go) | the disk, or a core for costly work | a table | time, corrected afterwards |
| [large writes](../internal/node/shard/request_bulk.go) | room in the log | a table | units |

A hot key's request waits at most 30 ms in any of them, once the key floods or its table is refusing, and is then refused. That includes waiting for a leader, so a stall fails a flood's requests where an ordinary key's are only late.
A write that has been sent may be in a log, so it is waited for. A router that has 16 of a hot key's writes under way, and has seen none finish for 30 ms, [refuses the next ones unsent](../internal/router/routing/flight.go).
For followers that have fallen silent, a key that comes over 25 times a second waits up to twice that, and a slower one as any other. The leader [first asks them](../internal/node/shard/request_impatience.go) whether only their disks are slow.

Any other request waits up to 4 s for a leader. So does an announced key's, until its own requests prove it hot. Until then routers don't shed it, and refuse it only while a link is full.

## What routers do with refusals

A router's event loops send ordinary requests on first, and write refusals with the time that is left.
If a write that it would shed may be a retry, the router first [asks the leader about its ID](../docs/retries.md). It sends each node one such request every 4 ms at most, with all the IDs that have gathered.
A table that is over its budget with no hot key has its batches and large requests refused at the router too, once the leaders have refused enough of them ([`waste.go`](../internal/router/dynamo/waste.go)).

## Mild keys, the reserve, and queues that don't drain

Mild keys are mostly those that turned steady too late for a baseline. They come at most 25 times a second, with items of up to 8 KiB, and together get at most half of what a node serves busy keys.

Within a hot key, the items that get a sixteenth or more of a key's requests pay first.
The others are mild, as long as they together ask for under four fifths of the key's share. All of a key's `Query`s count as one item.

To prevent starvation, a sixteenth of each limit is reserved for busy keys with small items, longest unserved first. The reserve is off when a node has more than 24 of them.

Two signs end [the waiting](../docs/fairness.md#connection-pools) early:

- **The queue of ordinary requests has grown for half a second**, or hasn't drained in 3 s. No key is to blame, so the limit serves what it can and refuses the rest.
- **The queue neither grows nor drains, and nobody is being refused.** The clients' pools of connections are then full, which hides the excess.
