# The journal

One page for each decision that shaped Heatsink: what the problem was, what was tried, the numbers, and the wrong
guesses. Pages say what was only reasoned and not run. They are a record, so they aren't rewritten when the code
moves on; [docs/](../docs) says how things are now. Designs that lost are kept in [experiments/](../experiments).

Many figures were taken on a machine that was busy with other work, and are marked as rough. Counts of refusals and
wrong answers don't suffer from that. Latencies do.

**The main job**

- [heat](heat.md): which keys are hot, and how a player's burst is told from a flood
- [habits](habits.md): steady keys, against hot ones that were warm before or heat up slowly
- [starvation](starvation.md): a backlog must shut out no key, even a hot one
- [admission](admission.md): leaders spend the budget, against routers that lease it
- [scheduler](scheduler.md): one classifier, one queue and one rule for waiting, in place of much of the above
- [split-boundaries](split-boundaries.md): where to cut, against a midpoint and a median
- [bolder-splits](bolder-splits.md): room within a second, and the four things besides the wait that stood in the way
- [merges](merges.md): undoing a split, with a freeze that is never undone; a hundred openings
- [shared-reads](shared-reads.md): one read for a crowd, against a copy at the router
- [failover-queue](failover-queue.md): who waits, and in what order, while there is no leader
- [landing](landing.md): where a lost node's leaders go, and why they all went to one
- [overload](overload.md): bound the work, not the number of requests
- [lateness](lateness.md): one account of it, a pace and a window, in place of three loops that kept the cluster down
- [recovery](recovery.md): why it was slow after retries, a slow machine or a full core
- [plateau](plateau.md): why overload brought handovers, elections and unknown writes, and why hot keys didn't pay for all of it
- [baseline](baseline.md): the first version that did the job, and its figures
- [earlier-figures](earlier-figures.md): the tournament and failover before the scheduler

**Keeping data**

- [consensus](consensus.md): Raft without its clock, one thread for a table, splits without elections
- [liveness](liveness.md): nodes ping, groups sleep
- [minting](minting.md): no token is minted twice, even behind a firewall
- [old-disks](old-disks.md): suspect every restart
- [proof-of-the-latest-disk](proof-of-the-latest-disk.md): a mark outside the disk, so that a restart needn't wait for the dead
- [holes](holes.md): a chain through every batch, since the last sync doesn't prove those before it
- [missed-splits](missed-splits.md): a stale replica gives up its data and keeps its vote, so that no partition waits for a neighbour
- [storage](storage.md): one Pebble, and a disk that misbehaves
- [execution](execution.md): evaluate at the leader and log the effect, so that nothing slow is on a shard's thread
- [bad-disks](bad-disks.md): syncs that fail or hang, full disks and flipped bits, on real processes
- [full-disks](full-disks.md): a compaction that waited for its own room, bursts, and ballast
- [clocks](clocks.md): the time that most nodes agree on
- [rebuilding](rebuilding.md): why a large partition under writes was never rebuilt, and why no test saw it
- [replica-parts](replica-parts.md): one type of 120 methods becomes a dozen
- [request-ids](request-ids.md): remembering every write for ten minutes
- [backups](backups.md): accounts kept by hash, a catalog that picks the attempt, and restores through the log
- [items](items.md), [time-to-live](time-to-live.md)

**Around it**

- [protocol](protocol.md), [routing](routing.md)
- [catalog](catalog.md), [control-recovery](control-recovery.md), [placement](placement.md)
- [client-limits](client-limits.md): whom to evict when connections or memory run short
- [access](access.md): a certificate for each role, rotation without an authority's key, and limits with no counter
- [false-reports](false-reports.md): control calls back before a report changes the catalog
- [console](console.md)
- [trouble](trouble.md): routers count what clients were told, and the catalog remembers it for a day
- [tree](tree.md): the controller in parts, a second binary, and tests side by side

**Speed and size**

- [measuring](measuring.md): how not to flatter
- [intervals](intervals.md): how many openings it takes to tell 1.1 from 1.2, and what the instrument first showed
- [game-servers](game-servers.md): shared pools and the SDKs' retries, imitated and checked
- [capped-links](capped-links.md): measuring overload on one machine
- [item-cache](item-cache.md), [transport](transport.md), [router-cpu](router-cpu.md), [wakeups](wakeups.md), [packets](packets.md), [tail-latency](tail-latency.md)
- [front-door](front-door.md): event loops, against a goroutine for each connection
- [congestion](congestion.md): larger batches and fewer leaders for a node that is behind
- [scale](scale.md)

**Finding bugs**

- [simulation](simulation.md), [checking-histories](checking-histories.md), [checks](checks.md), [faults-found](faults-found.md), [review](review.md)
- [a-quiet-past](a-quiet-past.md): why a key that became steady stayed hot, and why its baseline now starts again
- [admissions-parts](admissions-parts.md): each part switched off in turn, over many seeds with faults, and the one that was deleted
- [failing-seeds](failing-seeds.md): the seeds that still failed, each traced, and how often new ones do
- [backlogs](backlogs.md): why bystanders were refused in the seconds after an outage, and the checks that changed
- [simulating-what-ships](simulating-what-ships.md): the real routers and controller in the simulation, bystanders checked there, and what that found
- [excuses](excuses.md): two seeds, a skipped test and a lenient torture, traced and mended
