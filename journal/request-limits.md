# Every limit on a request

[Security](../docs/security.md) gives the few limits that an honest client may meet. This is the whole list as it was in 0.3, with what is not bounded yet. [Client limits](client-limits.md) has the reasons. The limits on responses have since been [replaced](room-for-answers.md).

## Signatures and revoked keys

The cluster's time is the one that most nodes agree on. A router that can't tell whether that or its own clock is right accepts a date that fits either.
A router that has yet to hear the cluster's time doesn't reject a date that looks wrong, but refuses it as `unreachable`, so that the client retries. Once it has, every answer carries a `Date` header, by which an SDK corrects its clock.

A revoked key stops working at a router as soon as that router hears from control. One that is cut off from control keeps the keys that it last had.
But control makes no change for a key from the moment that it is revoked, whichever router asks. Only what it has already set going is finished.
A revocation is confirmed once two nodes have recorded it, so that it outlasts the catalog. With fewer up, the key is revoked all the same, but the call gets a 503.

A signature doesn't hide a request, or stop whoever has seen it from sending it again for 15 minutes. The copy of a write or a change [has no second effect](../docs/retries.md#request-ids), but that of a read is answered. Unless you trust the network, start
routers with `--tls-cert FILE --tls-key FILE`. Their client port then speaks only TLS, version 1.2 or later.

## Limits of a key

A key may be given limits when it is made. They are on all the tables that its patterns match, with their global indexes, whoever made those, so keys with the same patterns share one count.
A call of that key which would add to a count and leave it over its limit gets a `LimitExceededException`, and has no effect. Other keys aren't held back by it.

| limit | counts | checked by |
|---|---|---|
| `Tables` | each from its creation until it is gone | `CreateTable`, `RestoreTableFromBackup` |
| `Budget` | their read and write budgets, added up. A lowered one counts in full until its table is `ACTIVE` again | those, and `UpdateTable` |
| `Partitions` | those that they have, and those that their budgets are about to split them into. An operator's split counts for at least a minute from its call | those, turning `heatsink:reshape` on, and `SplitPartition`, which for such a key needs control |

For a key with a limit on partitions, a change of budgets or of `heatsink:reshape` may wait a second or two until the table has split for the last one. It gets a 500 after 15 s, as when a partition has no leader.
**Splits for heat or size are never refused for a key's limit**, since that would cost bystanders. They count against the key's next call.
A deleted table counts until the nodes that are up have dropped it, and for 30 s at most. A call that only such tables stand in the way of waits for that, which usually takes milliseconds. If it runs out of time, it gets a 503.
A key with `admin` on `*` can't be limited, since it could make itself another.

**Every key's changes to tables and backups are paced by the bytes that they write to the catalog and to the table's partitions**: 4 MiB a second, after a first 16 MiB. A change rewrites its table's whole description, which
is under 1 KB for a small table and 76 KB with the largest tags. The excess gets a `LimitExceededException`, has no effect, and can be retried. `RevokeAccessKey` is never refused for this.

## The audit log

These lines of a router's log have the attribute `audit`. `by` is the access key, and `from` is the client's address, or its load balancer's.

| `audit` | for | with |
|---|---|---|
| `change` | every call that changed a table, its tags or partitions, a backup, a node or a key, or may have | `call`, `table`, `outcome` (`done` or `unknown`), and the whole `request` as it was decoded. One of over 128 KiB is rejected. If the `Keys` of a `PrepareTable` take over 64 KiB, their number and their SHA-256 stand for them |
| `key`, `session` | a new access key; a login to the console | the new key's `id` |
| `signature`, `login` | a call without a good signature; a failed login | `why`. `by` is empty unless there is such a key, since anything else may be a secret in the wrong field |
| `denied` | a call beyond its key's rights, or beyond a limit | `why` |

Each of the last three kinds gets 20 lines at once, and then one a second. `skipped` counts those left out since the line before.
A change is logged when its call ends, so a router that crashes just then logs nothing. Reads and writes of items aren't logged.

## Limits of the client port

| limit | past it |
|---|---|
| a body of 16 MiB | rejected, with status 413 |
| 16 KiB of headers, in 128 lines; no trailers | rejected |
| 16,384 JSON values in a call that isn't for items, or as many entries in all the lists and maps of parameters in one that is, or in one action of a transaction | a `ValidationException` |
| 30 s to send a request | status 408, and the connection is closed |
| 30 s to take a response; 5 minutes idle, or 30 s if it has sent no signed request | the connection is closed |
| 512 MiB of bodies over 16 KiB, held at once | those that have held the most for the longest without arriving whole are refused as `busy`, and their connections closed |
| 256 MiB of those for requests whose signatures have been checked. An access key may hold seven times what it leaves free: 224 MiB if it is alone, which is about 450 writes of 400 KB | that key's next large request is refused as `busy`, and has no effect |
| 256 MiB of responses over 16 KiB, not yet taken | likewise, those connections are closed. The requests were served |
| half of that, for pages of `Query` and `Scan` that wait for another read or for the budget | the page is refused as `busy` |
| 64 MiB of pages that were refused, kept for their retries | the oldest are dropped, and their retries begin afresh |
| a quarter of the router's cores, for connections that have yet to send a signed request, pages of the console, and pipelined requests | they take fair turns, address by address. A connection that has begun goes before those that haven't, and those that have had an answer already come last |
| 64 calls of one kind that aren't for items, for each access key (512 of `CreateTable` or `DeleteTable`; 8 of `DescribePartitions`, `LocateKeys` or `DescribeHeat`) | 4,096 more wait for up to 5 s. The rest are refused as `busy`, and have no effect |
| 32 MiB of bodies over 16 KiB, in one key's calls that aren't for items | the new call is refused as `busy` |
| half the router's cores, for costly work: a body or a reply over 16 KiB, a batch of about 30 items or more, expressions that fill in that much | such requests take fair turns, table by table, and are refused as `busy` after a second. A write whose large response gets no turn is unknown. Others go on |
| 2 MiB a second of one table's costly requests that leaders refuse as `table-budget` (an item of a batch counts as 512 bytes more) | the router refuses that table's costly reads, or writes, itself, in the same way, each after 20 ms. Its small requests go on |
| 4 batches of about 30 items or more on their way at a time, while the router also has calls for one item | the others wait their turn, table by table. That still allows at least 80,000 items a second |
| 2 MiB a second of one table's writes that come to over 1 MiB with their expressions' values | further such writes are refused as `busy`, each after 250 ms |
| 65,536 connections, or the limit on open files less a quarter (at most 4,096) | the new one is served. Those silent longest are refused as `busy` and closed, first any that never sent a signed request |
| 4,096 connections that have yet to send a signed request | the same, among those. Each is spared for half a second, and while it waits for any of its first 32 turns, until it has had an answer; and all are while 256 wait for their first, unless a newcomer from another address needs a place. Newer ones wait unread meanwhile, and are let in fairly by address. If they take all the connections, the newest from the address that has most waiting is closed unread |
| a body over 16 KiB, with an access key that the router doesn't know | it isn't read while the router waits to hear of the key: 200 to 400 ms, or up to 2 s if control is slow to answer. At most 1,024 requests wait so long, of any size. More get a 503 after 250 ms, if no answer has come. That wait is part of the request's 5 seconds |
| 48 KiB of answers to TLS key updates that the client doesn't read | the connection is closed |
| `--client-connections` from one address | a new one gets status 429, and is closed. Over TLS it is only closed |

## Limits of the other ports

| port | connections | of which without a certificate yet | each of those may send | and stay |
|---|---|---|---|---|
| a node's, and each of control's two | half the limit on open files | 2,048, or an eighth of that limit | 16 KiB | 10 s |
| `--metrics` | 1,024, or an eighth of that limit | all | 4 KiB, in one request | 30 s; 10 minutes with `--pprof` |

At a limit the oldest connection without a certificate is closed, once it has had 100 ms, and the new one is let in. A member's connection is never closed for a newcomer.
Metrics are gathered at most 50 times a second, and scrapes that come together share the result. They are served as plain text, uncompressed.

## What bounds each kind of request

Work is charged to whoever causes it, takes its turn, and is bounded before it is done. The sections above give the numbers.

At a router:

| request | charged to | bounded by | not bounded yet |
|---|---|---|---|
| a new connection, its TLS handshake, and all that it sends until a signature has been checked | its address | the limits on connections; turns on a quarter of the cores | Behind one address, as of a load balancer, honest newcomers wait among the strangers. Accepting a connection takes no turn |
| a page of the console, a login; a request that is sent before the last has been answered | its address, or the key that last signed on its connection | the same turns, one request a turn. A page has at most 16 KiB of body, and no `Range` | |
| a body over 16 KiB, until its signature has been checked | the key that last signed on its connection; strangers share a turn for each key that they name, and each size | the memory for bodies; the cores for costly work | Reading it takes no turn on a connection that has sent a signed request |
| `GetItem`, `PutItem`, `UpdateItem`, `DeleteItem` | its table, and its item's key | the budget and the ceiling; 4 s; the steps of its expressions; the cores for costly work; the memory for responses; its access key's share of the memory for bodies | |
| a replay of a write | its partition | the ceiling, as a read of the result; the cores for costly work | |
| `Query`, `Scan` | its table | the ceiling for each read, and the budget for the page; 1 MiB of items, 4 MiB of JSON, and the steps of its filter | |
| `TransactGetItems`, `TransactWriteItems` | each item's table | as for single items; 100 of them; 4 MB; 32 MiB of JSON | Releasing a lock costs no units |
| `BatchGetItem`, `BatchWriteItem` | each item's table | as for single items; 100 or 25 of them; 32 MiB of JSON | The search for a refused item's ID costs no units. A node makes only so many at once |
| any of those on a table that the router doesn't know, or that doesn't exist | its access key | 1,024 at a time for a key, and 4,096 names for the router | |
| `DescribePartitions`, `LocateKeys`, `DescribeHeat` | its access key | 8 of each at a time; 15 s | |
| every other call about tables, tags, backups, partitions, nodes and keys, and the console's | its access key | 64 of each kind at a time, or 512 that make or delete tables; 32 MiB of bodies; 16,384 JSON values; 15 s; [the key's limits](#limits-of-a-key) | How often a key makes those that only read, or that are rejected |
| `/metrics`, `/healthz`, `/readyz` | nobody | [the limits of that port](#limits-of-the-other-ports) | |

Each kind of call has turns of its own, so no flood makes `RevokeAccessKey` wait at a router. A call that is waiting there when its key is revoked is never made.

At control, which takes calls only from the cluster's own certificates:

| call | from | bounded by | not bounded yet |
|---|---|---|---|
| a survey of a table's partitions, also as a step of `MergePartitions` | routers | each key's turns at each router; 32 at a time, of at most half a second each | Keys don't take turns for those 32 |
| every other call about tables, backups, nodes and keys, `ListTables` and `DescribeCluster` among them | routers | each key's turns at each router | There is no total, so what a key has in hand grows with the number of routers |
| `GetRoutes` | routers | each router's 4,096 names; about 4,096 partitions in an answer | |
| `Watch` | routers | one for each router, at most every 50 ms | |
| `Report`, `ReportMember` | nodes, routers, control | one at a time from each | Control relies on its members for this and the two above |
| `Relay` | control, for a router that the elected process has stopped answering | the bounds of the call that it carries, which may come by way of each other process | |
| `TrustDisk`; the catalog's own calls | the operator's certificate; control | | Only the certificate bounds them |
