# A revoked key stays revoked

**The problem.** Tables [catch up from the nodes](catching-up.md) when the catalog goes back, but access keys did not. The runbook said to revoke them again, and an emptied catalog brought back the first key, which operators are told to revoke.

**The design.** Every node keeps the list of revoked keys, and shows it in its full reports. The list only grows, so copies are joined and need no versions.

- Control sends it after the commit, and confirms a revocation once two nodes have synced it. The roll call after a founding hears all nodes but one, so it meets one of the two.
- A running router remembers the list, so it never takes a key back. A new router gets no keys until the roll call is sure, or for 3 s.
- A key is listed by a hash of its ID and secret. Nodes have no secrets, so a stolen node still can't revoke a key.

The other options were only reasoned.

| option | why not |
|---|---|
| Nodes keep the whole keyring, so that later keys survive too | A stolen node would have every secret, or could forge a key. Sealing it needs a secret that outlasts rotations, and there is none |
| Only routers remember | They have no disks, and a power cut is when old copies are put back |
| Log revocations in every table's partitions | A cluster may have no tables, or 10,000 |
| Give routers no keys until the roll call is sure | After a power cut with two nodes dead, nothing would be served, and nobody could run `declare-lost` |

**What we hadn't foreseen.** The fix can lock operators out: the old catalog's administrator was revoked, and the successor is lost with the newer catalog. Sparing the last administrator would spare exactly the stolen key.
So `heatsink secrets new-key` replaces the first key in control's secrets, and a catalog that has no administrator takes it.

That fallback opened a hole, which a review found. A first key that was revoked below level 3 was in no list, so it was taken back, even by a catalog that had itself revoked it.
Now any revocation also lists the key in control's secrets, unless the catalog has that key. One that `new-key` made before it was needed is thus spent, and the command must be run again.

**Limits.** While control hears no node that has the revocation, a router that starts is given the key. Control then makes no new key, unless its catalog is empty, which looks like a new cluster.
The list has the latest 10,000 keys, and always the first. Keys that were revoked below level 3 aren't in it.

**Since 0.4**, nodes do keep the keyring, in [escrow](escrow.md), and routers wait for the catch-up.
