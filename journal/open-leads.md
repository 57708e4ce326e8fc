# Leads that nobody has settled

None has been repeated with a control, or each is a gap in what was tried. So none is a known issue yet.

## Left by the fixes of 0.6

Most are by reading. The fixes of the fixes (D1301 to D1305, H1341, S1301, D1130, D1131, and those from 1201, 1220, 1242 and 1320 on), and those of D1011, D1045 to D1047, H1008 and H1029 to H1033, have had no independent check.

**Fixed only in part**

- D1100: a table that is deleted in the second before a set lists its tables isn't named. D1031 was mended in the runbook only.
- D1106 relies on nodes' reports, so it misses a write just after an election, or on a node that is cut from control. D1246 relies on the last 100,000 tombstones, and on few after a lost catalog.
- D1103 and D1244: if no partition with a mark answers, a clone still inherits the original's whole past. Snapshots from below level 6 still hide the original.
- D1484: `--at latest` passes over a newer set of a cluster that is listed as another, even if that began from the lost one's snapshots. A rebooted cluster's set shows an ID that `backups --clusters` doesn't list. Nobody else has checked D1486's fix, or the two changed expectations of `TestAStalledHistoryDoesNotKeepANewerSetOut`.
- D1000: only routers refuse an overruled replica. A node that asks a transaction's anchor could hear one. After a salvage and a lost catalog, the two lost disks alone served stale strong reads until the other nodes returned.
- D1133's 400 with an unknown outcome fits none of the documented outcomes. If an SDK corrects its clock and succeeds, a long-held copy of its early attempt can apply again (reasoned).
- A misfit transaction's mismatch gets no bar, so it could commit in a table that is made again with other keys. A disputed item's index entry under a key that no copy has is neither marked nor removed. An index that is added to a live table may fill disks as H1510 does.

**Tests**

- **`long/e2e/TestTorture` refused one bystander** in 1.14 million operations, on `a21602d3`, and had passed on `87377e5e`. It is not traced, and the test is unchanged. The leader refused a put as `busy` after 71 ms. That was 0.8 s after another node's cut had healed, beside hot keys that were over the table's budget, and just as an operator's split of that table was made. The key had had three writes in the last 3 s, one of them a replay. By reading, admission would refuse such a suspect as `busy` while the budget is impaired, which is F9's kind. Whether bans make that likelier is not known. A node's refusal doesn't tell its router which rule made it, and should.
- `.ci/run --record` would put `TestTheMeasuredJobsFit35MinutesOn32Cores` over its limit. About 240 jobs have no recorded cost.
- With [the patch for thin keys](thin-keys.md#why-it-didnt-land), seed 5196 shows 1.6 s without a write after one fault. The cause is not in the patch.
- No test checks any longer that `httpd` leaks no bytes of unread responses.

**At 30,000 tables**

- After one zone's outage of a minute, [a cell stayed four times slower](many-tables-on-one-cell.md#what-broke-or-looked-wrong), with more peers for each node. The cause is not traced. `restore-all` takes 9 to 14 minutes however small the tables are.

**Bystanders**

- The scorecard's totals are unchanged, and no special case of `admission` could be deleted. It can play no index or transaction, and draws no shapes from seeds. None of the older breaches was tried.
- A slow crowd with no hot key still gets an index's other writers refused, and still vetoes splits. A burst of two writes for each player still loses seats behind a full pool.
- After the fix of F1221, overloaded hot transactions on stored items got 139 of 200 places, where 0.5 gave 185. Their quotes may slow bystanders, which was not timed. F1222's marked test shows the index's lag, and not the refusals.
- F1007's script showed refusals in 1 to 4 bursts of 16. Seed 9000000047 lost its mark for H14 by a reshuffle.
- Steady bystanders' p99 in `twice` was [higher in two pairs of three](release-0.6-measured.md), within the runs' intervals.

**Clocks, backups and exports**

- With over half of the nodes unheard and not declared lost, a restore to a named time is refused, which 0.5 accepted. An export in a dispute of the clock can get a 500. `restore-all` can't restore a deleted table whose seconds are all refused.
- The scripts of D1001, D1031, D1042, D1106 and D1202 can't pass as they were written. An independent check found D1001's replacement as strict, and D1031's weaker. In a clone, deleting a failed set's finished backups spoils the original's set.
- A laptop's sleep leaves `dev`'s clock late until `trust-clocks`. A disputed clock has no metric of its own. The simulation gives every node the true clock, so it never reaches a guess or a lead.
- Below level 6, a deletion still waits only 5 s. While control is elected with the store down, even a table without a first copy waits.
- The audit of the store looks for bases, and not for files of changes, and takes five days for 30,000 tables. Links of 0.5 have no spare. `status --check` passes with the store unmounted, if nothing uses it.
- Tombstones are never deleted. `ListExports` without a table lists all of `transfers/` for each page. `Bucket.Names` and `Source.Find` could be one.
- If a set's list is missing after an election, the schedule stops until it is deleted. `startJobs` never resets `refusedSince`. A full store is never pruned.
- Nothing ties a prefix to a key, so an import of a wide prefix takes any tenant's exports under it. A gzipped stretch within a plain file gives a wrong count of errors.

**Elsewhere**

- A large answer other than a batch claims its room after the read, so a refused one may have cost units. A router that reaches neither control nor any node leaves the load balancer, even if all do.
- `dev` kills a router 15 s after SIGTERM, which can cut an answer short. Slow readers of pages can still fill the room that batches leave.
- Restarts keep a stream's records beyond a quarter more than the retention. Past 12 reshapes and a leap of hours, `TRIM_HORIZON` could skip young rows. The simulation's check of readers now lets them skip expired rows.
- D1131: a held attempt still passes if it is dated over 2 s after every throttled one, and a restored table has no denials. `refuseUnlessSeen` throttles unchecked when the router rejects the key or the ID.
- The property test of denials sends lone writes: no transactions, batches or routers. A token's claim is given up after 250 ms, which is less than a failover after a pause.
- A cutover can't check its right to `UpdateTable` at DynamoDB beforehand. `promote` doesn't warn while an index is made again. A second child shard that is listed late, and 300 tables, were not tried.
- `found --nodes N` with too small an N can still found a second cluster. With an empty catalog, the first node to report decides which founding is recovered.
- D1011 marks no dispute from before level 6. A first copy that hangs without failing pages nobody.
- `docs/streams.md` promises that lowering the retention frees room at once, which H1022 breaks. The manual has grown by 1,600 words, half of them known issues. The gates of level 5 [could be deleted](level-6.md).
- The list of bugs gave `replica/yield.go` as a cause of D1000, which needed no change, and missed the flat queue's part in F1005. Of errors that most clocks share, more than the one at the start has stayed: a slew, and steps under 0.9 s.

## The main job

- **At the whole rate, 0.6 served less than 0.5 in the tournament** (95.6% against 98.2%), kept requests longer in routers, and gave hot keys about half as much, [in one run each](where-the-time-goes.md#the-fifth-run). The wait for a node that falls behind is the suspect. At a third of the rate, 0.6 had 16 unknown outcomes among bystanders in the calm, and 0.5 none. No test on real processes covers standing aside.
- **Bans** end for a minute when clients retry until stored, or one request is dated over 5 s back. An item with over 4,096 results gets none, and surges of over a minute were not measured. Retrying calls can wait 6 to 13 s, where 0.5's worst was 1.3. They gain nothing for SDKs' retries, and tied retries in open lots are still forwarded. H1401's fix has had no independent check.
- **The ration** gave 503s for 41% of an SDK retry storm's refusals on 32 routers. It has not met 0.5 on real processes under a surge. On two routers it was about a tenth slower once, which may be the order of the runs.
- **Slow nodes:** the kernel's count of losses has not met a real lossy socket. `links-neighbours` refused 103 where it had 78, over 36 seeds. A node with slow shards passes its probe and relapses. Control never moves a partition that is over a third of a congested node's load.
- **Tests that this work changed:** `TestAThinStreamsExcessIsRefusedAtOnceAndItsLineStaysBrief` plays a node that makes no trials, and would miss its limit with them (107 ms against 100). Marks of F1, F6 and F12 came off or moved with seeds' draws, and no fix. Nobody else has checked the simulation's `needsKeeper`, which now declines a few more empty disks.
- The plan for bans covered only SDKs' first attempts, but `twice`, `retries` and `fleet` send applications' own IDs. Covering those brought H1400, which misses the aim that a slow clock is served within 10 s.
- **A router on a poor host still falls behind** (F14). Among 600 nodes its lock is held for 80% of the time at 28,000 requests a second. Four loops on four cores have not been timed under a flood of handshakes. Routers give hot keys 40% of a window, so they refuse most once a round trip passes about 80 ms.
- With [ambient lateness](ambient-lateness.md), bystanders' waits of over a second rose 5% in the scorecard's shapes with full links.
- **A crash in a surge's first seconds can keep a bystander waiting for over 300 ms**, since [the new leader knows none of the old one's suspects](bugs/f841-a-new-leaders-first-tokens.md). The peak still refuses [a few writes of its busiest keys](bugs/f840-unreachable-with-no-fault.md) as `hot-key`.
- Package `admission` is 14 lines smaller than in 0.4, but 16 lines have moved out of it. [No test reaches](admissions-parts.md#a-second-time-to-make-it-smaller) four of its rules: the flat queue at a ceiling, large suspects' line, and two conditions on refusing keys for a late node. CI plays no slow crowd at a budget of 10,000, where a deleted rule was missed.
- **With pools, a few bystanders still wait over a second**: [2 of 1.3 million](slow-crowds-with-pools.md#results) at a budget of 2,000, and 9 in `heating600` at 10,000, whose baselines are young but not thin. A rule by their age needs shapes whose steady keys are old. Seats are blind behind a proxy for HTTP, to clients over about 2.5 ms away, and to the benchmarks' own game servers, which pick a router for each request. Batches, pages and transactions have no seats.
- **A flood on an index's key** raises others' p99 3.2 to 3.7 times, a hot item's transactions 1.5 to 1.9, and batches 1.8 to 2.0 ([what floods cost](what-floods-cost.md)). A refused batch's JSON is scanned twice, which is a quarter of a router's CPU in that flood.
- **The peak is about 1.8 times etcd's, and production's shape has gained nothing.** Sockets, syncs and scheduling are 60% of the nodes' CPU there. At the peak 1.5 of nine cores [wait for the gaps between batches](the-idle-cores.md). Starting a node's second loop later saved about 5% at 5,000 a second, and needs its p99 timed on a steady host. A token still costs a transaction 1.4 times an update, against 1.2. `heatsink-lab calls` has not been rerun on an idle machine, and a `Query` of 400 KB does much of its work twice. No test guards the yield before a nap.
- **On real processes, seats refuse 2 to 22 of 5,850 bystanders' requests in `ticks3`.** Taking seats from the busiest keys first [refused none](slow-crowds-with-pools.md#on-real-processes), but more on small budgets, and is the next thing to build. At a budget of 100,000, waits come from one node's saturated thread.
- `bench transactions --preset hot-pool` leaves two to four writes undecided in each run, with no fault, as it did before reservations.
- A line's excess is refused within 100 ms only [once it has stood for seconds](thin-streams.md#what-it-misses).
- Hot keys wait 1.4 to 3.1 s in `tournament --preset laptop,quick,retries`. They are the surge's slowest, not yet proved hot, and [two ways to refuse them sooner](slow-crowds-with-pools.md#hot-keys-that-wait) refused bystanders.
- A transaction's decision that is in doubt retries admission with its locks held. An unused reservation isn't refunded.
- **Scenarios pass partly by their draws.** They make the escrow's deposits in no time. When those crossed the network, [six of the first 172 tests](founding.md#the-escrow-in-every-simulated-run) missed their limits. Any change that reshuffles them will meet such failures. Seed 313, outside CI's range, breaks a bystander's wait.
- A throttled write that no ban covers holds its connection for 5 to 30 ms.
- In `write-storm`, bystanders' p99 rises 1.6 to 14 times at a ceiling of 10,000, mostly waiting for their pools. The target is 1.1.
- During splits, about 1 hot write in 400,000 was `unreachable`, as in 0.4. That has not been counted since F840's fix.
- A flood of batches over budget is now decoded, and has not been timed.
- `TestACrowdOfHotIndexKeysCostsOnlyItself` had 28 refusals once on overloaded cores, against a limit of 5. Alone it had 4.

## Control, repairs and bulk work

- **Control takes 25 to 29 s to settle at 2,000 nodes** with 100,000 tables, against 10, and has no marked test. [Keeping nodes out of step](busy-control.md#keeping-nodes-out-of-step) did little for that.
- The three worst of twelve runs of `retries` were [all the newer build's](release-0.5-measured.md#tournaments), while the host withheld CPU. Compare both builds under a like loss. `huge-items` took over 75 s to run, in which we expected 50.
- **A lost zone is rebuilt at 20 to 40 MB a second**, against 50 ([F832](bugs/f832-a-lost-zone-is-rebuilt-slowly.md)). Next, run it with a disk and eight cores for each node, and a cache of production's size.
- A compaction that gathers values made about two reads for each value in a store that was only being loaded. Pebble keeps five blob files open for it, and doesn't cache the indexes that it reads, so each value probably costs its file's index again. Large blob files would make that dear (by reading).
- A returning zone with 240 partitions, 4.4 GB behind, had not caught up in 90 s, twice, on overloaded cores. Half as much [takes 17 s](bugs/h9-memory.md#in-a-catch-up). If the larger case of that page's last test passes on an idle machine, H9 can be closed.
- A backfill made 41,000 entries a second before the fixes of F830 and F831, and 18,300 after, [in one run each](bugs/f832-a-lost-zone-is-rebuilt-slowly.md#restores-and-backfills). Three smaller pairs showed no difference, but that pair was not repeated.
- A restore under traffic reaches 28 to 34 MB a second, against 45, and a backfill about as many entries as before: [the bolder one](../experiments/cheaper-repairs) reached 30,000 a second, against 49,500, but slowed bystanders, and was undone. What is left of it may still cost them a little. A restore now pays for its followers, and may be three times slower while requests suffer, which has not been timed. [An import](imports.md#every-core) seems to be at the cluster's limit. The script for a refill beside a dead node exits 2, since its rig never runs `heatsink found`, and 0 once it does.
- The console's notice of repairs and its column for disks have not been seen in a browser. The hold on a router's stop has not run under systemd or Kubernetes.
- Deleting one backup from a write-once bucket is tried for ever, and a scheduled set there can start ten minutes late.
- Idle control costs 0.15 of a core, for etcd's heartbeats, each of which reads its log's folder.

## Streams

- **Bytes written miss their target of 1.5 times**, at [1.25 to 2.4](history-on-disk.md). No second tree was built. Padding rows under 512 bytes is the next thing to try.
- Greedy consumers raise bystanders' p99 by 1.2 to 1.5 times, against 1.1. Cutting the routers' share for streams didn't help, and was undone. There is no marked test.
- Comparisons of replicas skip the history's rows. The simulation has no salvage.
- A table without a stream was not timed against the build before. The torture no longer runs transactions or combined writes on such a table.
- Only `CreateTable` and `UpdateTable` are checked for fields that control of 0.4 would keep unread (`router/levelled.go`). A new field in another call needs the same.
- An on-demand table's stream keeps one shard under load alone.
- KCL and Flink have not been run. A stopped consumer can't be shown while others read.
- Seed 21000900105, outside CI's range, waits for `trust-disks` as documented, which the simulation doesn't excuse. At `5e742ece`, seed 9000950010 left one narrow partition's probe unanswered for 5 s, though it had a leader and a majority. That resembles H14, and was not traced.

## Recovery, exports and on-demand tables

- Recovery raises bystanders' p99 1.1 to 1.2 times, against 1.1, and 1.4 in a surge's first 2 s even with the store down. The cause is unknown. What a backlog's haste and [D780's rows](bugs/README.md) cost is not timed.
- Not run: an outage of an hour, pruning that expires anything on real processes, two live clusters on one store, a remote store's speed, and exports' and imports' speed. A partition of 1 GB that has all changed is read 11 times, which on a slow store may miss the target of 2.5.
- No other program has read our Ion, and no file of DynamoDB's has been imported. The reader and writer are our own, since the module proxy refused Amazon's library.
- An election restarts the bases that are being made. Nothing notices a lost file before a restore, or prunes a dead cluster's.
- `restore-all` can't check control's date of a table's creation for the time before a manifest first listed the table. It [names such a table](bugs/d940-restore-all-forgets-a-table-without-a-base.md), and succeeds.
- The bound of 110% was not tried at 40,000, idle tables were measured at 3,000, and an import into an on-demand table is no longer split beforehand. The Kubernetes files and the Dockerfile have changed, and were not run. There is no gzip, CORS or PROXY protocol.

## Usage

- [The ledger](usage.md) was timed with generated data in one process, not with 30,000 real tables or 200 routers. The peak was not timed before and after routers began to count units. A query of 35 days makes 850 MB of garbage in control, and a key may ask for one after another.
- A router that serves on while it reaches no control process is marked as missing for an hour, and later hours only once it returns. If the catalog goes back to a copy from when no router ran, the hours since are marked `size`, though their units are lost too.
- A write that a client repeats after it was answered is counted twice, as its `ConsumedCapacity` is. No reply says that it is a replay.
- A team's `history` has only the minutes in which its tables were among the cluster's 20 worst or 20 busiest.

## Limits that could be lifted

[Each was judged](limits-challenged.md) to break no promise, and each has a design.

- K13: a node deletes its old copy of a split that it missed, even after the other two disks have gone. It needs an owner for leftover data.
- [Following](following.md#what-is-left) has not met DynamoDB, a real distance between regions, or more than a few hundred tables. Every idle shard is polled twice a second.
- K21: a token that is reused in another table. It needs a table for tokens.
- `salvage --keep` can't keep a write that rests on an entry which the salvage voids. It lists those as `Unkeepable`. The converse, that a voided write takes effect, was only reasoned.

## From reading

- Merges that mix volumes of request IDs may keep those from ever being forgotten.
- A backfill may queue behind a lagging index's changes.
- A dead router's slow lock, if only eventually consistent reads meet it, may last 4 s.
- A comparison covers items and global indexes' entries, but not local indexes, expiry entries or request IDs. A write or a move before the first pass can erase a difference. One disputed item stops its table's full scans and backups, and so `backup-all`.
- A disk that fills completely before the ring's keeper has made room for votes is no longer tested. That window was closed at once with Pebble's log.
- `catalog/ahead.go` learns of each save of the database from a line that bbolt logs. Look at it when etcd is upgraded.

## Seen once or twice

- `TestMergesUnderHeavyWritesRefuseNothing` throttled one write at full size, on a busy machine, in a second when every request took 25 to 100 ms. It has passed twenty times since. Huge pages are [an unlikely cause](tests-that-fail-by-chance.md).
- A whole torture on four overloaded cores had 52,000 late answers and 2,460 refused bystanders, and broke nothing else. With the race detector, a backfill of 16,000 items didn't end in 240 s while nodes were being wiped.
- `TestANodeThatIsStuckInItsDiskIsGivenUp` failed once on an overloaded machine, as both survivors stalled on flushes. The torture refused bystanders as `busy` in three runs on that machine, and none once it was quieter.
- A merge that can't be made times out with a 500 that blames control.
- In [the outside check](../e2e/promises/VERDICTS.md), the six broken promises fit known issues by their symptoms, and none was traced. Bystanders' p99 rose up to 15 times there, against 9 in 0.4's check, in single runs on shared cores. It misses two planted bugs of streams and recovery, `restorable-past-a-lock` and `tick-is-not-logged`, and P134, P143 and P146 have not been shown to fail.
- Seed 21000000013 refused a bystander on a merge that never landed, and [passes now only by a reshuffle](bugs/f841-a-new-leaders-first-tokens.md).
- Deleting three items of 30 KB in a batch, on a budget of 5, took 41 s for 18 s of units.
- On full cores, transactions were `unreachable`, and one unknown, with no fault. The outside checker's `op-flicker` broke P33 once there.
- A batch of 90 KB items with a local index, under announced keys, was refused as a hot key for 60 s.
- A `Query` of a global index that is keyed on its table's only key had a `LastEvaluatedKey` where no key could follow.
- An import of 400 KB items took 3.0 s on a busy machine, against the 1.3 s in `docs/performance.md`. It now makes its table and checks every item first. Time it again.
- A cluster of 0.4 that lost its catalog within a second of its first start waited for an operator.
- `backup-sets delete` of a failed set is refused while another set is being made.
- At `7c705abd`, seed 24000000034 was marked F9 for its symptom alone: a write took 3.0 s, and why its router's backlog drained only 1.1 s after a pause is not traced.

## Not tried

- The older planted bugs and `.ci/explore` have not been run since 0.4, and those of streams not since their seeds were last reshuffled.
- The fixes of H400, H420, H421, H440 and H441 were written by those who found them, and a second reader ran only those of H421 and H441 on real processes. Comparisons and shared refills have not met cuts, full disks or lost unsynced writes there.
- Eight pinned seeds were reshuffled by the escrow. They pass, but may no longer show the cases that they were kept for.
- Nothing on real processes has waited out the 10, 25 or 41 minutes on which imports and restores rely.
- The comparison of replicas at 600 nodes, and a refill's real speed when it is shared among a zone.
- The `kubectl run` command that founds a cluster, and systemd itself.
- Stores of backups on S3 across an upgrade, old releases' `dev` folders, and the runbooks for alerts and a tournament's day.
- Whether splits stop under a hot key that changes every second. By the code they do, at 1,000 partitions plus four times what the table needs.

## Where the plans were wrong or silent

- The manual has about 30,500 words, against an aim of 25,000. Two rewrites found no more to cut without losing limits or clarity.
- The plan expected expiry to need replicated state, and history a tree of its own. [A calendar in memory](expiry-calendar.md) was enough for the first, and the second was not built.
- The interface that outside rigs follow doesn't yet name the backup status `FAILED`, `found --nodes`, or that a lost catalog needs `trust-disks` in a cluster of 0.2 or 0.3, or with exactly half of its keepers emptied. Its "never applies twice, however late it comes" holds for one request's bytes, and not for a retry that is signed over 10 minutes later.
- Derived IDs and a table's ID were [not enough for imports](imports.md#what-that-alone-would-have-left), so that package grew.
- Checking every throttle [starved bystanders in small pools](checking-every-throttle.md#what-it-costs) until the gaps were shortened.
- A partition's leader compares the digests, and not control, since only it knows which items were written meanwhile. That took 1,100 lines, not 400.
