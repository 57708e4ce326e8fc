# The escrow: a catalog proves itself current

## The problem

An old catalog [caught up from partitions](catching-up.md), which log only tables, and only once a change has reached them. Everything else went back with the catalog, and it could not even tell that it had missed something.
Scripts on real processes showed an acknowledged budget undone ([K2](bugs/k2-old-catalog-undoes-a-change.md)), a key lost ([K6](bugs/k6-old-catalog-loses-an-access-key.md)), a revoked key writing ([K24](bugs/k24-old-catalog-revives-a-revoked-key.md)) and a late `DeleteTable` deleting the next table ([K17](bugs/k17-late-delete-table-deletes-its-successor.md)), each in three runs of three.
Every earlier fix had added one more hint to the nodes' reports. None made the nodes that were told of a change overlap with those that a catch-up hears.

## The design

Control leaves three encrypted *deposits* with the nodes.

| part | holds | kept by |
|---|---|---|
| nodes | addresses, stores, drains, lost disks, and who the keepers are | every node |
| keys | the access keys | the *keepers*: up to eight nodes, spread over the zones |
| calls | the 1,024 outcomes that were signed last, the latest date among the rest, the last 256 deletions with the dates of their last writes, unfinished backups, tables that are being created, and changes that no partition has logged | the keepers |

1. **A change is answered only once half of the keepers have synced it**, and at least two. That includes rejections, since a late copy of a rejected call must be rejected too.
2. **After a founding, control waits for enough keepers that one of them is in every such half**, and for 3 s for any other node. Until then it changes nothing, describes no table, and gives routers no keys. It then takes the latest version of each part. An ordinary election doesn't begin this again.
3. **Keepers change through a joint configuration.** So an old list of keepers leads to the next, and any node can show an empty catalog a list.
4. **No partition hears of a call before the keepers.** So a creation that is cut short can be finished, and a change is never found without its outcome.
5. **Escrows are never merged.** An operator [founds a cluster](founding.md), and a node that holds another's escrow is turned away.

A deposit is encrypted with AES-GCM, and its part and version are authenticated. The key comes from a secret in control's `cluster.json`, which rotations and `new-key` leave alone.
A folder from before 0.4 has none, so there it is derived from control's private key, and written down at the next rotation.
We first derived it from the first access key. A review pointed out that clients know that one, and could use it even after its revocation.

Control doesn't track which change touches which part. It builds each part from the catalog, at every call and twice a second, and issues a version if the digest differs.

## The options

Only the last was built. The others were judged by reasoning.

| option | verdict |
|---|---|
| Answer a change once a partition has it | A table with no majority could not be changed or deleted, and keys and outcomes belong to no partition |
| Write to any two nodes, and hear all but one, as for revocations | After a power cut with two of 600 nodes dead, no router would get keys |
| A majority of all nodes | Every `CreateTable` would make 600 nodes sync, and an old catalog doesn't know how many nodes there are |
| A hidden table | It stops with two particular nodes, and after a power cut its partition needs control's word, which would need the table |
| For K17, keep only the latest signature's date | One client whose clock is five minutes fast would stop everybody's changes for five minutes |
| **A few keepers** | Eight outlast any three nodes, or one zone of three |

With an even number of keepers, exactly half can't serve both to write and to catch up. Writing got the half, since nodes are down far more often than control is founded.

## What it costs

- A change waits for one more sync on the keepers, and a new table for that before its replicas are made.
- With over half of the keepers out of reach, such as two nodes of three, a change gets a 500, and its table stays `CREATING`, `UPDATING` or `DELETING`. `declare-lost` and `remove` don't wait, since they end such waits.
- After control's machines have rebooted with half of the keepers down, a router that starts serves nobody until one returns, or an operator runs `trust-disks`. With any node down, the catch-up takes 3 s.
- A new cluster's routers are ready only once it has been founded.

## What it doesn't reach

Until 0.4, an empty catalog that heard only new nodes, three or more, took them for a new cluster, and later merged the two escrows. [An operator's command](founding.md) has ended that.

A deposit that turns up after the catch-up adds keys and bars copies of its calls, but changes no table. Unless the catch-up was cut short, it was never acknowledged, and a deletion must not take effect after its owner has seen the table alive.

Below level 4 there is no escrow. Control then gives out keys once half of the nodes have said which were revoked.

An independent tester of old catalogs judges that the first argument holds only if no router is running and a new cluster may take no further step, such as a flag: a router's `Watch` tells the two apart ([D199](bugs/d199-running-router-believes-a-new-cluster.md)), nothing forces the mistake to outlast the true catalog's return ([D197](bugs/d197-false-start-destroys-the-keys.md)), and a late deposit need not give outcomes without their changes ([D194](bugs/d194-retry-gets-200-for-nothing.md)).

## Tests

The controller's are in `recovery_escrow_test.go`. The simulation has the escrow [in every run](founding.md#the-escrow-in-every-simulated-run).
