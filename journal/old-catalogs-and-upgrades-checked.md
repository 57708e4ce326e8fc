# Old catalogs and upgrades, checked from outside

A tester who wrote neither tried to break [the catch-up](catching-up.md) and [upgrades](../docs/upgrading.md). The machine was overloaded, so the times are rough.

## What was found

| | how it showed | cause | cure |
|---|---|---|---|
| D60 | A partition moved, its former nodes were emptied, and its leader was cut off from control as that went back. Control took changes, never found the partition again, and left the table `UPDATING`. In the controller's tests it could be deleted too | By the old map the partition was beyond repair, and only the nodes on that map were asked. Followers report no partitions | Any node that lists a replica of an unsure table, and isn't on its map, is asked |
| D61 | With control's folders emptied and the nodes out of reach, routers said `ResourceNotFoundException` of a live table after 3 s. In the controller's tests, two new nodes that reported first ended the roll call | Silence counted as an answer, and so did the word of nodes that knew of no others | The roll call needs two nodes that are accounted for, and stays open to newcomers for its first 3 s |
| D63 | A paused leader woke after the going back, and `DescribeTable` showed the settings from before a change that had been completed. 4 of 200 fresh seeds of the simulation showed it too | Changes waited for a majority of the partition's nodes, but descriptions took any leader's word | Both wait for the majority |
| [D62](bug-d62-late-copies-after-an-old-catalog.md) | Late copies reached the next table of a name | | Open |

Before changes waited for that majority, the same paused leader turned a time to live back on, and an item was deleted. `e2e/old_catalog_witnesses_test.go` has these cases on real processes.

Two limits remain, and both were shown.

- **A change is acknowledged after 2 s even if no partition has it**, and an old catalog then loses it. A budget shows that by `UPDATING`. Deletion protection, a tag, and a time to live that is turned on show nothing.
  One leader that has just been cut off seems to be enough. Holding the answer back would close this, but calls to a table with no leader would then fail where they now succeed.
- **An empty catalog that reaches only new nodes takes them for a new cluster.** Nothing that control hears from them tells the two apart.

One more seed of the 200 was a false alarm: the simulation had counted on a change that an election lost before it was committed, which no client would have been told of.
Seed 21000001081 refused three bystanders while the catalog went back every second and two nodes were behind firewalls. It was not traced.
