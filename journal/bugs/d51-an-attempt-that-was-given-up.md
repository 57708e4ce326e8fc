# D51, D52: an attempt that its client has given up

[The fix of D43](d43-throttled-but-stored.md) promises that a retry isn't throttled if an earlier attempt took effect. It was built for attempts that were answered as unknown, which can't be logged afterwards.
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

## When the hang-up is hidden (fixed)

Behind a proxy that doesn't pass hang-ups on, only rule 3 was left, and we had called its gaps a limit. Most of them were bugs:

- A new leader knew nothing of its predecessor's answers.
- A paused router guessed how long a request had lain in its socket, and guessed nothing if it had been idle.
- An attempt that the proxy held back looked new, though its count or date showed otherwise.

`TestSeedsBehindAProxyThatHidesHangUps` tells routers of no hang-up, and holds one SDK attempt in ten back for up to 5 s. All of 40 seeds stored a throttled write, 877 in all. Now none does.

### The rule

A leader's answer that an ID is unseen, its *denial*, is a promise. So it is **logged before it is given**, and filed under the write's hash like any other data. It then survives elections, restarts, moves, splits and merges with no code for each.
It records the retry's signed second and its SDK's count. An attempt is refused if those show that it is the earlier one, or if it had reached its router's machine before the denial.
The kernel says when that was (`TCP_INFO`), so a pause hides nothing. Such a refusal is a 503, and a client that is still there simply retries.

Three things keep a storm cheap:

- One entry carries all the denials since the last, at 9 bytes each, and one record holds all that it has of a key. The entry goes with the partition's next writes, and shares their messages and their sync. It also replaces [the round of heartbeats](d80-a-deposed-leader-denies-a-write.md). With no writes it goes alone, every 15 ms at most.
- The shard's memory still answers first. The record is read only for an attempt that is older than that memory, by its age or date. For right clocks that ends 3 s after a change of leaders.
- A partition keeps two volumes of 65,536 denials, and drops the older whole.

| option (only the last was built) | why not |
|---|---|
| Log only which keys have denials, and have a new leader refuse their old attempts | In a table that is over its budget that is every key. A hot key's writes that are in doubt would end as unknown |
| Log only the latest date that was denied, and refuse what is signed earlier | It shuts out every client with a slow clock, and one fast clock shuts out all the others |
| Send denials to the followers' memory, with the heartbeats or the log | The next leader may be the follower that missed them, or one that has restarted or just joined |
| Throttle a retry only if all earlier attempts are known to have been refused | Shed first attempts would have to be reported. It can't work for an application's own ID, and after each move a hot key would get 503s |
| A bar for each denial | About 45 bytes for half an hour, which no budget bounds: 8 GB at 100,000 a second |
| **Denials in blocks, in bounded volumes** | Chosen |

### What it costs

One key with a budget of 200 got 5,000 writes a second, each with its own ID, so that every refusal was checked. Three nodes, two routers and the client shared two cores of a busy machine, so the figures are rough.

| three alternating runs | before | after |
|---|--:|--:|
| the nodes' CPU at 200 writes a second, ms a second | 398, 516, 414 | 398, 446, 428 |
| and in the storm | 445, 481, 511 | 439, 418, 396 |
| the routers' CPU at 200 writes a second | 80, 102, 84 | 106, 112, 114 |
| and in the storm | 343, 363, 385 | 377, 359, 349 |
| a refusal's median time, ms | 6.9, 7.5, 7.6 | 8.7, 8.8, 8.4 |
| its p99 | 15, 16, 20 | 21, 24, 20 |

Each write costs its router one more system call, which takes 0.6 µs by itself, and so doesn't explain the third row. A storm over very many keys writes a record for each denial, and was not timed.

A checked refusal now waits for a sync. If the followers answer but their disks take 90 ms, or if the disks are full, it is a 503 at once.

**Wrong guess.** We first meant to keep denials only in memory, and to refuse old attempts on a leader that had just restarted or joined. Each such case needed a rule, and each rule refused some bystander. Filing them with the data was less code.

## Two attempts in one second (fixed)

An independent tester of the promises held back one of two attempts that had the same ID and date, until the other was throttled. 15 of 80 were then stored.
We had argued that such an attempt has the same bytes as a further retry, which must be served. But it needn't be: a retry can be throttled again.

So a denial now stops every attempt of its second, unless a count shows that one to be later. Under an application's own ID, that takes a higher count of the same SDK call, so the leader remembers three bytes of the invocation ID.
The inquiry also tells the leader why the write is throttled, and the leader gives the same reason again. A 503 would have hidden `hot-key` from every prompt retry. A later leader has only the date and the count, and says `busy`.

**Cost.** An application that retries by itself loses the rest of that second. **Test:** `TestAnAttemptOfTheThrottledOnesSecondIsServedOnlyIfItIsSurelyLater`.

## The limit

Two cases remain, and in both no hang-up reaches the router. Any store could escape them by never saying "throttled", so we assume one that does say it, and that serves new attempts.

1. **The earlier attempt reaches a router only after the retry was throttled, and has the later date.** The client's clock has gone back, and it has the same bytes as a further retry would have.
   The two histories look the same to the store, and in one it must serve the write. The same holds for an SDK's attempt that is dated over 2 s after its own retry, which looks like a client that has begun to count again.
   "After" is known to the kernel's tick, so to within 20 ms. A router that doesn't run on Linux knows only when it read the request.
2. **It comes after 65,536 other retries have been throttled in its partition.** Refusals cost no budget, so there can be any number while a signature lasts. A store with bounded room must then end in the same state for two different sets of denied IDs.
   Take an ID that is in only one of them. Its first attempt must be refused in one history, and is a new write from a slow clock in the other.
   If that attempt had been waiting inside the cluster, its age gives it away, and it is refused if its key still has any denial on record. Refusing it on any key would refuse bystanders that a failover has held up.

Neither is a proof that no fix is possible, as an independent tester has pointed out. A store could stop serving an ID once it was throttled, or refuse the slow clocks of a key whose denials it has dropped. Both cost service, and neither is built.

Until `heatsink upgrade --finish` reaches level 3, denials are not logged, and bind only the leader that gave them.

An independent tester of refusals judged the limit proven only for an application's own ID in case 1: an SDK's count could decide at any date, and in case 2 a 503 for attempts dated no later than the newest dropped denial would cost only availability.

## How it ended

**Under an SDK's ID the count now decides at any date.** The rule had allowed a clock to go back by 2 s, and took a larger step for a client that had begun to count again. But an SDK takes a new ID for each call.

The rule was one line. The work was in finding such a denial on the disk, after a failover or a split, since a key's denials are in the order of their dates.

| option (only the last was built) | |
|---|---|
| Let the count decide only in the leader's memory | It would leave the same bug behind a failover |
| Read all the key's denials | Up to 1.2 MB for each write to a hot key |
| Build a filter when a leader takes over | It needs a job, and a rebuild at each merge and each turn of the volumes |
| **Give the denial of each second or later attempt a key of its own** | Chosen, from level 5. First attempts, and applications' own IDs, add none |

**Cost.** An SDK's write takes two more seeks, while its partition has denials that its leader doesn't remember. That was not timed by itself. A client that does count from 1 again under one `amz-sdk-invocation-id` gets 503s until it reaches the count that was throttled.

**What remains is a limit**, and is not counted as fixed: case 1 under an application's own ID or a transaction's token, and case 2. Refusing the first would refuse every honest retry. Refusing the second would let a storm shut out its neighbours' slow clocks. In both the write still applies at most once.

**Tests.** `TestADenialBindsEveryLaterLeader`, with a clock that is set back by minutes, and `TestUnderAnOwnIDALaterDateIsServedAfterADenialAndAppliesOnce` for the limit.
`TestADenialStopsAHeldAttemptUntilItIsDropped` shows case 2. [The challenge](../limits-challenged.md#d52) has what else was tried.
