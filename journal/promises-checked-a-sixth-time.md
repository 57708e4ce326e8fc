# The promises, checked from outside a sixth time

[The fifth check](promises-checked-a-fifth-time.md) came before indexes, transactions, announcements, combined writes, cells, seals and rolling upgrades. Most of those had since been tried alone, on the commit that added it, but never all on one build.
A tester that wrote none of the code listed the promises again, joined the earlier testers' programs into one, and added 17 scenarios.

**No run lost or doubled a write, gave a wrong item, broke a transaction or an index, or passed a budget or a ceiling. Promises of service still break, and two stated limits of a lost catalog were met.**

| commit | seeds | scenarios | runs | operations | outages of a member |
|---|---|--:|--:|--:|--:|
| f29d5ffe | 61001 to 61153 | 54 | 58 | 3,438,227 | 1,323 |

## The method

The program uses none of Heatsink's code, and is not in this repository. Every member is its own process, and most have their own network namespaces, so a cut loses packets. A power cut shuts down the member's own ext4 image, and so loses unsynced writes.
Clients retry, repeat and abandon their writes, and record each attempt with its times and its answer.

- **Items.** Each write stores its own name, and returns the item that it found. Counters carry their order with them, and Porcupine searches for the order of the other items. Pages, batches and restored backups enter as reads.
- **Transactions.** Each appends its number to a list in every item that it writes. The graph of their dependencies and of real time must have no cycle.
- **Indexes.** Every entry that is read must be a state that was written, and no older than one that was read before. At the end, each index must equal its table.
- **Service.** Every attempt for an ordinary key must be served, unless its router was out, its partition had no majority, or the machine itself stalled for 250 ms. There is no grace after a fault.

Three things had not been tried from outside before:

| scenario | result |
|---|---|
| Routers got SIGTERM 21 times under load, some while requests waited for paused nodes or were half sent | Every request that had been sent 50 ms before the signal was answered. Of 4,314 writes on bare connections, 187 met a closing connection, and none of those took effect. |
| Routers were killed 20 times in mid-transaction, twice with control down | 479 transactions were cut off. 153 of their items, 10 of them hot, then took over 0.3 s to read, and at most 1.2 s. Each transaction was stored once or not at all. |
| Five surges of 200 to 600 keys, at 3,000 requests a second through five routers, with a leader and a router killed | No bystander was refused in three runs, of which one was announced. In the run that had enough cores, no hot key waited half a second either. |

The rolling upgrade from 6f839f66, back, and forward again refused nothing. Build 2ebfe65 can't run beside this one, as the manual says, but rolling it all the same lost nothing. The folders and backups of c80e2ca and 2ebfe65 opened whole after `kill -9`.
**Those of d4b09e7 (0.1) don't open.** They were left untouched, and `import --from` copied every item.

## What is broken

Known issues were matched by their symptoms, and not traced.

| what | at f29d5ffe | known issue |
|---|---|---|
| Ordinary keys waited over 1.5 s as one node's link was narrowed to 60 or 200 kbit/s | 368 attempts in two scenarios, for up to 3.7 s; 3 were refused as `busy` | None, though [slow-nodes](slow-nodes.md) measured it. Slow nodes were seen to lead nothing only after 3.7 and 3.9 s |
| They waited 1.56 s when a node stopped hearing its peers | 2 attempts, on starved cores | F9 |
| Keys that turned steady as a surge began were throttled | 4 attempts | F6 |
| Hot keys waited over half a second to be refused | 1,975 refusals in 12 runs. Only 419, in 2 runs, were on a machine that seldom stalled | F10 |
| An acknowledged change of budget was undone. All nodes were cut from control when it was made, and all of control's folders were then emptied | once | [A stated limit](../docs/promises.md#where-the-promises-stop) |
| A revoked key listed the tables, as routers and an emptied control started together | once | The same |

## Can the check fail?

| planted bug | what the check found |
|---|---|
| `reads-pass-locks` | 24 breaches of the transactions' promise |
| `combined-results-unpatched` | 727 writes at two versions, and 4,991 replays with another result |
| `new-leader-forgets-changes` | 1,601 entries that went back, and both indexes differed from their table |
| `ack-before-sync` | **Nothing, at first.** Once the disks also stalled for 300 ms before losing power, 1,243 signs of lost writes |

We had guessed that cutting the power in mid-sync would be enough. Probably a quick disk ends its sync before the answer has reached the client. So a power cut with no stall says little of syncs.

## The check's own mistakes

Four alarms were false. The check was corrected for each, and no limit or load was changed.

- It expected items without a global index's key to be in that index, and it expected checksums from 0.2's routers. Both scenarios were run again, on new seeds.
- It left local indexes out of a write's price. Their prices are now unchecked.
- It took the documented exit of a node with damaged files for a crash.

Porcupine also ran out of time on six items that a crowd queried. Their pages are now checked in 128 samples, each with all the other operations.

## What these runs don't show

Most scenarios had two or three cores of a busy machine, which stalled ten times or more in 16 runs. A stall excuses attempts from the checks of service, so those runs say little of it, and some answers took 9 s in the worst. The checks of data excuse nothing.
Two more runs were stopped to free their cores, and gave no verdict. Each scenario had one seed or two, and none saw a request ID forgotten.

## The check after the last fixes

Another tester, which wrote none of the code either, repeated the check on new seeds and 32 cores. **Time ran out after eight minutes, so only 34 of 57 scenarios gave a verdict.** Each ran once.

| commit | seeds | scenarios | operations | outages of a member |
|---|---|--:|--:|--:|
| 5271c2a9 | among 71001 to 71057 | 34 | 2,234,658 | 923 |

There was no lost write, wrong item, broken transaction or wrong index. **Service broke:** 480 of 139,021 refusals of hot keys took over half a second (F10). One more alarm came from a hot key that was split off again just as an operator's merge returned. [The table below](#the-promises) has every verdict.

That alarm shows no wrong listing. In `tx-outages`, seed 71010, a merge was logged 2.4 s after a cut-off node had returned, and its call was answered 104 ms later. A listing asked for after that answer, and received within 7 ms, still had a partition that began at the boundary. The node's log explains it: 4 ms before the answer, it had split a hot key off again, at 749 units a second. That key's partition began one hash below the boundary, so the split fell in the same place. The check doesn't allow for this. It was neither changed nor run again, so the table still counts the case under promise 48. The other 2,656 checks of operators' calls passed. The slow refusals came in `chaos`, `router-stops` and `squeeze`, and were matched to F10 by their symptom.

On idle cores, `examples/tournament` ran once against `heatsink dev` at its default size. No call failed, the seats and the pool were right, and the four rounds had a p99 of 275, 186, 37 and 18 ms.

Three scenarios were new, and aimed at the latest changes. No planted bug has shown that they can fail.

| scenario | result |
|---|---|
| `tx-reads`: transactional reads at five times the budget race with transfers, while members fail | Every sum was right, and 869 reads saw transfers. Without faults, answered reads used only 68% of the budget, transfers' p99 rose from 9 to 22 ms, and 201 of 341 single reads of new keys were throttled, with a p99 of 2.2 s. |
| `backlogs`: a majority is lost again and again, and returns to as many as 9,000 waiting calls | Every attempt was answered, the slowest in 4.0 s. None was refused without the excuse of a fault. |
| `hot-retries`: retried writes to hot keys are throttled around 12 splits, most with a failure | 29,911 retried writes ended as throttled, 6,890 of them after an attempt in doubt. None of them was stored. |

These gave no verdict, so their last results are those of f29d5ffe, and a breach that they found then must be taken to stand: `beside-the-dead`, `calm`, `crammed`, `everything`, `full-disk`, `large`, `no-control`, `one-key`, `plugs`, `roll-forbidden@2ebfe65`, `router-dies`, `rules`, `seals`, `sets`, `shared`, `slow-needed`, `slow-node`, `storm`, `surge`, `surge-announced`, `tables`, `tx-backfill`, `tx-proxy`.

The machine never stalled, so no attempt was excused for that.

## The promises

| | promise | at f29d5ffe | at 5271c2a9 |
|--:|---|---|---|
| 1 | acknowledged writes survive | held in 47 runs | held in 27 runs |
| 2 | strong reads and writes are linearizable | held in 56 runs | held in 32 runs |
| 3 | reads return only what was written | held in 47 runs | held in 27 runs |
| 4 | a write applies at most once | held in 47 runs | held in 27 runs |
| 5 | a replay gets the first result | held in 33 runs | held in 21 runs |
| 6 | a misused request ID | held in 1 run | not checked |
| 7 | captured and future IDs (not forgotten ones) | held in 2 runs | held in 1 run |
| 8 | a refusal has no effect | held in 41 runs | held in 26 runs |
| 9 | faults and old or empty disks cost no answer | held in 9 runs | held in 11 runs |
| 10 | wrong clocks break nothing | not checked | not checked |
| 11 | splits and merges lose nothing | held in 3 runs | held in 2 runs |
| 12 | an answer within 5 s | held in 56 runs | held in 32 runs |
| 13 | answers have a documented form | held, but for [a false alarm](#the-checks-own-mistakes) | held in 32 runs |
| 14 | a refusal gives its true reason | held in 29 runs | held in 17 runs |
| 15 | DynamoDB's semantics | not checked | not checked |
| 16 | Query and Scan return each item once | held in 26 runs | held in 20 runs |
| 17 | consistent pages and batches are fresh | held in 30 runs | held in 22 runs |
| 18 | batch writes | held in 25 runs | held in 19 runs |
| 19 | shared reads | held in 1 run | not checked |
| 20 | time to live | held in 2 runs | held in 1 run |
| 21 | every router serves an ACTIVE table | held in 56 runs | held in 32 runs |
| 22 | a table made again starts empty | held in 57 runs | held in 33 runs |
| 23 | a backup holds one moment of each key | held in 7 runs | held in 5 runs |
| 24 | backups and restores finish | held in 10 runs | held in 7 runs |
| 25 | at most 110% of a budget | held in 56 runs | held in 32 runs |
| 26 | a changed budget binds | held in 3 runs | held in 2 runs |
| 27 | the ceiling | held in 54 runs | held in 31 runs |
| 28 | prices | held in 55 runs | held in 32 runs |
| 29 | idle capacity is borrowed | held in 2 runs | held in 1 run |
| 30 | no bystander is throttled | **broken** in 4 of 490,540 | held in 17 runs |
| 31 | no bystander is slowed | not checked | not checked |
| 32 | failover under a hot key | held in 1 run | not checked |
| 33 | hot keys are refused at once | **broken** in 1,975 of 411,257 | **broken** in 480 of 139,021 |
| 34 | a hot key is isolated, once | held in 1 run | not checked |
| 35 | pieces merge back | held in 1 run | not checked |
| 36 | a majority serves | **broken** in 3 of 490,540 | held in 17 runs |
| 37 | the cluster repairs itself | held in 58 runs | held in 34 runs |
| 38 | a restarted member counts at once | held in 1 run | not checked |
| 39 | processes start, and don't crash | held, but for a false alarm | held in 34 runs |
| 40 | requests need no control | held in 1 run | not checked |
| 41 | control forgets nothing | **broken** in 1 of 7,634 | held in 33 runs |
| 42 | one fault stops no key for 1.5 s | **broken** in 370 of 69,917 | held in 13 runs |
| 43 | a rolling restart refuses nothing | held in 2 runs | held in 2 runs |
| 44 | overload costs only the excess | held in 1 run | held in 1 run |
| 45 | production's size | not checked | not checked |
| 46 | full and damaged disks | held in 2 runs | held in 1 run |
| 47 | reboots, and trust-disks | held in 1 run | held in 1 run |
| 48 | the operator's calls agree | held in 49 runs | **broken** in 1 of 2,657 |
| 49 | zones, and new and drained nodes | not checked | not checked |
| 50 | folders and backups from 0.2 on open whole | held in 5 runs | held in 3 runs |
| 51 | a wrong signature is not served | held in 1 run | not checked |
| 52 | members' certificates | not checked | not checked |
| 53 | no client can stall a process | not checked | not checked |
| 54 | the audit log | not checked | not checked |
| 55 | status and metrics | not checked | not checked |
| 56 | dev, init and import | not checked | not checked |
| 57 | a change to a table applies once | held in 1 run | not checked |
| 58 | nothing expires early as clocks jump | not checked | not checked |
| 59 | a revoked key stays revoked | **broken** in 1 of 151 | held in 1 run |
| 60 | unknown only after a fault; no stored retry throttled | held in 46 runs | held in 30 runs |
| 61 | where a page ends | held in 1 run | not checked |
| 62 | an old catalog loses no table or change | **broken** once, by the same case as 41 | held in 1 run |
| 63 | a rolling upgrade refuses nothing | held in 1 run | held in 1 run |
| 64 | announced keys get no other refused | held in 3 runs | held in 1 run |
| 65 | combined writes and shared queries | held in 1 run | held in 1 run |
| 66 | indexes equal their tables | held, but for a false alarm | held in 7 runs |
| 67 | transactions | held in 13 runs | held in 9 runs |
| 68 | a stopping router drops nothing it took | held in 2 runs | held in 4 runs |
| 69 | a dead router's locks go within 2 s | held in 1 run | not checked |
| 70 | a sealed node counts beside a dead one | held in 1 run | not checked |
| 71 | backups of all tables | held in 1 run | not checked |
| 72 | a slow node hands over | held in 1 run | not checked |
| 73 | cells | held in 1 run | held in 1 run |
| 74 | refills | held in 2 runs | held in 2 runs |
| 75 | 0.1 is left untouched, and copied whole | held in 1 run | held in 1 run |
| 76 | a global index never goes back | held in 2 runs | held in 1 run |
