# Keepers that prove their disks end the roll call

## The problem

After most of control's machines reboot, the catalog may be an old copy. So control gave out no name until all nodes but one had said which tables they hold. If one node in 500 is down, two of 600 are a third of the time ([K23](bugs/k23-after-a-reboot-a-majority-with.md)).

[The escrow](escrow.md) shows whether a call was missed, and needs only a quorum of keepers. That was tried once, and undone: the keepers' disks can go back with the catalog, and then show the same.

## The design

A node's [mark](old-disks.md) proves that it has forgotten nothing since its incarnation began, but not that the incarnation began on the latest disk. So control sends a keeper every part anew once in each incarnation, and names the run in that order. The keeper stores the name with the deposits. If that run is of its present incarnation, its deposits are *proven*: they were the latest then, and it has lost none since.

The roll call is needless for names if all of these hold as the catalog catches up (`provesComplete`):

| condition | the history that it rules out |
|---|---|
| A read quorum of the keepers is proven | They went back with the catalog |
| No node has shown a deposit that the catalog had missed | The catalog is old. The escrow doesn't hold settled tables, so the roll call must find them |
| The catalog lacked no table after its last founding | Catalog and keepers went back, a roll call began and made the keepers proven, and control rebooted again before it ended |
| Half of all nodes have answered | An operator gave up most keepers, and those have returned with the old catalog. Every node holds the list that says so |

No node hears of a table before a write quorum of keepers. So a table that the catalog lacks would be in a later deposit on one of the proven keepers.

The order names the run, so that one which was delayed across a reboot proves nothing. It is sent only after a commit, so a deposed leader can't send one.

## What still waits

- Keepers that reboot with control, as in a power cut. [K23's twin](bugs/k23-after-a-reboot-a-majority-with.md#why-the-wait-stays) shows that this wait is needed.
- **Moves are not in the escrow.** We first let the proof end the whole roll call. But control also relies on that to conclude that a partition has lost its disks, to discard a stray table and to regroup cells, and an old catalog with no missed call may well have missed moves. Those still wait for all nodes but one.
- It is judged once, at the catch-up. If one of the first keepers to report has rebooted, and the others come more than 3 s after the election, the roll call goes on as before.

## Tests

`TestAQuorumOfKeepersThatProveTheirDisksEndsTheRollCall`, and `TestKeepersEndNoRollCallUnlessTheyProveThatNothingWasMissed` with a story for each of the first three conditions. `TestATableIsCreatedAfterControlRebootsThoughTwoNodesAreDown` uses real processes. The simulation's nodes prove their deposits too. The fourth condition is only reasoned.
