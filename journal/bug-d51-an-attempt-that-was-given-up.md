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

### The rules

1. **A router sends a write only while its client waits.** It asks the kernel each time that the write is about to leave. The event loop's flag won't do, since after a pause the write can leave before the loop has run.
2. **A leader takes that word only if it is new enough.** Every batch already echoes the node's latest stamp, and the router looked for its clients after it had heard that stamp. So the leader knows a time on its own clock after which the client still waited.
   That time must be later than its own last answer that the ID was unseen, and than the start of its leadership, before which another leader may have said so. If it isn't, the leader answers "send it again", and rule 1 applies once more. No two clocks are compared.
3. **A leader refuses an attempt that is older than its answer.** Routers say how long they have had a write, and the node adds its time in sockets and queues. This needs no hang-up, so it also works behind a proxy that hides one.
4. **A leader that loses a range answers that range's writes at once**, even those that a job has. Otherwise one could outlast another leader's whole term, and be logged when the first led again.

Rule 2 is what makes bounded memory safe. A shard remembers its last 65,000 to 130,000 answers, and treats the time of the last one that it forgot as an answer about every ID.
Forgetting, a failover and a merge therefore cost some writes a round trip, and refuse none. A split costs nothing, since the memory is the shard's. The first write on a new stream is sent twice, since it has no stamp to echo.
A storm costs the leader one insertion into a map for each ID that it is asked about, and no message. By itself that takes 130 ns, or 1.3 ms a second at 10,000 refusals a second.
Each write costs its router one system call of 430 ns. During a storm it also costs its leader a hash and a lookup, of 330 ns. These figures are rough, and we didn't time a whole storm again.

### The options

Only the last was built, and the others were reasoned.

| option | |
|---|---|
| Answer checked writes with a 503 for 4 s after each election | It misses a paused router, and would hide `hot-key` after every split. |
| A new leader refuses every attempt that is older than its term | That is every bystander that a router has held through the failover. |
| A Bloom filter of the IDs called unseen | Its errors would refuse bystanders, and most often in a storm. |
| Order attempts by the SDK's count, or by their signatures' dates | A client with its own IDs sends no count, and dates are to the second. |
| Log a bar for each throttled retry, or the IDs of each inquiry | The next leader would know them, with no need for a hang-up. But each refusal would wait for a sync on two nodes, and a storm would become one between the nodes. |
| **The four rules** | Chosen. |

### What each rule gains

`TestSeedsWithClientsThatHangUp` adds routers that pause for up to 5 s, and clients that wait 20 to 400 ms, to the simulation's other faults. The checker used to excuse any attempt that got no answer, and no longer does.
These are 40 seeds, with about 3,000 hang-ups each, before rule 4 took the place of a second check before the log.

| rules | seeds that stored a throttled write | such writes |
|---|--:|--:|
| none | 37 | 420 |
| 3 alone | 33 | 155 |
| 1 alone | 1 | 1 |
| 1 and 3 | 0 | 0 |
| 1 and 2 | 0 | 0 |
| all | 0 | 0 |

We had guessed that rule 3 "would cover most", and that rule 1 was the weak one. But a router that was paused can't tell how long a request has lain in its socket.

`TestAnImpatientClientsThrottledWriteWasNotStored` does the same to real processes, with the SDK for Go and 300 ms for each attempt, while leaders and routers are killed and paused.
Without rules 1 to 3, 22 of its 1,401 throttled writes were stored, and with them none of 1,378. Its first version found only one, since the surge's other writes left no tokens for the late attempts. It now has a lull as each fault ends.

### The limit

Suppose that a proxy holds an attempt back until its retry has been throttled, and then delivers it on a connection that it keeps open. With the client's own ID, and within one second, it has the same bytes as a further retry, which must be served.
No store can tell the two apart. So the promise has to rest on the hang-up reaching the router.

Where it doesn't, rule 3 still stops an attempt that the router knows it had before the answer, as long as the same node leads and remembers. Logging the IDs would extend that to the next leader, at the price in the table above, and would still leave the first case.
