# Repairs have a deadline, and disks a size

## The problem

A trial with 4.4 GB on each node rebuilt a lost zone at 14 to 17 MB a second for each survivor, while the CPU idled and requests' p99 was about 5 ms.
At 225 GB that leaves every partition with two replicas for two hours (calculated). Control also began that rebuild after 20 s, whatever its size, and knew nothing of how much a disk could hold.

## The pace

The [budget](background-work.md) cut its rate whenever 1.5% of requests took twice the calm p98. On a quick machine that is a matter of two or three milliseconds.

| option | result |
|---|---|
| A floor of 48 MiB a second each way | In the trial it halved the time, and took the p99 from 12 ms to 48. A disk that can't give so much would stop serving (reasoned) |
| A floor that follows from the bytes left and a deadline | The same at production's size, where the deadline always calls for the whole floor (reasoned) |
| **A request is late only beyond 8 ms too, and the deadline doubles what is tolerated** | Chosen. The harm has a bound on any disk |

Control works out the pace that would end the repairs within five minutes, up to 50 MB a second, and tells each node. Without control a node keeps the last pace that it heard.
While a repair runs, each direction of snapshots also gets four times the share of other background work.

In the budget's model, where requests' calm p99 is 2.3 ms:

| the disk, MB a second | a move takes | a repair takes | the p99 beside the repair, ms |
|--:|--:|--:|--:|
| 50 | 18 | 32 | 8.8 |
| 200 | 27 | 137 | 8.6 |
| 700 | 93 | 500 | 8.0 |

On a disk of 80 MB a second with a calm of 4.6 ms, a repair that was on time took 36. With 45 due it took 45 at a p99 of 11.5 ms, and with 500 due it stopped at 54 and 17 ms.

**A wrong guess.** The first version let 1.5% of requests be late, as other work does. That is a bound on the p98.5, so repairs allow half as many.

It also took the limit as twice the node's calm p98, which the model showed to be only 1.4 to 1.5 times the calm p99. At 2.5 times, the p99 rises 1.7 times, and a repair on the two larger disks goes 45% faster.

**A lost zone slows requests by itself**, since survivors lead half as much again and each write waits for both replicas. The budget took that for the repair's harm, and relearnt its calm by only a tenth a second.
A trace showed it at the floor for 9 s. Once the work has been at the floor for a second, the calm now follows ten times faster.

## Placement was a limit too

A move counted for up to 8 of a node's 32 points by its partition's load. At production's rate on few partitions, a node so took part in four moves at a time, and each waits for a report and a plan. A repair now counts by its size alone.

For 600 nodes of 225 GB in ten cells, `BenchmarkALostZoneOf600Nodes` has each survivor receive at 50 MB a second whenever it has a move. The least possible is 37.5 minutes.

| | minutes |
|---|--:|
| At most 512 moves in the cluster, as it was | 51.7 |
| Three for each node that is up | 45.6 |
| And each goes to the node that is receiving fewest, not the lightest | 40.4 |

With four for each node the limit never binds, and every plan searches a thousand times for a node that isn't busy. In rough runs of a model without cells, that took about twice as long as a plan with three.

## On real processes

`heatsink bench disk --nodes 6 --routers 2 --procs 4 --cores 22 --generator-cores 10 --parts zone --partitions 120 --rate 15000 --warm-up 2s --calm 4s --surge 6s`, on an idle virtual machine of 32 cores.
That is production's 2,500 requests a second for each node, and a tournament adds 5,000. Each node's data is ten times its memory. **All six nodes share one disk.** No run refused an ordinary request or gave a wrong answer.

| MB on a node | build | MB a second for each survivor | p99 of reads / writes, ms: calm | zone down | rebuilding |
|--:|---|--:|--:|--:|--:|
| 500 | Before, two runs | 18.7, 16.8 | 11 / 14, 8 / 10 | | 31 / 41, 27 / 34 |
| 500 | Harm in milliseconds, and repairs counted by size; three runs | 16.2 to 16.8 | 8 / 10 to 9 / 13 | | 26 / 32, and two stalls |
| 500 | And the calm relearnt sooner | 22.7 | 7 / 10 | 11 / 17 | 33 / 51 |
| 500 | The same at half the traffic | 20.4 | 6 / 10 | 6 / 8 | 10 / 16 |
| 500 | The same at full traffic, with the data on `tmpfs` | 36.0 | 7 / 7 | 6 / 7 | 13 / 15 |
| 3,000 | All changes, and overdue from the start, as at 225 GB | 30.4 | a stall | 8 / 13 | 38 / 139 |

The first two rows had 26 cores, and timed the rebuild from its first byte. The later ones also have other changes to nodes. The first changes alone gained nothing here, because the calm p99 is already about 10 ms.

**The target of 50 MB a second within twice the calm p99 was missed.** What we took to stand in the way, though [later runs](cheaper-repairs.md#on-real-processes) put it elsewhere:

- **The shared disk.** At 3 GB, requests alone had it reading 320 to 420 MB a second in 20,000 to 26,000 reads. With the rebuild it levelled off at about 31,000 reads, 800 MB read and 430 written, and the slowest requests spent 82 ms on it. In production each survivor has a disk to itself.
- **The CPU.** A survivor used 2.3 to 2.9 of its four cores before the rebuild, and 3.0 to 3.5 during it. With the data in memory the rate was only 36.
  In a profile of a rebuild without traffic, 40% went to fetching separated values, with one system call and one block of the cache for each. Reading a blob file's run at once should save up to half of that (reasoned).
- **The end.** At 3 GB the last 12 s moved a tenth of the data, with the allowance at its highest. We didn't trace that. At 0.5 GB, control's first plan and last report take about a fifth of the time.

**Stalls.** In two of the first three runs with many moves at once, the p99 was about a second. We suspected the moves. But in one the host had kept the machine's cores waiting for 48 s in all, and in the other the generator was as late as 290 ms.
It didn't recur. Later a calm trial, with no repair, had its slowest requests spend 68 ms executing and not on the disk, as did one rebuild (47 ms). So some stalls are inside the node or its host, and are not the repair's. Their cause is still unknown.
Two more runs, one of them of the old code, were starved by the host and ran out of time.

## The grace

| option | why not |
|---|---|
| 20 s, as it was | Every reboot begins to move 225 GB, and every short outage of a zone 45 TB |
| 10 minutes, as the files in `deploy/` had | It triples a dead node's window, and is still short beside a zone's rebuild. A small cluster waits for nothing |
| One time for a node and another for a zone | Half a zone is neither, and both depend on the data |
| **As long as the rebuild would take, from 20 s to 30 minutes** | Chosen |

An outage that is shorter than the copy ends sooner by waiting. A longer one leaves partitions short for at most twice as long as it had to.
The copy is of all that is missing in the node's cell and zone, onto the nodes there that are up, or onto the whole cell if there are none. So the wait grows by itself as more of a zone goes.

With 2% of disks failing in a year, one of 400 survivors fails within the 30 minutes with a chance of 0.05%. That stops some partitions until the zone returns, and loses nothing.

`--grace` still sets one fixed time. A value of zero used to mean no wait, and now means the default.
A newly elected control process used to begin every wait again, which would now have stopped a zone's rebuild for up to 30 minutes. So the catalog records that a node has had a long grace, and the next one waits 20 s.
A wait that isn't over does begin again. Keeping its start would need a clock that both processes trust.

## Disks

A node reports what its store takes, and what is free above its reserve. Their sum is its size.
The file system's own figure was rejected: on a laptop or a build machine that other programs have filled to 85%, nothing would ever be repaired.

Room is one of placement's obstacles, so balancing, merges, announcements, cells and repairs all heed it. A move counts from the moment that it is planned, at one and a half times its items' size.
It goes on counting for 3 to 6 s after it has ended, because the node's figure may be two seconds old. At first it didn't, and [a test failed by chance](tests-that-fail-by-chance.md#a-replica-that-was-counted-nowhere).
Room comes before zones, so a dead node whose own zone is full is rebuilt in the others. For a new table, which has no data yet, zones come first.

**The limit of 80% holds for repairs too.** So a cluster that is 85% full everywhere no longer rebuilds a dead node, though it could. We chose that because a partition with two replicas serves, and a full disk refuses writes.
`status` says so, and an alert fires after an hour over 80%. The exception is a partition with one node down and another full. It takes no writes anyway, so it may fill a disk to 90%.

How much must leave a disk that is over 90% is decided once, as a share of its items. Going by each report would shed far too much, since room is freed only by later compactions (reasoned).

## Logs for a member that is down

Each partition keeps up to 32 MiB for one, or a quarter of its size. Nothing bounded the sum until the disk was full ([H31](bugs/h31-results-fill-the-disk.md#logs-for-a-node-that-stays-down)).
Once all logs take a twentieth of the disk, or half of its room, that much is shared out by the partitions' sizes, and a leader gives up a backlog that is over its share.
Those that go are the cheapest to replace by a snapshot. On a terabyte, 50 GB is two and a half hours of production's writes.

The old conditions stay: the member has been down for a minute, and its snapshot should fit. A partition is judged only when it has a turn, so an idle one keeps what it has.
Followers cut as their leaders do, so a small disk among large ones has no cap of its own.

## A zone that returns

A leader's queue for each peer holds up to 128 MiB, and a survivor has 20 peers in a zone that returns ([H9](bugs/h9-memory.md#in-a-catch-up)).
Old entries are now read only while less than 4 MiB waits for the follower's node, unless a majority needs them. One allowance for all the queues was rejected, since a slow peer would use it up.

**It gained nothing that we could measure.** Twelve nodes with a cache of 64 MiB lost a zone, which missed 2.3 GB of updates in 192 partitions, and returned with its four nodes on one core:

| most memory, MiB | survivors before | survivors in the catch-up | the returning nodes |
|---|--:|--:|--:|
| Before, two runs | 186 to 205 | 209 to 222 | 282 to 323 |
| After, one run | 201 to 228 | 220 to 239 | 316 to 335 |

The pauses for a late follower had already kept the queues short, as they did when the returning nodes had small memtables instead. The new rule makes that a bound, which only a test on the shard's stage shows.

## First partitions

A new global index started with the partitions of its budget, and a restore ignored its size if the table had the tag `heatsink:partitions`. In the trial one node then got four or five times its share.
Both now start with two partitions for each `--split-bytes`, unless reshaping is off. An index is taken to be as large as its table if it has all attributes, and otherwise 100 bytes an item.
That is too much for a sparse one, so its partitions may merge once it has been filled, and not before. If the guess would pass a key's limits, it is dropped. The trial was not run again.
