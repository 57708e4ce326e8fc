# H15: with control down, a router couldn't find a table that had moved

## How it showed

A router used a table. Its three nodes were drained, one after another, and control was stopped. The router then answered 503 for as long as control stayed down, though every node was up.

## The cause

With control down a router asks nodes where a table is, but it knew only those that were in some route that it had seen. It also asked just 32 of them at each try.

## The fix

The answer to a router's long poll of control lists all nodes' addresses, whenever a digest shows that the router lacks the present list. That opens no connection.
With control down the router asks them 32 at a time, in random order, until each range of the table has been described ([`refresh.go`](../../internal/router/dispatch/refresh.go)).
It stops if none of the 32 answers, since then the network is more likely at fault, and tries again a second or two later.

## The cost

Each router keeps the list, and is sent it again when a node joins or is removed. A search for a moved table may ask every node once.

## Nodes that joined while the router was cut off

A router that had been cut off from control since before a node joined still didn't know of that node. Nodes now [keep control's list](h20-failure-passes-for-success.md#trust-disks) too.
If a search ends with some range still lost, the router asks three of the nodes that answered for their lists, and searches the nodes that are new to it. That is three more calls for each search that fails.
A router that reaches no control process, and none of the nodes that it knows, has nobody to ask.

## The tests

`TestARouterServesAMovedTableWithControlDown`, on real processes, and `TestWhollyStaleRoute`, which now has a case with 600 nodes.
For nodes that joined later: `TestATableIsFoundOnNodesThatControlNeverListed`, and on real processes `TestARouterThatIsCutOffFromControlFindsATableOnNewNodes`.

Tried once on real processes: the table moved to three nodes that joined after the router had used it, its old nodes and control were stopped, and a `DeleteTable` failed. The router then served it in 1.3 s.
