# The journal

One page for each decision that shaped Heatsink: what the problem was, what was tried, the numbers, and the wrong
guesses. Pages say what was only reasoned and not run. They are a record, so they aren't rewritten when the code
moves on; [docs/](../docs) says how things are now. Designs that lost are kept in [experiments/](../experiments).

Heatsink is written and tested by language models. An *independent check*, or on older pages a *tester*, is a model that wrote none of the code in question. Labels such as P30 are such a check's own numbers for the promises.

A label such as D781 or F13 names a bug, and [bugs/](bugs/README.md) has a page for each. Its letter is the harm that was first seen: **D** for lost data or a wrong answer, **H** for a hang or a crash, **F** for fairness (bystanders, budgets and overload) and **S** for security. **K** marks the known issues of 0.3 that had no label then. The number only tells one bug from another.

Many figures were taken on a machine that was busy with other work, and are marked as rough. Counts of refusals and
wrong answers don't suffer from that. Latencies do.

**The main job**

- [heat](heat.md): which keys are hot, and how a player's burst is told from a flood
- [thin-keys](thin-keys.md): letting fewer of a crowd's hot requests through, only to be refused
- [habits](habits.md): steady keys, against hot ones that were warm before or heat up slowly
- [starvation](starvation.md): a backlog must shut out no key, even a hot one
- [admission](admission.md): leaders spend the budget, against routers that lease it
- [admission-rules](admission-rules.md): how admission treats large items, pages and outages, and every queue on the way
- [on-demand](on-demand.md): half-price reads, and budgets that bring no partitions
- [scheduler](scheduler.md): one classifier, one queue and one rule for waiting, in place of much of the above
- [scorecard](scorecard.md): 35 shapes of surge in place of a test for each case, and how each fared at first
- [announcements](announcements.md): an owner names a surge's keys, in place of a better classifier
- [ranking](ranking.md): one queue by rank, and a cutoff from demand, in place of the exemptions for waiting
- [pools](pools.md): suspects get seats once a pool is seen to be full, against fixed seats, one cap and two other signs
- [what-floods-cost](what-floods-cost.md): controls for a flood on an index's key, a hot item's transactions and batches, one cure and two that lost, and what stands in the way
- [three-rules-for-bystanders](three-rules-for-bystanders.md): what a hot key causes is its cost, its refusals are no evidence, and nobody is refused while there is room
- [slow-crowds-with-pools](slow-crowds-with-pools.md): a short baseline counts for less as its key strays, against other thresholds and other orders of seats
- [hot-items](hot-items.md): within a hot key, a flooded item pays before the others
- [split-boundaries](split-boundaries.md): where to cut, against a midpoint and a median
- [bolder-splits](bolder-splits.md): room within a second, and the four things besides the wait that stood in the way
- [merges](merges.md): undoing a split, with a freeze that is never undone; a hundred openings
- [shared-reads](shared-reads.md): one read for a crowd, against a copy at the router
- [combined-writes](combined-writes.md): one log entry for a crowd's writes, and one read for its queries
- [pages](pages.md): one rule for where a page ends, and one payment for it
- [failover-queue](failover-queue.md): who waits, and in what order, while there is no leader
- [landing](landing.md): where a lost node's leaders go, and why they all went to one
- [overload](overload.md): bound the work, not the number of requests
- [cut-links](cut-links.md): a third process passes on what two can't send each other
- [slow-nodes](slow-nodes.md): a node that stays slow is probed with ballast, and then emptied
- [zones-first](zones-first.md): spreading over zones is a repair, and new nodes soon lead
- [lateness](lateness.md): one account of it, a pace and a window, in place of three loops that kept the cluster down
- [overload-rules](overload-rules.md): every threshold of the pace, the window and slow nodes
- [outliers](outliers.md): routers tell a node that it alone falls behind, and the node tries wider windows for them all
- [thin-streams](thin-streams.md): lines that were bounded in calls held seconds of work among 200 routers
- [starved-routers](starved-routers.md): a router's own lag is no node's queue and no lost packet, and one that is far behind stands aside
- [ambient-lateness](ambient-lateness.md): hot keys are refused only for lateness that refusing them can relieve
- [routers-lock](routers-lock.md): sorted runs in the fair queue, events left to the lock's holder, and a ration of ranks
- [recovery](recovery.md): why it was slow after retries, a slow machine or a full core
- [plateau](plateau.md): why overload brought handovers, elections and unknown writes, and why hot keys didn't pay for all of it
- [baseline](baseline.md): the first version that did the job, and its figures
- [many-tables-on-one-cell](many-tables-on-one-cell.md): 30,000 tables with streams and recovery, through backups, comparisons and losses of power
- [where-the-time-goes](where-the-time-goes.md): the full size, by phase, by machine and by stage, beside the limit
- [earlier-figures](earlier-figures.md): the tournament and failover before the scheduler
- [figures-on-the-way-to-0.3](figures-on-the-way-to-0.3.md): later runs of each benchmark, from many commits
- [figures-on-the-way-to-0.5](figures-on-the-way-to-0.5.md): the same for 0.4 and 0.5, with streams, recovery and overload
- [Release 0.5, measured](release-0.5-measured.md): every run behind the manual's figures, beside the build before the last fixes.
- [every-call](every-call.md): each call beside its floor and beside MongoDB, and the gaps that remain
- [overdrawn-baselines](overdrawn-baselines.md): when a key's past stops excusing it

**Keeping data**

- [expiry-calendar](expiry-calendar.md): a leader remembers which entries are due when, in place of resting after reading them all
- [real-stores](real-stores.md): what backups assumed of a bucket, and write-once buckets
- [local-indexes](local-indexes.md): where entries are filed, copies against pointers, and a collection's size without a counter
- [global-indexes](global-indexes.md): a hidden table that follows from its owner's record, and what routers may assume of it
- [feeding-indexes](feeding-indexes.md): how changes reach a global index, why it never goes back, and who is refused when it falls behind
- [transactions](transactions.md): two-phase commit that is decided at the hottest item, and why it is safe
- [twin-claims](twin-claims.md): recording a token without a second commit in turn
- [cancellations](cancellations.md): deciding a cancellation as a commit is decided, so that every retry gets the same reasons
- [reservations](reservations.md): a transaction's hot item is admitted before its partners are locked
- [change](change.md): what a leader logs of an item, for indexes, combined writes and transactions alike
- [consensus](consensus.md): Raft without its clock, one thread for a table, splits without elections
- [liveness](liveness.md): nodes ping, groups sleep
- [minting](minting.md): no token is minted twice, even behind a firewall
- [old-disks](old-disks.md): suspect every restart
- [doubtful-writes](doubtful-writes.md): a salvage lists what may have been acknowledged, in place of guessing
- [proof-of-the-latest-disk](proof-of-the-latest-disk.md): a mark outside the disk, so that a restart needn't wait for the dead
- [comparing-replicas](comparing-replicas.md): digests at one entry, and a difference that is logged as data, against a majority's vote
- [seals](seals.md): proof left with one peer, so that a planned reboot needn't either
- [failing-every-call-of-a-node](failing-every-call-of-a-node.md): a test that fails each call on a node's disk in turn
- [holes](holes.md): a chain through every batch, since the last sync doesn't prove those before it
- [missed-splits](missed-splits.md): a stale replica gives up its data and keeps its vote, so that no partition waits for a neighbour
- [storage](storage.md): one Pebble, and a disk that misbehaves
- [ring](ring.md): a log of our own, and why a crash still loses only a suffix
- [separated-values](separated-values.md): writing each byte 8 times, not 28
- [keeping-a-history](keeping-a-history.md): partitions' timestamps, commit times, patches, trimming by two clocks, and room
- [shipping-histories](shipping-histories.md): rounds, cursors that partitions prove, what makes a time restorable, bases, and pruning beside a copy of the cluster
- [history-on-disk](history-on-disk.md): a history of changes gets files of its own in the items' tree, since a deeper tree halves refills
- [reading-streams](reading-streams.md): eras, the merge across partitions, a transaction that outlived its stream, and what greedy consumers cost
- [background-work](background-work.md): one budget for censuses, snapshots, backups and large writes (H37)
- [execution](execution.md): evaluate at the leader and log the effect, so that nothing slow is on a shard's thread
- [bad-disks](bad-disks.md): syncs that fail or hang, full disks and flipped bits, on real processes
- [full-disks](full-disks.md): a compaction that waited for its own room, bursts, and ballast
- [clocks](clocks.md): the time that most nodes agree on
- [one-clock-for-writes](one-clock-for-writes.md): no wall clock moves a timestamp, the date is an offset, and seconds that nobody timed are refused
- [refilling](refilling.md): what really limited a refill, and why a follower may send a snapshot
- [repair-deadlines](repair-deadlines.md): how long to wait for a node, how fast to rebuild it, and how far to fill disks
- [cheaper-repairs](cheaper-repairs.md): a snapshot is written once, a backfill takes long steps, and a backup of all tables keeps the nodes busy
- [repairs-side-by-side](repairs-side-by-side.md): a refill holds up no other repair, and a long one is dealt out over its zone
- [rebuilding](rebuilding.md): why a large partition under writes was never rebuilt, and why no test saw it
- [replica-parts](replica-parts.md): one type of 120 methods becomes a dozen
- [checking-every-throttle](checking-every-throttle.md): asking the leader before any write is throttled, and what that costs bystanders
- [rationed-inquiries](rationed-inquiries.md): bounding the packets that those questions bring to a leader, however many routers ask
- [bans](bans.md): denying a hot item's writes ahead of time, so that routers can throttle them without a question
- [one-rule-for-denials](one-rule-for-denials.md): why a leader's memory and its log disagreed about throttled writes, and the property test that holds them together
- [limits-challenged](limits-challenged.md): attempts to end each loss or wrong answer that is called a limit
- [request-ids](request-ids.md): remembering every write for ten minutes
- [copying-tables](copying-tables.md): importing from a running service, and verifying a table whose items expire
- [imports](imports.md): an import makes its own table, and each run fences the ones before it (K11)
- [backups](backups.md): accounts kept by hash, a catalog that picks the attempt, and restores through the log
- [restored-tables](restored-tables.md): request IDs that travel with their items, and one rule for a table that lacks some (K19, D280, H87, H184)
- [restores-to-a-time](restores-to-a-time.md): changes that are folded in as a base is loaded, request IDs in the history, and which table a name means
- [following](following.md): a live move and a standby, and a fence at the leaders (D391)
- [reconciling-a-standby](reconciling-a-standby.md): comparing whole descriptions, and settings that give way to items
- [exports-and-imports](exports-and-imports.md): both as folds, with their progress in the store
- [vast-stores](vast-stores.md): sets and lists of backups in a store with a million of them (H1003)
- [which-cluster](which-cluster.md): how a restore, a token and a tidying operator tell apart the clusters that share a store (D1021 to D1026)
- [backup-writers](backup-writers.md): who may write and delete in a store that a copy of the cluster shares (K12, D341)
- [backup-cuts](backup-cuts.md): numbered cuts and old rows, by which a backup holds whole transactions
- [backup-sets](backup-sets.md): all tables with one command, a schedule, and what retention may delete
- [deletion-protection](deletion-protection.md): one check at control, and the ways in which the setting could be lost
- [deleting-with-a-history](deleting-with-a-history.md): a table is closed, shipped and only then dropped, in place of a wait of 5 s
- [items](items.md), [time-to-live](time-to-live.md)

**Around it**

- [api-model](api-model.md): what the API model, OpenTofu and other stores' habits showed that our own clients never had
- [protocol](protocol.md), [routing](routing.md)
- [reading-imports](reading-imports.md): each stretch of a file is an item or a counted error, or the import fails
- [release-0.6-measured](release-0.6-measured.md): what the fixes cost single-item calls
- [level-6](level-6.md): why the oldest level stays at 4
- [catching-up](catching-up.md): an old catalog takes from the nodes what it has missed, where it used to overrule them
- [escrow](escrow.md): a few nodes keep what no partition logs, so that an old catalog gets it back
- [founding](founding.md): an operator founds a cluster, once, so that empty machines never pass for a new one
- [cluster-identity](cluster-identity.md): nodes, routers and levels all go by the escrow's origin, so that two foundings never mix
- [revoked-keys](revoked-keys.md): nodes remember revocations for an old catalog
- [a-blocked-log](a-blocked-log.md): no process waits for standard error
- [cluster-levels](cluster-levels.md): two releases side by side, and a process that stops on what it doesn't know
- [oldest-level](oldest-level.md): level 4 as the floor, and how a stopped cluster is told from a running one
- [catalog](catalog.md), [control-recovery](control-recovery.md), [placement](placement.md)
- [cells](cells.md): pools that lend to each other, and tables kept to a part of a large cluster
- [client-limits](client-limits.md): whom to evict when connections or memory run short
- [room-for-answers](room-for-answers.md): an answer is whole or is refused before it begins, and keys and tables share the memory
- [access](access.md): a certificate for each role, rotation without an authority's key, and limits with no counter
- [false-reports](false-reports.md): control calls back before a report changes the catalog
- [console](console.md)
- [usage](usage.md): routers count, and control keeps 25 million table-hours in files beside the catalog, each counted once
- [a-first-reading](a-first-reading.md): where a newcomer stumbled over the manual, and what was checked against the code
- [first-and-worst-hours-of-0.5](first-and-worst-hours-of-0.5.md): the same trial of the rewritten manual, its runbooks, and why it is still over 25,000 words
- [words](words.md): what the code and the journal call things
- [changes-in-0.2](changes-in-0.2.md)
- [causes of refusals, and a status without control](causes-and-probes.md)
- [trouble](trouble.md): routers count what clients were told, and the catalog remembers it for a day
- [costs-of-ending-the-wrong-answers](costs-of-ending-the-wrong-answers.md): a tournament on 0.4, and after the fixes that followed it
- [stages-and-layers](stages-and-layers.md): a stage for the shard's call, and layers for the controller
- [tree](tree.md): the controller in parts, a second binary, and tests side by side

**Speed and size**

- [costs-of-0.4](costs-of-0.4.md): 0.3 and its fixes, timed in turn
- [operating-rules](operating-rules.md): the thresholds and reasons that the runbooks leave out
- [request-limits](request-limits.md): every limit on a request, and what is not bounded yet
- [open-bugs-in-0.3](open-bugs-in-0.3.md): every symptom and test of the known issues
- [request-rules](request-rules.md): the thresholds and rare cases behind the reference
- [promises-and-their-tests](promises-and-their-tests.md): every promise, and what would catch its breach
- [paths-through-the-code](paths-through-the-code.md): which file handles each kind of slowness and failure
- [benchmark-methods](benchmark-methods.md): each benchmark's workload and targets
- [measuring](measuring.md): how not to flatter
- [intervals](intervals.md): how many openings it takes to tell 1.1 from 1.2, and what the instrument first showed
- [game-servers](game-servers.md): shared pools and the SDKs' retries, imitated and checked
- [capped-links](capped-links.md): measuring overload on one machine
- [item-cache](item-cache.md), [transport](transport.md), [router-cpu](router-cpu.md), [wakeups](wakeups.md), [packets](packets.md), [tail-latency](tail-latency.md)
- [front-door](front-door.md): event loops, against a goroutine for each connection
- [event-loops](event-loops.md): streams, shards' turns and quick jobs on the thread that a packet woke
- [congestion](congestion.md): larger batches and fewer leaders for a node that is behind
- [scale](scale.md)
- [the-routers-path](the-routers-path.md): stages, a deputy loop and outlines of expressions, and eight guesses that gained nothing
- [the-idle-cores](the-idle-cores.md): what callers and cores wait for at the peak, and seven changes that did not help
- [naps](naps.md): why threads that wait in the kernel had slowed a storm of retries, and their return
- [huge-pages](huge-pages.md): collapsing memory afterwards, so that no request waits for the kernel to compact it
- [gathered-writes](gathered-writes.md): an ordered layer before Pebble, the smaller savings on nodes, and where the time still goes
- [a-third-off-the-nodes](a-third-off-the-nodes.md), [reads-outside-raft](reads-outside-raft.md): a filter of all request IDs, a cache without pointers, and why production's shape gained so little
- [cheaper-nodes](cheaper-nodes.md): threads that nap in the kernel, what else was tried, and a slow machine that starved its own requests
- [one cell on separate machines](one-cell.md): what runs out first, and why a node keeps 24 peers
- [busy-control](busy-control.md): one snapshot for starting routers, a leader that load doesn't depose, and a status that counts only what has changed
- [proven-keepers](proven-keepers.md): a quorum of keepers in place of a roll call of all nodes
- [the full size, with cells](full-size.md): 600 nodes and 200 routers on separate machines
- [promises-checked-after-the-fixes](promises-checked-after-the-fixes.md): 83 runs on real processes, and what each broke
- [promises-checked-a-second-time](promises-checked-a-second-time.md): 88 more runs, after the second set of fixes
- [promises-checked-a-third-time](promises-checked-a-third-time.md): 232 more, before and after the third set
- [promises-checked-a-fourth-time](promises-checked-a-fourth-time.md): 155 more, before and after the fourth set
- [promises-checked-a-fifth-time](promises-checked-a-fifth-time.md): before and after the closing fixes
- [promises-checked-a-sixth-time](promises-checked-a-sixth-time.md): 76 promises and 54 scenarios, with the features of 0.3
- [earlier-verdicts](earlier-verdicts.md): the outside checker on 0.4, promise by promise
- [retries-and-pages-checked](retries-and-pages-checked.md): the new rules for throttled writes and for pages, on real processes
- [old-catalogs-and-upgrades-checked](old-catalogs-and-upgrades-checked.md): the catch-up and cluster levels, tried from outside
- [indexes-events-and-blobs-checked](indexes-events-and-blobs-checked.md): local indexes, announcements, copies and blob files, likewise (H47)
- [ring-and-loops-checked](ring-and-loops-checked.md): the ring and the event loops under power cuts, damage and stalls (D81, H40, H41)
- [global-indexes-checked](global-indexes-checked.md): global indexes through faults, restores and old catalogs, on real processes (D90)
- [crowds-and-hang-ups-checked](crowds-and-hang-ups-checked.md): combined writes, shared queries and abandoned attempts, under faults on real processes (H50)
- [founding-and-retries-checked](founding-and-retries-checked.md): `heatsink found`, checked throttles and obstacles, on real processes (H420, H421)
- [transactions-checked](transactions-checked.md): transactions and logged denials, under faults on real processes (F44, F45)
- [backups-imports-and-upgrades-checked](backups-imports-and-upgrades-checked.md): rolls from 0.4, restores, failed backups, imports and killed control processes, on real processes (H400, D401, D402)
- [streams-checked](streams-checked.md): a million records through faults, power cuts, trimming and an upgrade, on real processes (D660, H661)
- [comparisons-and-salvage-checked](comparisons-and-salvage-checked.md): planted gaps, salvages from two survivors, and refills beside old disks, on real processes (H440, H441)
- [scale-and-speed-checked](scale-and-speed-checked.md): writes in doubt, gathered writes, proven keepers, the calendar and the parallel import, on real processes (H680)
- [fixes-in-0.3](fixes-in-0.3.md): the long list behind the changelog
- [what-the-features-cost](what-the-features-cost.md): the peak and three tournaments, before and after levels, inquiries, local indexes and separated values
- [what-the-fixes-cost](what-the-fixes-cost.md): the peak and the tournament, before and after the fixes of the bugs below

**Finding bugs**

- [eased-tests](eased-tests.md): the tests that had been eased, and what became of each
- [replaced-tests-checked](replaced-tests-checked.md): an independent verdict on each test that was replaced or changed after 0.4
- [tests-that-can-fail](tests-that-can-fail.md): verdicts for scripts, one rig, skips that fail CI, and `go test -short`
- [open-leads](open-leads.md): suspicions that nobody has settled
- [simulation](simulation.md), [checking-histories](checking-histories.md), [checking-transactions](checking-transactions.md), [checks](checks.md), [faults-found](faults-found.md), [review](review.md)
- [a-quiet-past](a-quiet-past.md): why a key that became steady stayed hot, and why its baseline now starts again
- [admissions-parts](admissions-parts.md): each part switched off in turn, over many seeds with faults, and the one that was deleted
- [failing-seeds](failing-seeds.md): the seeds that still failed, each traced, and how often new ones do
- [tests-judged](tests-judged.md): guards that no test missed, verdicts that were thrown away, and checks that had been loosened after a failure
- [ci-as-one-queue](ci-as-one-queue.md): each test on cores of its own, the longest first, and how many it needs
- [tests-that-fail-by-chance](tests-that-fail-by-chance.md): how narrowly the tests on real time pass
- [backlogs](backlogs.md): why bystanders were refused in the seconds after an outage, and the checks that changed
- [simulating-what-ships](simulating-what-ships.md): the real routers and controller in the simulation, bystanders checked there, and what that found
- [excuses](excuses.md): two seeds, a skipped test and a lenient torture, traced and mended

## Bugs

Each bug that was found after 0.2 has a page in [bugs](bugs/README.md).
