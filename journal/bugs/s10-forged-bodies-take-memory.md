# S10: strangers' forged bodies take several times the router's memory for bodies

**The memory is fixed. The wait at a router with few files is [open](#what-is-open).** A tester found both while attacking [the last fix of S8](s8-handshakes-and-forged-bodies.md).

**How it showed.** 4,000 TLS connections from one address each streamed a forged body of 1 MB, under a key's ID, and reconnected. The router reached 2.9 GB resident, where bodies may take 512 MiB. Trusted connections were unharmed.
It did so before that fix too. But with 8,000 it reached 0.6 to 0.8 GB before, and 2.1 to 2.9 GB after, since such strangers now keep their places for longer.

**Cause.** A heap profile showed 1,339 MiB of live buffers for bodies. Two kinds were in no budget, and Go lets garbage grow as large as what is live, so each counted twice.

- The budget counts a connection's memory as free once it has evicted it. But one that waited for a turn kept its buffer until the turn came, seconds later.
- Buffers that had been outgrown or released were pooled by size, and a `sync.Pool` keeps them live for two collections. Bodies that grow together leave up to a whole budget's worth of each size behind.

An earlier attempt mended only the first, saw little change, and was left out.

**Fix.** Eviction for memory ends the wait for a turn. And the pool holds weak pointers, so a spare buffer is used again until the next collection, and is never live.
The same profile then showed 503 MiB of bodies, and about 190 MiB for the connections themselves. Garbage still doubles that.

A released router on two cores, RSA 2048, for 25 to 30 s. Each figure is one run's peak resident memory, in GB:

| forged bodies of 1 MB | before | after |
|---|---|---|
| 4,000 from one address | 2.7 | 1.6\* (2.2\* with only the first half of the fix) |
| the same, with 4,096 files | 3.0, 3.0 | 1.5 |
| the same, sent whole | 2.7 | 1.6\* |
| 4,000 of 16 MB, without TLS | 2.7 | 1.7\* |
| 8,000 from 250 addresses | 3.0 | 1.7 |
| 5,000 from 1,000 | 2.8, 3.0 | 1.8, 1.8 |
| 4,000 from 1,000 | 3.2 to 3.3, in four runs | 1.8 in all four |

\* With the first of the wrong guesses below still in.

**Cost.** None that shows in calm. With 32 clients that sent 40 KB to 2 MB each, a router answered 4,616 and 4,726 calls in 8 s, against 4,907 and 4,633, and collected as often.

In the last row's attack, turns are so far apart that an honest first request of 400 KB takes seconds to read, and may be the one that is refused for memory. That may now be more frequent.
Of 63 in each run, each from an address of its own, 3, 4, 0 and 2 were refused before, and 6, 4, 8 and 0 after. Of 21 that shared one further address, 4, 6, 6 and 3 were before, and 11, 9, 9 and 3 after.
No first request of 40 KB or less was refused or closed in any row, and no request on a trusted connection. Nor was one of 400 KB from an address of its own, in the other rows.

**Wrong guesses.**

- Waking those that are evicted for their *places* too. Strangers were then replaced faster, and beside 5,000 from 1,000 addresses, 21 and 18 of 63 honest first requests of 400 KB were refused, where none had been.
- Keeping a quarter of the slots from strangers, for the open part below. One address's flood then cost newcomers 0.5 s and not 9. But its connections were closed unread and came back at once, trusted reads took 190 ms and not 4,
  and beside 1,000 addresses nine in ten honest newcomers were closed unread, where all had been served late.

A node's rule for garbage, a fifth of what is live, should bring the peak to about 1 GB. It wasn't tried, since every router with many connections would collect more often. `GOGC` and `GOMEMLIMIT` work as usual.

**Tests.** `TestAStrangerThatIsEvictedForItsMemoryWaitsForNoTurn`, `TestAnEvictedBodyIsLetGoAndRefusedWithoutATurn`, `TestAPageThatIsEvictedWhileItWaitsForItsTurnIsNotServed` and `TestSpareBuffersDoNotOutliveACollection`
each fail without the fix. `TestSpareBuffersAreUsedAgain` holds the pool to its purpose.

## What is open

A router that may open under about 5,500 files has fewer slots than its 4,096 places for strangers. So a flood takes every slot before anybody waits in the lobby, and newcomers wait in the kernel's queue, which knows no addresses.
With 4,096 files, honest newcomers at other addresses waited 9 s in the median beside the first row's attack, with this fix or without. All were served. With 20,000 files they waited 20 ms.
The last fix of S8 lengthened that wait, from 1.9 s at most to 8.2 in the tester's runs. It was kept, since without it honest newcomers are evicted.

`TestOneAddressCannotKeepAnotherWaitingThoughFilesAreFew` shows it, and is marked as expected to fail.
At first no fix could have passed it, since it waited for nine connections in eight slots. It now waits for the newcomer itself, and passes if half of its slots are kept from strangers.

**Why it was left** (reasoned). To reach a newcomer in the kernel's queue, a router with no file to spare must close a connection that it hasn't read. It could close only those of an address that has most of the slots, and only so many a second,
which should avoid both harms of that wrong guess. But a load balancer's honest rush looks just the same. Such a router now serves all of that rush late, and would then close part of it.

**That fix was tried, and undone.** Strangers got at most half of the slots, and the marked test passed. But a newcomer at the flood's own address, as every client behind a load balancer is, was then closed unanswered, and `TestOneClientCannotStopARouter` failed.
Being served late is the lesser harm.

**A second attempt was undone too.** It closed only the oldest waiting connections of the address that had most, once they had waited 250 ms. The marked test passed.
`e2e/scripts/access/one_address_takes_a_routers_files.py` then ran once with each build: 3,000 silent connections, at 512 files. An honest rush of 1,500 was served whole by both. But newcomers at another address waited 3.4 to 3.6 s, against 3.4 to 3.8 before,
and one of three at the flood's address was closed. The kernel's queue moves only as fast as connections are closed unread. One listening socket for each class of addresses would avoid that, and has not been tried.

## What an attack on the fix found

No body or answer was lost or mixed up. But beside 3,000 stalling strangers at 1,000 addresses, 6% of honest first requests of 17 to 390 KB were refused for memory, against 1% before. Evicted strangers now come back sooner (reasoned).
With 6,000 connections over TLS the router reached 2.0 GB, against 3.0.
