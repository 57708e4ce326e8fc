# One client could stop a router

## The problem

Three ways were found on real processes, and `TestOneClientCannotStopARouter` repeats them, with a fourth. Against the old front door:

| what one client does | what happened |
|---|---|
| A `CreateTable` of 16 MB of empty `AttributeDefinitions` | 20 s of work, for an error that listed 10,485,763 violations. A read-only key could send it too |
| Opens idle connections up to the limit on open files, with no key | `accept` failed, and the router exited |
| 210 unfinished bodies, wrongly signed | They held the whole budget for large bodies, and an honest write of 70 KB was refused |
| Asks for responses of 2 MB and reads none | Each was held for 30 s, and nothing counted them |

Two of these had a limit. The fault was in who paid: **a limit that turns the newcomer away belongs to whoever reaches it first.**

## Whom to evict

Now the newcomer is served and somebody else is told to go (`internal/router/httpd/roster.go`). The options were only reasoned:

| rule | why not, or why |
|---|---|
| A share for each IP address | Behind a load balancer every client has the same one |
| A share for each access key | A body's signature can't be checked until all of it has come, and key IDs aren't secret |
| Shorter timeouts | They hurt slow honest clients all the time, and an attacker reconnects |
| Memory: strangers first | An honest client's first request is a stranger's, so a client with a key could shut out all new ones |
| **Memory: most bytes × time spent waiting for the client** | Kept. An honest 70 KB arrives in a millisecond. To outrank it an attacker must send the whole budget about as fast |
| **Connections: longest silent, and strangers first once they hold an eighth** | Kept. Without the eighth, each new connection would evict the last before it could send anything |

A sixteenth of the limit is freed at a time, from a sorted copy of the list, so requests keep no list in order. They set no timers either: once a second
a patrol looks at every connection. Bodies and responses have separate budgets, or complete bodies that wait to be hashed could evict honest responses.
What may wait for that is a quarter of the bodies' budget, so the rest can always be freed.

The kernel would hold megabytes more for each client that doesn't read. `TCP_NOTSENT_LOWAT` makes that 64 KiB.

## Bodies that decode to far more

Calls other than for items use `encoding/json`, where `{}` becomes a struct and two error messages. Their values are now counted first, with no allocation, and 16,384 is the most.
A key that has the call's right on no table gets nothing decoded, and one for another table nothing but the table's name, unless the call is a batch or isn't for items.

We believed that calls for items were safe, since each list was limited to 4,096 entries. But lists nest: 4,096 conditions could each have 4,096 values. The count is now of all together.
`TestNoBodyTakesManyTimesItsSize` then found one more that we had not thought of: a set of a million one-letter strings allocated 25 times its size. All ten of its bodies now stay within 10 times.

## What is left

- A client with a key can make a connection trusted with one request. With enough of those it evicts others' idle connections, which costs each a refusal or a reconnection. `--client-connections` bounds that.
- A body that names an unknown key is held for 250 ms, in case the key is new, and can't be evicted meanwhile. At 2 GB a second that would fill the budget.
- The metrics port has no such defence. It shouldn't face clients.
