# D212: after a false start, control's next reboot follows a stale escrow

**Found by** an independent tester of the late fixes, at `9abd6f81`. It breaks P24.

An empty catalog meets two new nodes before nine old ones, and the cluster recovers. Later, control reboots with its folder intact. An acknowledged backup set that was being made then vanishes, in 3 runs of 3.

**Cause**, from reading. The catalog keeps the false start's origin, while former keepers keep parts of the earlier one. At the next founding, `collect` (`internal/control/controller/escrow_catch_up.go`) takes those for the cluster's, and the latest for a stranger's. `takeBackups` then clears the current set.

**Script.** `e2e/scripts/catalog/restart_follows_a_stale_escrow.py`. It passes with `--control`, which leaves the false start out.

**Fix.** It came from the fix of D197, which let the earliest origin win for good. Three rules now apply (`false_start.go`).

- After a false start, the catalog records the earlier escrow's keepers as it meets them. Once it has heard as many as a catch-up would, it has every acknowledged key. It then takes the earlier origin for its own, and versions decide again.
- Until then neither escrow replaces the other's keys or unfinished backups. Each only adds to the other.
- A part that is left over on a node to which another escrow has since written can't make its own escrow win.

**What we rejected.** Lowering the origin at the first meeting would bring D197 back. So would letting any escrow outrank those that it has met, since it may have met only a node that keeps no keys.

**Cost.** Two more fields in the catalog's record of the escrow. If both catalogs were making a set, only one of the two is finished. Between the first meeting and the takeover, a founding that hears the earlier keepers still follows those, and a change to a table that neither a partition nor that catalog has is lost.

**Tests.** `TestARebootFollowsNoStaleEscrow` plays the script. The first three in `false_start_test.go` try old, empty and intact folders, after a false start that has met any number of the nine nodes.
