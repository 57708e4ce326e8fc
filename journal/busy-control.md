# Control at production's size

[The full-size run](full-size.md#restarted-routers-waited-for-maps) showed that control couldn't give restarted routers their maps. `heatsink-lab scale control` then showed more: three real control processes among stand-in nodes and routers, with 50 tables for each node.
This page has what was changed, and why. [The roll call](proven-keepers.md) has a page of its own.

## Results

These are from a machine of 32 cores that ran nothing but two to four such rigs. *Before* is `af5ca1a1`. Figures marked * had four cores for all of control and four for the stand-ins, on a host that withheld a quarter of them, and their *after* is from halfway through this work. The others had eight and eight, at `f03d0b03`. Each figure is one trial, and those of a cell share a cluster.

| | target | before | after |
|---|---|---|---|
| 200 routers start together, at 600 nodes: all have every map | 3 s | none, in three trials * | 1.1, 0.8, 1.1 s; and **4.4, 3.5**, 2.3 s * |
| MiB more for control meanwhile | 256 | 286, 178, 272 * | 99, 32, 21; and 185, 90, 133 * |
| Cores for 50 consoles, and the metrics every second | 0.1 | 0.56, and no look was answered in 10 s * | **0.15**, 0.06, 0.04 * |
| After a failover at 600 nodes: a map, and every leader known | | 3.9 s and 6.7 s * | 1.9 s and 5.2 s * |
| At 1,200: a map | 3 s | 5.1 s † | 3.0, 2.4, 2.6 s |
| At 1,200: every leader | | 8.0 s † | **15.0, 10.1, 11.6 s** |
| At 2,000: a map, and every leader | | 10 s and 19 s † | 3.7 s and **28.9 s** |
| At 2,000, after an outage: every leader | 10 s | not in a minute † | **35.5, 27.7 s** |
| Deposits while 30,000 tables are created | | 658 MB * | 96 MB * |
| Deposits for one change to a table | | 413 KB * | 17.5 KB * |
| That change takes | | 42 ms * | **67 ms** * |
| Bytes for a directory, on average | | 1,100 * | 550 * |

† is from the rig's prototype, on another machine. The old build didn't finish creating 60,000 tables in the time that we had, so **knowing every leader after a failover may have become slower**.
The six failovers and outages without a mark had one election each, and no node was taken for silent. A process that is off its cores for 750 ms still loses Raft's election.

**Settling at 2,000 nodes misses its target threefold.** In a profile at 1,200 nodes on a busy machine, the controller's one lock was held for most of that time. A partition's first report took about 15 µs under it, and censuses and plans took their shares. Decoding reports took twice as much CPU again, outside the lock, since those that are refused or put off come again whole.
We would next have a report name its partitions by ID and generation, and count again only the tables of a node that has changed. A reading of the metrics takes no rest, so while nodes come and go each still counts every partition.

## Asking for fewer full reports

Every node that owed a full report was asked for it every second, and most were decoded only to be put off. Control now asks 48 nodes at a time, and ignores the figures in the brief reports of those that wait.

With 1,200 nodes and **24,000 tables**, and nine cores for control and the stand-ins together, each build ran once, one after the other:

| seconds | before | after |
|---|---|---|
| After a failover: a map | 2.2, 2.5 | 2.0, 1.7 |
| Every leader known | 10.2, 14.4 | 9.5, 8.8 |
| After an outage: every leader known | 13.1 | 9.3 |

The change doesn't touch maps, so their difference shows the noise, which is nearly as large. With 45,000 tables, one failover afterwards took 3.2 s for a map and 18 s for every leader. **It was not timed at 2,000 nodes with all their tables**, and probably still misses 10 s there.

We had guessed at work that grows with the square of the nodes, since each full report lists them all. But 2,000 nodes with only 10,000 tables settled in 6.6 s before this change. The cost is in the partitions: about 20 µs each under the lock, half of it in finding and comparing the record.

Spreading a crowded table now moves no replica while over a fifth of the nodes are down, since repairs need the disks and links. It still moves leaders.

## Keeping nodes out of step

At 2,000 nodes and 100,000 tables on a busy machine, `7c705abd` took 27.9 s to know every leader after a failover, and 36.7 s after an outage. Its profile showed the controller in use for only about 12 s of 25: 5 for reports, 4.4 for plans, of which the test for crowded tables took 1.0, and 1 for censuses.

We reasoned from the code that a busy control puts nodes in step, and is then flooded and idle by turns. That was not observed. Each node now keeps a moment of its own for its reports (`f32fc9b0`), and the test for crowding no longer looks at every node (`a6ac6375`). A trial of both builds side by side at that size didn't finish in 8 minutes.

So we ran `heatsink-lab scale control --nodes 1200 --tables 24000 --trials failover,outage` three times, with each build's own stand-ins. The builds ran at once, on halves of an otherwise idle machine, which they swapped for the second run. Control had eight cores, and the stand-ins eight.

| seconds | `7c705abd` | `70197a2c` |
|---|---|---|
| After a failover: a map | 1.9, 1.7, 1.4 | 1.5, 1.7, 1.8 |
| Every leader known | 5.8, 5.1, 5.8 | 3.9, 4.0, 4.3 |
| After an outage: a map | 2.1, 2.6, 2.4 | 2.5, 2.3, 2.4 |
| Every leader known | 5.6, 5.0, 5.7 | 5.1, 5.1, 5.9 |
| Creating the tables | 23, 29, 23 | 31, 32, 23 |

**A failover settles about 1.5 s sooner, and an outage no sooner.** Creating the tables may be slower. The two changes were not timed apart, and the builds differ in others too. No node was taken for silent.

**At 2,000 nodes the target is still missed threefold.** `70197a2c` ran once alone with 100,000 tables, with eight cores for control and 24 for the stand-ins. After a failover it gave a map in 3.9 s and knew every leader in 25.3, and after an outage in 7.4 and 28.7. That is about what [earlier builds took](#results), so nodes in step were not the main cause. Four times the partitions take five or six times as long.

## Starting routers (F60)

Each router listed the busiest tables, which held the controller for 30 to 45 ms, and then asked for every map by name. Two hundred of them got nothing, gave up after 5 s, and control still did the work.

Now one snapshot is encoded for all, in compressed parts of 4,096 routes, which come to 3.6 MB. The question was how to share it without giving anybody an old map.

| option | verdict |
|---|---|
| Keep it for 10 s, and name the tables that have changed since | A prototype did, and loaded 200 routers in 1.2 s. But new tables and routes aren't announced, so a router could be ready without a table that was made before it started, and then lose control. It also sent whole any table with barred writes, which in an old cluster is nearly all |
| One answer for the whole snapshot | gRPC copies it for each caller: 1 GiB for 200 routers, and 10 for 667 |
| **A router gets only a snapshot that was begun after it asked** | This is the rule of [shared reads](shared-reads.md). It needs no list of changes, no lifetime and no invalidation, and costs a wait of up to two builds |

Later parts need no commit, since any later snapshot of the same term is new enough. A router notes what it hears while parts are on their way, and asks for those tables by name.
gRPC's pool of buffers has no size between 32 KiB and 1 MiB, so each part of about 130 KB would have taken and cleared a megabyte. Our codec now has a pool of its own.

A control of release 0.4 doesn't know the call, and the router then loads by name.

## Deposed for load

We found four ways in which load cost the elected process its job, or kept it from settling. A machine that was four to eight times oversubscribed showed them within a minute or two, and was of no use for timing.

1. **The handover to a process that more nodes reach.** A caller tries the others after 300 ms, so the followers of a late leader hear everybody. A log showed five handovers in 50 s, one of them for 1,188 nodes against 1,187. Each successor had the same work, and a catalog to load. A leader now concludes nothing while it is loading, or within 3 s of having kept a report waiting, or of its goroutines having waited 250 ms for a turn.
2. **Callers multiplied the work.** After a follower's refusal a caller came back in 20 ms, with its whole report. It now waits 300 ms if the process that is named has its call already.
3. **A late leader looked cut off.** After 2 s a node sends its report through a follower too. The leader then searched for a way to that node, which is a TLS handshake on every follower, for each of hundreds of nodes. We saw Raft's elections 5 to 8 s after each of three elections in a row, and take this for the cause. A relayed copy is now refused while the straight one waits.
4. **Reports had too little of the controller's time.** They shared it with a plan every 500 ms and with each census, however long those took. Both now rest three or four times as long as they ran.

Besides, a call whose caller has gone is dropped when its turn comes. Sixteen full reports may ask for the controller at once. Others count as brief ones after 200 ms, and are asked for again, so their nodes never seem silent.

**A wrong turn.** We first put all reports in a line, of which only the head asked for the lock. Go's mutex is fair under contention, so the whole line then got one turn for each round of everybody else. While 256 tables were being created at once, 500 of 600 nodes were taken for silent again and again. Only the full reports are limited now, and to sixteen.

**A second one.** A report counted as late only once it had ended. A leader that was stuck for seconds had ended none, and handed over.

## The failover

At 600 nodes on a busy machine, a new leader spent 0.9 s of CPU reading etcd, 1.2 s opening the controller, and 0.5 s on a first flush that compared every directory and description. No map needs placement or those comparisons.
So they are now the first *plan*, beside which maps are served. Six stretches of the catalog are read side by side, and without pages, since etcd counts all the remaining keys for each page. A call for maps is held during the load, so its caller isn't pausing when that ends.
The controller's clock starts only when reports can be heard. Before, the nodes' 3 s of grace were partly spent by then.

Followers that keep a decoded catalog would save most of what is left. That wasn't tried.

## Consoles and metrics

Each status counted every partition, and so did each reading of the metrics.

| option | verdict |
|---|---|
| Keep a status for a second or two | `status --check` just after a node's stop could pass. Commands wait on it, so no |
| Only share it, by the rule for snapshots | A count took 0.25 s. To stay under a tenth of a core, answers would take 3 s |
| **Share it, and keep each table's counts until something that they depend on changes** | Always current. In the calm no partition is looked at |

A table's counts end when one of its partitions' routes or flags change, or when any node's standing does. Every test of the controller compares the kept counts with new ones at each flush.
While nodes come and go, each census still counts everything. The order of the busiest tables is the one thing that may be old: by 0.1 ms for each table, or 3 s with 30,000, when the loads behind it are up to 10 s old anyway.

## A table that is enlarged

A raised budget splits a table on the nodes that it has. The pieces are idle, and 160 of them are nothing beside a node's 500 others, so balancing left them until the load came.
Control already evened out the partitions of [announced keys](announcements.md), whatever else the nodes hold. The same now applies to the partitions that a budget calls for, once some node has twice its share of them. The rule needs no record, so a new leader carries on.

Three things held it up, of which the tests had shown none:

| | 160 partitions among 30,000 tables on 600 nodes |
|---|---|
| Before | One node led all 160 after a minute |
| As first built | Spread in 34 s. But on six real nodes it once stopped with 30 of 60 on one. Late nodes take no leader, which can pass for being as even as can be, so it now tries again while the table is crowded |
| Another trial | One node still led 50 after a minute. There were 880 moves in that time, about as many as balancing and spreading together could have. Spreading now has room of its own |
| A third | One node led all 160. A new table is on the lightest nodes, to which balancing sends one large replica after another, and each fills a node's allowance for 15 s |
| With twice that allowance for spreading | 12.7, 9.3 and 11.2 s, on a busy machine |

Giving budgets a weight in balancing was the other way. It wasn't built: most budgets are far above their tables' load, and would outweigh what is real.

## Directories and deposits

Both are sent again and again with small changes, so both now use zstd with the earlier version as its dictionary (package `delta`).

**A directory** lists a table's hosts and goes to each of them. A report names the wide ones that its node remembers, by digest, and control answers with a patch. So control keeps nothing about any node, and a lost answer or an election costs one whole directory. A node still writes the whole to its disk, and directories of under 1 KB are sent as they are.

**A large deposit** is a sealed base and a sealed difference. A keeper that has the base is sent only the difference, and stores both, so each deposit on a disk is still whole and the escrow's proofs stand. A chain of differences would have been smaller, and would have made a gap possible. A new base is taken once the differences have cost as much as one.

## Routers that restart without control (K29)

That stays open. `deploy/` now avoids causing it. Kubernetes stops a router only once a new one is ready, and one disruption budget covers control and routers together. The systemd unit's stop waits up to ten minutes while the router says that it is out of touch, which it does after 10 s. Neither has been run under its manager.
