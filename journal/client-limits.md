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
- Nothing bounds the CPU that strangers' TLS handshakes take, or the kernel's buffers for their sockets. A flood that overflows the kernel's queue of new connections delays honest ones too.

## The same faults by new paths

That round mended the ways that had been found, and not the rule. With no key at all, on real processes (6 cores):

| what strangers do | before | now |
|---|---|---|
| 6,000 connections, each with 2,200 empty header fields and a body that never comes | the router held 3,175 MB | 221 MB |
| The same names in one `Trailer` field. We found this by asking what else `net/http` makes a map of | 4,396 MB, after the first | 247 MB |
| 600 connections send 1 MiB under an unknown key, which was kept for 250 ms in case the key was new | an honest write of 70 KB was refused | none of 20 |
| More idle connections to `--metrics` than the process has files | it answered nothing, and could open no file | it serves, with under half its files open |
| TLS key updates whose answers are never read. This needs one signed request first, which may be a captured one | still accepted after 4.6 million, in a test of `httpd` | closed |

The rule now is that **every port bounds its connections, and what each may send and how long it may stay until it has authenticated**. A parser can then hold only a multiple of those bytes.
[`sys/listen`](../internal/sys/listen) does that for all ports but the client port, whose server already knew its connections, and gained a limit on strangers.

| option | verdict |
|---|---|
| `netutil.LimitListener` | It stops accepting at the limit, so the port belongs to whoever filled it. Reasoned |
| Timeouts alone | gRPC's handshakes had 3 s, and strangers still took all of a node's files in that time |
| Close the oldest stranger at once | Built first. With 128 places and strangers that reconnect without a pause, an honest scrape was closed before it was answered |
| **Close the oldest once it has had 100 ms** | Kept. Newer ones wait in the kernel's queue, in order |

Rejecting `Trailer` after `net/http` had read it still left the router at 347 MB of garbage with 2,000 connections, against 147 MB when it is rejected before.

## Two sieges that took a router's cores

Two end-to-end tests failed under the race detector, which makes a router 10 to 30 times slower: on 8 cores, 3 runs of 4 and 3 of 4. In both, ordinary requests through the besieged router took up to 5 s, and its window then refused them as `busy`.
Our first guess was that the window was at fault, for holding the router's own stalls against a node. Discounting them ([a patch](../experiments/lateness/discount-own-stalls.patch)) cured nothing. The stalls were the fault: each siege had found costly work that took no turns.

**Responses that got no turn were written anyway.** Costly work takes turns on half of the cores. But a response that had waited a second went ahead without one, since it had been paid for. So just when there was too much work, all of it began at once: here, 200 responses of 2 MB.
Now a read waits for its turn until its deadline, and is then refused. A write's response still goes ahead then, since it may be all that tells of the write.

That left the 200 responses too slow for the test's purpose: 93 were made in 4 s. An item of 15,000 numbers such as `1e125` is stored in 75 KB and written as 2 MB, and the buffer had been sized by the former.
Growing it took 12.8 ms, and writing into one that fits 0.55 ms. The item now says how much room it needs. The 200 take 144 ms (316 with only the first change), and 2.2 s under the race detector.

**A body was read before its key was looked up.** 600 senders with an unknown key had the router read and drop a megabyte each, four times a second.
Now the key of a large request is settled from its head. That also removed a refusal: a client whose key was a moment old had to send a large request twice.
The body of a rejected request is still read and thrown away, so that its client sees the reason. A stranger who knows a key's ID, which is no secret, still has its body read, and its signature checked in turn.
