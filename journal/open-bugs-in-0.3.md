# The open bugs of 0.3, in full

[Known issues](../docs/known-issues.md) has a line or two for each. This entry keeps every symptom that was seen, and all the tests.

## Large clusters

### [F14](bugs/f14-full-size.md): Routers fall behind in a cluster of 600 nodes

The cluster no longer collapses, but [served 1.38 million requests a second](full-size.md#the-routers-were-the-limit) of 1.5 million. Requests queued inside routers whose machines had a core idle, and in tournaments and faults 1.8 million answers took over 5 s. No test on one machine shows this bug.

**What to do:** Run `heatsink bench fleet` on your own machines, and add routers until latency stops falling.

### [F60](full-size.md#restarted-routers-waited-for-maps): Many routers that start together refuse requests while they wait for maps

With 30,000 tables, a restart of 197 routers in 30 s got 1.5 million requests refused as `unreachable`. A router now stays unready while maps keep coming, but for 30 s at most, so too many at once still become ready without them. `TestARouterIsReadyInTheEndThoughMapsOnlyTrickle` shows that limit, and no test shows the refusals.

**What to do:** Restart at most 20 routers at a time, and wait for their `/readyz` before the next.

## Hangs, crashes, and majorities that don't serve

### [H8](bugs/h8-full-disk-and-a-crash.md#what-is-open): A crash beside a full disk makes the newest items unreadable

If a partition's leader dies just after another replica's disk has filled, and that disk has no room for the writes that it missed, the items written last can't be read. The same happens if a follower dies beside such a disk and the leader then restarts.
If the partition was splitting, merging, moving or changing its settings, none of its items can be read. Reads of an item that costs about one second of the read budget, or of the partition's ceiling, are refused too. This lasts until the disk has room or the node is back.

**What to do:** Act on the alert for full disks, and keep a spare node with room.

Tests: `TestTheLastItemWrittenIsReadThoughTheDiskHadOnlyJustFilled`, `TestTheLastItemWrittenIsReadThoughTheLeaderHasRestartedBesideADeadFollower`, `TestALargeItemIsReadThoughNoFollowerHasRoom`

### [H31](bugs/h31-results-fill-the-disk.md#what-is-open): Deleting doesn't always free a full disk

- If only one node's disk is full, it keeps items that have since been deleted, and request IDs that have expired. This happens when its partitions have grown meanwhile, or it has missed 4 MiB of each, and its replicas have no other node to move to.
- The logs that are kept for a node that is down can fill the other nodes' disks. A partition's log is then cut only if the disk, without any logs, would have room for two more copies of that partition. Otherwise writes can be refused until the node has caught up or been replaced.
- A full disk that is put back from a copy may be unable to catch up. Deletes then stop if another node fails.

**What to do:** Give the disk room. Keep twice the largest partition's size free above `--reserve`.

Tests: `TestADiskThatAloneIsFullForgetsRequestIDsThoughItsPartitionHasGrown`, `TestDeletesGoOnThoughAFullDiskHasBeenPutBackFromACopy`

### [H9](bugs/h9-memory.md#in-a-catch-up): A node that catches up can take three times its cache in memory

With a `--cache` of 256 MiB, a node that was catching up on large items took 721 MiB. The test allows 768.

**What to do:** Give each node twice its cache, and 2 GiB more.

Test: `TestACatchUpOfManyPartitionsTakesUnderThreeTimesTheCache`

### [S10](bugs/s10-forged-bodies-take-memory.md#what-is-open): One address can keep a router from accepting connections

If a router may open fewer than about 5,500 files, a flood from one address keeps everybody's new connections waiting for 10 s or more.

**What to do:** If strangers can reach a router, raise its limit of open files to 20,000.

Test: `TestOneAddressCannotKeepAnotherWaitingThoughFilesAreFew`

### [H4](bugs/h4-piece-waits-for-its-parent.md#what-is-open): A split that release 0.2 left unfinished can stop a partition's writes

A node that went down under 0.2 in the middle of a split can't catch up until it hears what became of the new partitions. If control, another replica of the old partition, and all the replicas of a new one are down together, the partition takes no writes.

**What to do:** Stop 0.2 only while `heatsink status --check` passes.

Test: `TestAMajorityWithASplitOfRelease02TakesWritesWithNoWordOfItsPieces`

### [D10](bugs/d10-a-late-copy-of-a-write.md): A table that reuses a busy table's name rejects clients with slow clocks

If a client's clock is over 2 s slow, its writes to the new table get a 503 until that clock has passed the time at which the old table was deleted. A table counts as busy if it had over 32,768 recent writes, or fewer if they were spread unevenly.

**What to do:** Keep clients' clocks right, or give the new table another name.

Test: `TestABusyTablesSuccessorServesASlowClock`

### [H25](bugs/h25-all-restart-with-clocks-ahead.md): Routers reject every signature if all the cluster's clocks go wrong together

If the clocks all go over 15 minutes wrong, as a bad time server can make them, routers reject valid requests until the clocks are right again. No data is lost. A router that accepted those requests would also accept old ones, captured or held by a proxy, after the machines had been frozen for a long time.

**What to do:** Correct the clocks, and give them several time servers.

Tests: `TestARouterKnowsTheDateAfterAllHaveRestartedWithTheirClocksAhead`, `TestARouterKnowsTheDateAfterEveryMembersClockHasSteppedBack`

### [F4](bugs/f4-large-items-pass-the-budget.md#what-is-open): A very large item isn't served while leaders keep crashing

An item that costs most of 10 s of its table's budget is not served while the table's leaders crash every few seconds.

**What to do:** Raise the budget, or stop the node that keeps crashing.

Test: `TestALargeItemIsServedThoughLeadersKeepCrashing`

### [H14](bugs/h14-no-tokens-for-a-lone-majority.md): A partition gets only its own share of the budget while the rest of its table is down

While no other partition of the table has a majority, it refuses anything beyond that share as `busy`. The share can be next to nothing if the partition has been split many times, or the budget is small.

**What to do:** Bring the other nodes back.

Test: `TestAPartitionWithAMajorityServesMoreThanItsOwnSlice`

### [H32](bugs/h32-the-way-back-during-a-refill.md#what-is-open): A partition can wait for `trust-disks` after two damaged stores are put back

A node sets a damaged store aside, and refills a new one from its peers. If a second node did so just as the first one's refill ended, and you put both old stores back, a partition can wait for `heatsink trust-disks`. No data is lost.

**What to do:** Begin with the store that was set aside last, or else [go back to the first node's new store](../docs/runbooks/disks.md#putting-a-damaged-store-back).

Test: `TestStoresThatWereSetAsideAsARefillEndedGoBackInTheOtherOrderToo`

### [H44](seals.md#a-move-beside-a-dead-voter): A planned reboot just after another node's death can still wait for that node

Control takes 3 s to learn that a node has died, and may meanwhile order one of the same partition's running replicas to be moved. If a node stops for [a reboot](../docs/runbooks/machines.md#planned-reboot) during that move, its replica afterwards waits for the dead node, and the partition doesn't serve. No data is lost.

**What to do:** Reboot only once `heatsink status` shows the other node as down, and no move. To end the wait, run `heatsink trust-disks`.

Test: `TestASealedNodeCountsThoughARunningVoterWasOrderedToMoveBesideADeadOne`

### [D36](bugs/d36-a-process-that-was-missed-in-the-upgrade.md#what-is-open): In the upgrade from 0.2, control can wait for all of its processes

On their first start, control's processes take about a second to agree on which copy of the catalog to go on from. If one is restarted just then, control can wait for all of them, though a majority are up. No data is lost.

**What to do:** Start control's processes together, and restart none until they are ready. To end the wait, start the rest, or run `heatsink trust-disks`.

Test: `TestTwoOfThreeServeAfterAnUpgradeThoughOneIsRestartedDuringTheFounding`

## Bystanders, budgets and overload

A *bystander* is an ordinary key that shares a partition with a hot one, and a *surge* is a sudden rise of traffic on some keys. A table has a *budget*, and each partition a *ceiling*, in units a second.
The refusals in F1, F6 and F17 come from having to guess which keys belong to a surge. [Announcing those keys](../docs/fairness.md#announcing-an-event) avoids them.

### [F1](bugs/f1-crowd-fills-the-links.md): Bystanders are slow while a surge fills the network

While a surge on hundreds of keys fills the nodes' links, bystanders' requests take 200 to 300 ms. As it begins they can take over a second. With 600 hot keys or more, players who come back quickly can wait up to 4 s, and some are refused: about 3 requests in 10,000 with three routers, and 1 in 100 with twelve.

**What to do:** Give the links enough bandwidth for the surge.

Tests: `TestNoBystanderSuffersAsACrowdOfHotKeysBeginsToFillTheLinks`, `TestNoPlayerWhoReturnsIsRefusedBesideACrowdOfHotKeysThatFillsTheLinks`

### [F3](bugs/f3-keys-hot-in-ticks.md): Keys that tick together leave capacity unused

A game's loop can send a key's requests in regular bursts, or *ticks*. If all of a surge's keys tick at the same moment, they get as little as a quarter of the capacity that others leave unused.

**What to do:** Spread each tick's requests over the second.

Test: `TestKeysThatTickTogetherGetTheRoomThatOthersLeave`

### [F6](bugs/f6-players-who-join.md): A key that becomes steadily busy during a surge can be taken for part of it

If its traffic starts just as a surge begins, it can lose a few requests or wait up to 2 s. During a surge whose keys keep changing, it can wait some tenths of a second. If it asks for nearly as much as the surge's keys, it is held to their share.

**What to do:** Start steady traffic some seconds before the surge, and raise the budget.

Test: `TestNoSteadyKeyIsRefusedOrKeptWaitingAsASurgeShifts`

### [F11](bugs/f11-a-delay-that-fills-nothing.md): A jittery or nearly full network is taken for an overloaded one

- If the network's delay varies by 200 ms, most requests are refused as `busy` for the first 6 s or so. At 300 ms, about a seventh stay refused. A router that was started meanwhile goes on refusing most, at 300 ms or if some keys are busy.
- A router whose links all become 700 ms slower refuses some requests too.
- If the links [can only just carry the load](bugs/f11-a-delay-that-fills-nothing.md#links-that-barely-suffice), 1 to 3% of it is refused as `busy`, in spells.

**What to do:** Keep routers and nodes within a few milliseconds of each other, leave spare bandwidth, and retry with backoff.

Test: `TestLinksThatBarelySufficeRefuseNothing`

### [F12](bugs/f12-slow-recovery.md): Requests can be refused as leaders return to a node that was slow

If the load nearly fills the links, handing the leaders back can overflow them. Most requests are then refused as `busy` for some seconds. In about one simulated run of eight, some still are 10 to 16 s after the link has recovered.

**What to do:** Leave spare bandwidth, and retry with backoff.

Test: a scenario in [`relapse_test.go`](../internal/lab/sim/relapse_test.go)

### [F48](slow-nodes.md#an-outside-check): During an upgrade, a slow node can be given leaders again and again

If all its peers still run an earlier release, it can't learn how much work it should be able to do, and passes its probe too easily. Each time, requests to its partitions are slow for some seconds.

**What to do:** Drain the slow node, or upgrade its peers.

Test: `TestANodeThatLacksCoresStaysSlowBesideAnEarlierRelease`

### [F15](bugs/f15-onset-of-a-plateau.md): A sudden, severe overload can cause elections

About once in 300 times, a load that leaps to many times what the links carry causes elections, and some writes end with an unknown outcome.

**What to do:** Retry those writes under the same request ID.

Test: `TestNoOnsetOfAPlateauLeavesAWriteInDoubt`

### [F9](bugs/f9-bystanders-that-wait.md): Now and then a bystander waits for over a second, or is refused

With no fault:

- In an unannounced surge, an item that costs a fifth of a second of the budget can wait 2 s, and a few in a thousand such requests are refused ([F22](bugs/f22-large-bystanders.md)). It also waits at a new leader, which has saved up no tokens.
- A player who comes three or four times in about a second, just as a surge takes the partition far over its ceiling, can wait 1.5 s. If players come back very often, it can be about 2 s.
- As a surge begins on a table with a small budget, up to 6% of bystanders wait for tokens, where the target is 4%.
- A player who comes five to seven times in quick succession can be refused as `hot-key`, if a limit or a node is full just then. Among players who come every few seconds, about one visit in 200,000 makes its key hot by chance.

Around a fault:

- A key's writes can stop for 1.6 to 2.4 s, where 1.5 is promised, if the retries that follow a failover keep its partition at its ceiling. That befalls mostly keys that became busy only seconds before. It can be longer if the machines are short of CPU.
- A steady key in a partition that has always been at its ceiling counts as hot, and can go unserved for seconds after a failover.
- A few requests wait over 3 s, or are refused, in the seconds before a very slow leader is replaced.
- Writes are refused as if the disks were full, if one follower's disk is full and the other's snapshot takes over a second.
- For a few seconds after a long outage, clients' retries can overload a budget, and new requests then wait for up to about 2 s. More of that backlog is refused if its leader is moved just then.
- A few requests that come just as a long outage ends can be refused as `busy` after nearly 4 s. In one of 12 pauses of 11 s, 16 were.

**What to do:** Let tables split, leave room in budgets and on disks, and retry.

Tests: `TestBystandersDoNotWaitAgainOnceTheyHaveANewLeader`, `TestMovingALeaderThatHoldsABacklogRefusesNoMoreOfIt`, `TestASteadyKeyWithoutABaselineIsSoonServedByANewLeader`, `TestPlayersWhoComeAtRandomAreHardlyEverHot`, `TestHardlyAnyBystanderWaitsInASmallTable`, `TestThoseWhoComeJustAsALongOutageEndsAreNotRefusedWithItsBacklog`, `TestNoReturningPlayerWaitsASecondAsASurgeCramsItsPartition`

### [F17](bugs/f17-a-router-that-keeps-stalling.md): Returning players can wait as a surge on hundreds of slow keys begins

The keys of such a surge are each asked for only a few times a second, but together they overload a budget. For its first few seconds, players who have just come back can wait over a second. So can players who send bursts, if the surge's keys come in ticks.
If bystanders alone use most of the budget, about 2% of their requests do, and one or two in a thousand are refused.

**What to do:** Announce the surge, or raise the budget.

Test: `TestACrowdOfSlowKeysKeepsNoPlayerWaitingThoughTheBudgetWasNearlySpent`

### [F10](bugs/f10-hot-keys-wait.md): A hot key can wait to be refused

Its request should be refused at once. While it waits, it holds one of the client's connections.

| the key | can wait |
|---|---|
| is one of hundreds in a surge, each asked for a few times a second | 3 s, for the first 4 s or so |
| is in a sudden surge that has just begun, or has just moved to new keys | some tenths of a second |
| is hot in ticks of about a second | 3 s, for the first 6 s or so |
| has large items, and comes only two or three times a second | 3 s |
| has under 50 requests a second | up to about 2 s through a failover, up to 2.6 s just as the links fill, and 4 s while its partition has no majority |
| has as few, and became busy while the table was within its limits | 3 s behind an outage's backlog |

**What to do:** Give such keys a pool of connections of their own.

Tests: `TestKeysThatAreHotInTicksAreNotKeptWaitingForARefusal`, `TestAHotKeyThatDoesNotFloodIsNotKeptWaitingForAMajority`, `TestHotKeysThatRoutersDoNotKnowAreNotKeptWaitingThroughAFailover`, `TestAFloodThatBeganInCalmIsNotKeptWaitingBehindABacklog`, `TestHotKeysWithLargeItemsAreNotKeptWaitingForARefusal`

### [F2](bugs/f2-standing-for-good.md): Requests beyond a table's budget can wait up to 3 s to be refused

This happens if they come in bursts 2 s or more apart, if the budget is under 8, or if it is about 20 and spent by keys that keep coming back.
Also, keys whose bursts grow up to tenfold during an overload look like players who retry, so their refusals name the limit instead of `hot-key`.

**What to do:** Raise the budget.

Tests: `TestAnOverloadThatComesEveryThreeSecondsIsRefusedAtOnce`, `TestKeysWhoseBurstsGrowDuringAnOverloadAreRefusedAsHot`

### [F29](bugs/f29-just-over-the-budget.md): Requests wait while a table stays just over its budget

If a few steady keys keep a table 10 to 30% over its budget, its requests can wait up to 3 s instead of being served or refused at once. In the simulation, 10 to 20% of them took over 250 ms.

**What to do:** Raise the budget. Remember that indexes multiply the price of a write.

Test: `TestSteadyKeysThatStayJustOverTheBudgetAreNotKeptWaiting`

### [F44](transactions-checked.md#f44-reads-over-the-budget-waste-it): Transactions can waste most of a budget that they exceed

Reads of small items [now get the whole budget](bugs/f44-wasted-budgets.md). When three times a small read budget is offered in transactions of large items, about half of it is served, and as little as a twentieth if they have many.
Transactions that update items much larger than their requests get 8 to 50% of the write budget. And in the moment that a table first runs out of tokens, a transaction that waits for them can keep another table's item locked for a second.

**What to do:** Raise the budget, and retry with backoff.

Test: `TestTransactionsOfManyItemsOverTheBudgetStillGetMostOfIt`

### [F45](transactions-checked.md#f45-shared-reads-are-refused-behind-a-dead-routers-lock): A router's death can get a few calls for a hot item refused

If a router dies while its transaction has a hot item locked, that item's writes and strong reads wait for about a second. In about one simulated case in twenty, another router briefly takes that wait for overload, and refuses a few of them as `hot-key`.

**What to do:** Retry, as SDKs do.

Test: `TestNoRouterTakesTheWaitForALockForOverload`

### [F21](pages.md#deleted-items): A read isn't charged for the deleted items that it steps over

Deleted items cost CPU until they have been compacted away: 20,000 take as long as a dozen requests. Repeated `Query`s step only once over those that lie before their first item, as in a queue.
But they step over any that lie further on each time, and so does a `Scan`.

**What to do:** Give such a `Query` a `Limit` or a key condition that ends it before the deleted items.

Test: `TestAQueryAcrossDeletedItemsTakesNoMoreWorkThanItPaysFor`

### [F8](bugs/f8-scans-split.md#what-is-open): Scans that closely follow each other can split a table needlessly

If whole `Scan`s start a second or so apart, cross a partition in a few seconds, and together pass its ceiling, they split the table as they go: in one run, from 8 partitions to about 30 in 21 s. The partitions merge again later.

**What to do:** Use one parallel `Scan`, or run such scans one at a time.

Test: `TestCloseScansOfASmallTableDoNotSplitAgainAndAgain`

### [F13](bugs/f13-slowed-neighbours.md): Bystanders' latency rises more than it should

Their p99 can [about double](figures-on-the-way-to-0.3.md#a-noisy-table-beside-quiet-ones) in a surge, or while another table is flooded with batches or huge requests. It rose 2.6 times beside batches that a large budget let in. The target is 1.1 to 1.2 times.
It also [rose](figures-on-the-way-to-0.3.md#global-indexes) over 7 times beside a flood on one key of a global index. Beside a backfill it stays under twice with 200,000 items, but was 3.9 times when last measured with a million. Only `heatsink bench index` shows those two.

**What to do:** Give the clients of such a table routers of their own.

Test: `TestAnotherTablesBatchesDoNotSlowQuietTables`

### [F20](bugs/f20-messages-of-a-slow-key.md): One slow key can cost over 100 messages a second between nodes

This happens in a narrow partition of a very large table, whose leader must keep borrowing from the rest of the budget. No request suffers.

**What to do:** Let such partitions merge again.

Test: `TestACooledKeyCostsFewMessagesWithAnySeed`
