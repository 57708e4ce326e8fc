# A cluster has one identity

## The problem

`heatsink found` can be run twice with the same secrets, so certificates don't tell two clusters apart. Control knew them by the origin of [the escrow](escrow.md), but looked only as a node joined. Nothing else looked at all. So one cluster's leaders refilled the other's nodes ([D1001](bugs/d1001-a-second-cluster-takes-in-the-firsts-nodes.md)), and a router could carry a level across ([D1280](bugs/d1280-a-router-finishes-another-clusters-upgrade.md)).

## The design

The identity is that origin. It lives beside the level, in `level.Gate`, and travels wherever a level does.

| process | has it from | checks it |
|---|---|---|
| control | its catalog | in a node's deposits, unless the node has reported to this catalog before, and beside a router's level |
| node | its deposits, or the control that has let it in | in every batch of requests, every order, and every stream from a peer |
| router | control | when control's changes. It follows, unless its level would then be too high, and exits if so |

Zero passes every check. That is an empty node, which its peers must be able to refill while control is down, or a process of 0.5. So it needs no level, and nothing new is stored. It costs 10 bytes and one comparison for each batch.

An empty node can thus get a replica from one cluster and then join the other. From then on its old peers refuse it. Control doesn't adopt that table while one of its members is turned away. If they are all down it may, but that lets none of them in.

## The options

All but the chosen one were only reasoned.

| option | verdict |
|---|---|
| A new random ID, written at the founding | Clusters of earlier releases have none, and a lost catalog must get it back. The origin already does both |
| An ID in the certificates or the handshake | `init` runs before `found`, and an empty node gets its identity while its connections are open |
| An ID in each table's settings | It needs a level, and earlier tables would never have one |
| A node keeps its first identity for good | 0.4 joined escrows, and control that has lost the escrow's key begins a new one. Their nodes must follow |
| A router keeps its first identity for good | Whoever empties a cluster and founds it again would have to restart the routers, which 0.5 didn't ask |

**A wrong guess.** We took a founded catalog to have an origin. It draws that with its first deposit, which can wait seconds for a level, and meanwhile let in anyone.

## What is left

Nodes of 0.5 still take anybody's word. Backups go by the catalog's foundings and histories by their lines, and not by this identity.
