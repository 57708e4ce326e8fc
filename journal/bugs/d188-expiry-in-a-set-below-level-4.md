# D188: below level 4, a restored set still expires items that its source never would

**Found by** an independent tester of backups, at `7b20ed6e`, by reading the fix for D175.

**How it showed.** A cluster had been upgraded from 0.3, without `upgrade --finish`. Time to live was turned off while a set was copying the table, and 100 items then got dates in the past.
`restore-all` turned it on again, and 45 of them were deleted, or 63 in a second run. The documents say, for any level, that it is left off.

**Cause.** `noteChange` and `withSafeExpiry` (`internal/control/controller/backup_expiry.go`) go by the set's cut, and below level 4 it has none.

**Script.** `experiments/restores/expiry_in_sets.py --level-3` (at `539f7ade`). It passes with `--control`, and at level 4.

**Fix.** A change to time to live also clears it in the table's job, if that is being written. This needs no level.

**Cost.** As for D175.

**Test.** `TestASetWithoutACutKeepsNoTimeToLiveThatWasTurnedOffMeanwhile`.
