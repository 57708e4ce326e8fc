# D51, D52: an attempt that its client has given up

[The fix of D43](bug-d43-throttled-but-stored.md) promises that a retry isn't throttled if an earlier attempt took effect. It was built for attempts that were answered as unknown, which can't be logged afterwards.
But a client also retries when its router dies, or when its own timeout for an attempt runs out. Then the first attempt is still alive.

## D51: it waits at the leader (fixed)

**How it showed.** Bursts of 150 writes came to a budget of 50, from clients that gave each attempt 300 ms. With no fault, 221 of the 493 writes that ended as throttled after such a timeout were in the table.
With no timeout, and a router killed in each burst, 3 of 17 were.

The first attempt stood in line for tokens, for up to 3 s. Its retry made the key look busy, and was refused. The inquiry looked only among admitted writes, so it found nothing.

| option | |
|---|---|
| Drop a router's waiting requests when its stream closes | It covers the killed router, but not the timeout (reasoned). |
| Let the inquiry look through admission's line too | That line can have 4,096 entries, and a write also waits for its leader, for room and for a look at its record (reasoned). |
| **List each write, by hash, from its arrival until its reply** | Chosen. It doesn't matter where it waits. A write pays one insertion into a map and one deletion, which we didn't time. |

The same two loads then gave 0 of 213 and 0 of 13. Those retries now get the result, or a 503.

## D52: it has yet to reach the leader (fixed)

With the same impatient clients, and leaders and routers killed and paused, 12 of 371 were still stored after D51's fix.
There a router was holding the first attempt through a failover, or was itself paused, and sent it after the leader had said that it hadn't seen the ID.
A client that waits the 5 s in which every attempt is answered meets this only if its router stalls for longer.

None of these was built:

| option | |
|---|---|
| A router sends nothing for a client that has hung up | Not every proxy passes that on, and the attempt may have just left. |
| The leader remembers for 4 s which IDs it called unseen, and refuses older attempts under them | It would cover most. But a storm would need a bound on that memory, and the next leader wouldn't have it. |
| Answer checked writes with a 503 for 4 s after each election | It misses a paused router, and would hide `hot-key` after every split. |
| Log a bar for each throttled retry | The only complete one, and a refusal would cost a write. It could be kept for the retries whose last attempt had no answer, if SDKs said which those are. |

`TestAnAttemptThatWasHeldUpIsNotStoredAfterItsRetryWasThrottled` shows it.
