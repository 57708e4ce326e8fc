# D1303: a false map had control delete a partition's true replicas

**Found by** `TestAnOperatorMendsAMapThatAnImpostorSpoiled`, just after the fix of D1000 had caused it. No release had it.

**Cause.** Control took a large gap between two generations for proof of a salvage, and deleted the leader of the lower. An impostor with a node's certificate can put any generation into the map. `rebuild-map` then found no leader.

**Fix.** The table's record has the generation of its latest salvage, and control deletes only leaders below that.

Asking that the higher descriptor have a live leader was rejected, since the impostor can say that too. The list of lost disks can't serve either: a disk leaves it when it returns.

**Cost.** The record needs level 6, and goes with a lost catalog. Without it an overruled leader stays until its node is emptied. Routers take no answer from it either way.

**Tests.** That one, and `TestALeaderThatASalvageHasOverruledIsDeleted`.
