# H121: the loss of the largest zone stops control from confirming any change

**Found by** an independent tester of old catalogs, at `017e3059`.

**Promise:** P36. It came with the escrow: `27c4f313` passes.

**How it showed.** Three zones had three, one and one nodes, and the largest was killed. Every partition kept its majority, and served. After the grace, `UpdateTable`, `CreateAccessKey` and `CreateBackup` each still got a 500 after 15 s. `status` says to bring the nodes back or declare them lost.

**Cause.** `chooseKeepers` fills its eight places even if that puts over half in one zone. `changeKeepers` can't replace the dead ones without a quorum of them. By reading, zones of six, one and one fare the same.

**Script.** `experiments/escrow/one-zone-stops-all-changes` (at `539f7ade`). With `--control` a small zone dies instead, and it passes.

**Fix.** With three zones or more, none gets over half of the keepers.

**Cost.** A cluster with uneven zones has fewer keepers. A zone that has exactly half was still needed for a catch-up, until [H141](h141-a-zone-holds-half-of-the-keepers.md).

**Test.** `TestChangesOutlastTheLargestOfUnevenZones`.
