# K24: after an old catalog, a revoked key can work until control hears from the nodes

The documents had called this a limit. **Shown on real processes by** an independent tester of the promises, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** security.

**Promise:** P59 and P51.

**What it takes:** a key is revoked, and rejected. Nodes are cut from control, control's folders go back to a copy from before the revocation, and the routers restart.

**Expected:** the key is rejected, or the router waits.

**Got:** the key's `UpdateItem` gets a 200.

**Runs:** 3 of 3. The control, in which control keeps its folders, passed 2 of 2.

**Cause:** a router that starts believes the first list of keys that it gets (`internal/router/keys.go:55-57`), and control gives one out before it has heard from any node. The nodes keep revocations (`internal/node/revocations.go`), and the router can reach them here.

**Fix.** Control used to wait 3 s for the nodes, and then give up. Now routers get no keys until the catalog has caught up with the [escrow](../escrow.md), however long that takes. A running router keeps the keys that it has.

**Cost.** After control's machines have rebooted, a router that starts serves nobody while half of the keepers are out of control's reach. `trust-disks` ends that wait.

**Tests.** `TestRoutersGetNoKeysUntilMostKeepersAreHeard`, and on real processes `TestAnOldCatalogRevivesNoRevokedKey`.
