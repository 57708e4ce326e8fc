# D212: after a false start, control's next reboot follows a stale escrow

**Found by** an independent tester of the late fixes, at `9abd6f81`. It breaks P24.

An empty catalog meets two new nodes before nine old ones, and the cluster recovers. Later, control reboots with its folder intact. An acknowledged backup set that was being made then vanishes, in 3 runs of 3.

**Cause**, from reading. The catalog keeps the false start's origin, while former keepers keep parts of the earlier one. At the next founding, `collect` (`internal/control/controller/escrow_catch_up.go`) takes those for the cluster's, and the latest for a stranger's. `takeBackups` then clears the current set.

**Script.** `experiments/second-look/restart-follows-a-stale-escrow`. It passes with `--control`, which leaves the false start out.

**It is open.** It comes from the fix of D197, which destroyed keys and so was worse. Lowering the origin before the earlier keys are merged would bring that back.
