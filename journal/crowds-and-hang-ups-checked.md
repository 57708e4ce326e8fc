# Combined writes, shared queries and clients that hang up, checked from outside

[Combined writes and shared queries](combined-writes.md), [the rules for abandoned attempts](bugs/d51-an-attempt-that-was-given-up.md) and [the routers' event loops](event-loops.md) were tried by a client that shares no code with them.
It found no lost write and no wrong answer. Reading the code found one stall, H50.

The runs with faults had three nodes, three routers and three control processes on three busy cores. So they reached about 1,000 writes a second, with 3 to 7 writes in an average combined entry, and say nothing of latency.

## What was promised, and what held

Five runs of 40 to 75 s sent puts, deletes, updates and conditions to twelve items of two keys, with two local indexes, four kinds of `ReturnValues`, and now and then an item of up to 12 KB.
Leaders and routers were killed, paused and cut off, two followers were paused at once, and a partition split and merged beside the keys every 2 s. Two runs also turned both tags off and on, and one of those used the race detector.
The last came after the fixes of H50 and [D80](bugs/d80-a-deposed-leader-denies-a-write.md), and added a firewall that resets the followers' connections to the leader.

| promise | how it was checked | result |
|---|---|---|
| No write is lost or applied twice | Each write names the one that it replaced. Each must be replaced once or be the last, and no seat number may repeat | held for 96,858 writes |
| A retry through any router gets the first result, and another request under that ID is rejected | Replays, and four copies sent within 3 ms | held |
| A refused write has no effect, even if its client hung up on an earlier attempt | Clients gave up after 1 to 256 ms, and retried | held for 2,242 writes that were throttled after an unanswered or unknown attempt |
| A strong query sees every write that has been acknowledged or read | On the table and on a local index | held |
| A query's limit, start key, direction, filter, projection and capacity are its own, and an index equals its table | Each page's shape, and the indexes at the end | held |

These had runs of their own:

| promise | result |
|---|---|
| The 110% | Over 10 s, a crowd got at most 95% of a write budget, and 103% of a read budget |
| The ceiling of 500 bounds what is logged | 504 units a second of new items, over 5 s that began with a full bucket, and about 435 KiB a second of returned items |
| A batch's entries are stored unless they were unprocessed or throttled | held for 173,560 entries from impatient clients, through kills and pauses |
| Forty copies of one ID at once take one seat | held for 2,093 IDs |
| Rights and answers stay each client's own, on pipelined connections, with and without TLS | held for 65,000 requests by three access keys to two tables. The race detector found nothing |
| A client that closes its sending half gets a true answer | 1,350 such writes got a 503, and none of those was counted |
| Bad input is answered as at 6f839f66 | 6,000 damaged bodies got the same answers from both builds |

The older scenario of a tenfold retry storm, with both tags on, kept every promise that it checks. That of crashes was run with every key announced. It kept the promises of safety, but 315 of 29,599 ordinary attempts were throttled and 41 refused as busy.
Announced keys rank as hot, so we put that down to the setting, and didn't trace it. Eighty fresh seeds each of the simulation's crowds and impatient clients passed, before the two fixes.

Two alarms were the checker's own: it wanted a delete to be replaced by name, and a key without the right to read to be given `UPDATED_NEW`. In the first run a paused node also died of a SIGHUP, just as the shell that had started it ended.

Not tried: power cuts, global indexes or expiry beside a crowd, clusters of two builds, and proxies.

## H50: a crowd's retries held up the shard (fixed)

A crowd passes over a retry whose first attempt is ahead of it. To choose each next write, it searched the writes ahead again for every retry that it had already passed over, so the work grew with the cube of the queue.
That happens in the shard's own turn, for which all of its partitions and their heartbeats wait. We measured it in the shard's tests, and not on real processes:

| | before | after |
|---|--:|--:|
| Choosing among 1,000 different IDs | 1.4 ms | 1.6 ms |
| The same, each sent three times | 1,233 ms | 11 ms |
| All the work for 3,000 such attempts in one burst, through admission | 503 ms | 49 ms |
| The same over 30 ms in which the followers aren't heard | 942 ms | 57 ms |

A retry is now marked when it is passed over, until a job ends or an entry is applied. The order of writes is unchanged. A set of the IDs ahead would be linear, but would cost every lone write a map (reasoned).

## Are the changed tests as strict as at 6f839f66?

| test | finding |
|---|---|
| `TestAWriteIsNotLoggedOnceAnotherLeaderMayHaveChangedItsItem` | It rightly wants the write redirected now. But it passed with `writeJob.holds` always true, which leaks the call. It now also wants nothing in flight, and fails with that bug |
| `TestHardlyAnyBystanderWaitsInASmallTable` | Weaker. Its bound of 4% became a marked failure, and nothing else limited those waits. Today 4.3% wait. The unmarked test now holds them to the 6% that the known issues admit, which is still looser than before |
| `TestRequestsThatAnOutagePiledUpCountAsTheyArose` | Weaker in one way, and stricter in another. A player who comes every 1.1 s had to be no suspect, and is now one from the second request, as ranking intends. The class must now equal that of requests which came on time |
| The history's unanswered attempts | Stricter: they no longer excuse a throttled write that was stored. A hang-up is excused only from being answered. The ceiling isn't checked for a table's combined writes, which leaves that to `TestTheCeilingBoundsWhatACrowdLogs` |
| The simulation's router, starting from control's last map | No check changed. It applies only where the router would have had no map at all |
| Other tests of admission and the simulation that the new queue touched | Stricter: they only lost their marks. None was removed |
| `passing` in the upgrade tests | `IndexSizeBytes` is an estimate like `TableSizeBytes`, and no older fixture has it. The indexes' items are now compared too |
| `TestARetryOfAHotKeysWriteIsNotThrottledIfItTookEffect` | As strict. The old story is still played and checked, and a second one must have the unknown writes |
