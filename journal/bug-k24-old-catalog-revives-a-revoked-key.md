# K24: after an old catalog, a revoked key can work until control hears from the nodes

The documents had called this a limit. **Shown on real processes by** an independent tester of the promises, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** security.

**Promise:** P59 and P51.

**What it takes:** a key is revoked, and rejected. Nodes are cut from control, control's folders go back to a copy from before the revocation, and the routers restart.

**Expected:** the key is rejected, or the router waits.

**Got:** the key's `UpdateItem` gets a 200.

**Runs:** 3 of 3. The control, in which control keeps its folders, passed 2 of 2.

**Cause:** a router that starts believes the first list of keys that it gets (`internal/router/keys.go:55-57`), and control gives one out before it has heard from any node. The nodes keep revocations (`internal/node/revocations.go`), and the router can reach them here.

**It is open.** No fix has been tried. `TestAnOldCatalogRevivesNoRevokedKey` shows it.
