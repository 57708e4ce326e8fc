# D91: an empty catalog can deny a table of nodes that have just joined

**Found by** the simulation.

**How it showed.** At `66448c86`, seed 21000820150 of the simulation emptied the catalog 0.86 s after five nodes had joined. Twice, `DescribeTable` then said that an active table didn't exist. No item was lost, and the table came back.

**Cause.** Control calls a name free once all nodes but one have said which tables they hold. An empty catalog learns which nodes there are from the list that each was last given, in the answer to a report.
Here the first three to report had lists from before the other two joined. So control was sure for 46 ms, until a node with the whole list reported. A `CreateTable` of that name would presumably have been accepted meanwhile.

It takes a catalog that lacks two nodes, and a table on both, before the others have been told of them. It is akin to [the limit](../old-catalogs-and-upgrades-checked.md) that an empty catalog takes new nodes for a new cluster.

## The fix

The list of nodes is in [escrow](../escrow.md), and no replica of a new table is made until the keepers have a list that names its nodes (level 4). The roll call ends only once the catalog has that list.
`TestNoTableOfNodesThatHaveJustJoinedIsDeniedOrMadeAgain` tries `DescribeTable`, `CreateTable` and `UpdateTable` throughout the window. The seed is `TestAnEmptyCatalogDeniesNoTableOfNodesThatHaveJustJoined`. It costs a creation one more sync.

That seed runs below level 4, and still failed. So there a catalog that finds that it has forgotten a node also takes the first cure below, which new clusters are thus spared. The second was only reasoned.

| option | cost |
|---|---|
| Be sure only once every running node has had its 3 s to report | A new cluster's first table waits that long. It doesn't help if the two are down. |
| Place nothing on a new node until all nodes but one have confirmed a list that names it | A node is used some seconds later, and not while two others are down. |

Two more seeds had [other causes](k14-an-old-catalog-can-briefly-show.md).
