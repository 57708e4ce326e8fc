# Old catalogs and upgrades, checked from outside

A model that wrote neither tried to break [the catch-up](catching-up.md) and [upgrades](../docs/upgrading.md). The machine was overloaded, so the times are rough.

## What was found

| | how it showed | cause | cure |
|---|---|---|---|
| D60 | A partition moved, its former nodes were emptied, and its leader was cut off from control as that went back. Control took changes, never found the partition again, and left the table `UPDATING`. In the controller's tests it could be deleted too | By the old map the partition was beyond repair, and only the nodes on that map were asked. Followers report no partitions | Any node that lists a replica of an unsure table, and isn't on its map, is asked |
| D61 | With control's folders emptied and the nodes out of reach, routers said `ResourceNotFoundException` of a live table after 3 s. In the controller's tests, two new nodes that reported first ended the roll call | Silence counted as an answer, and so did the word of nodes that knew of no others | The roll call needs two nodes that are accounted for, and stays open to newcomers for its first 3 s |
| D62 | A table was created, written to and deleted after the copy was made. Control went back, and the name was used again. A late copy of the write was applied to the new table, and one of the `DeleteTable` deleted it | Control refuses old dates only once it finds that it has missed something, and nodes listed only the tables that they held | Each shard reports the last table that it dropped. If the catalog didn't know that, it refuses the calls that were signed before it began, and new tables refuse such writes |
| D63 | A paused leader woke after the going back, and `DescribeTable` showed the settings from before a change that had been completed. 4 of 200 fresh seeds of the simulation showed it too | Changes waited for a majority of the partition's nodes, but descriptions took any leader's word | Both wait for the majority |
| D64 | A leader that had missed its table's deletion made an old catalog sure of the table, which was `ACTIVE` again. It showed in one of 200 seeds, and then in the controller's tests | The nodes that had dropped the table said nothing of it, and still counted toward the majority | A node counts only if it lists the table, or has been asked about it |

Before changes waited for that majority, the same paused leader turned a time to live back on, and an item was deleted. `e2e/old_catalog_witnesses_test.go` has that case, D60, D61 and D63 on real processes.

For D62, refusing old dates after every founding would have been simpler. But every power cut is a founding. Clients with slow clocks would then be refused for as long as they are slow, and everyone would be if control had started with its clock ahead (reasoned).
The price of the narrower rule is that a catalog which has missed nothing but rejected calls, or calls that changed nothing, doesn't notice, and lets their late copies through (reasoned).

Three more limits remain, and were shown.

- **A change is acknowledged after 2 s even if no partition has it**, and an old catalog then loses it. A budget shows that by `UPDATING`. Deletion protection, a tag, and a time to live that is turned on show nothing.
  One leader that has just been cut off seems to be enough. Holding the answer back would close this, but calls to a table with no leader would then fail where they now succeed.
- **An empty catalog that reaches only new nodes takes them for a new cluster.** Nothing that control hears from them tells the two apart.
- **A creation or restore that is cut short as the catalog goes back keeps its name until its owner deletes it**, as `heatsink status` says. After a power cut its lone replicas also keep their nodes from being ready, and `/readyz` advises `trust-disks`.

One more seed of the 200 was a false alarm: the simulation had counted on a change that an election lost before it was committed, which no client would have been told of.
Seed 21000001081 refused three bystanders while the catalog went back every second and two nodes were behind firewalls. It was not traced.

## What was run

An outside program ran 12 processes, each in a network namespace, on ext4 images that lose unsynced writes in a power cut. One table was under load, and was split, merged and moved all the time, and a backup was restored over and over.
Twelve owners each created, changed, prepared and deleted a table under one name, half of them with a local index, and compared every answer with what they had been told before.

| run | times that the catalog went back | operations on items | answers about tables |
|---|--:|--:|--:|
| To any earlier copy or to none, often twice running, amid kills, pauses, cuts, power cuts and a node's old disk | 20 | 23,634 | 9,017 |
| The same, after the cure for D62 | 18 | 16,739 | 6,506 |
| The same, after the cure for D64 | 13 | 13,496 | 7,541 |
| 0.2 loses power under load, 0.3 starts on its folders, and then goes back | 3 | 12,044 | 8,049 |
| 0.2 is killed under load, and 0.3 goes back to 0.2's catalog | 2 | 4,825 | 2,915 |
| Level 1 to 2, back in a power cut, forward again, `--finish`, and back to level 1's catalog | 1 | 19,460 | 5,421 |

**No run lost or doubled an item, gave a stale read, or expired an item while time to live was off.** The only changes that were undone were three of the kind in the first limit above, judged by their timing.
One restore was cut short as in the third, and one backup that had only just been asked for never became `AVAILABLE`, which is expected after going back.
An upgrade from 0.2 also held with 100 tables under load, a node behind and a power cut (181,932 operations).

`upgrade --finish` was refused with a node, a control process or a router dead, and with a node paused. It passed when a node had been killed a moment before; the older build then exited on that node's folder as soon as it reached control.
Three requests got no answer as their routers were restarted, in two rolling restarts.

With an election, one or two dead nodes, or a dead zone and the elected process, a table was created in at most 4.3 s, changed at once, and deleted in at most 2.1 s.

## The tests that were changed

The tests of control and of upgrades that these changes altered or removed were compared with their predecessors. Those that expected later changes to be lost are reversed, and the rest are as strict.
The test of a rolling upgrade now also restarts routers, and excuses only connections to the one that is restarting. It lacked a call that needs local indexes, and now has one. Beside other load on the same cores it once met one `busy` in 3,140 attempts.
