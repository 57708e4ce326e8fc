# D1100: a complete set lacked a table that was deleted while it was being made, or held its empty successor

**Found by** an independent check of 0.5.

A set of 120 tables had begun. Two whose turn had not come were deleted, and one of them was created again. `backup-all` and `restore-all` both succeeded, and named neither. One table was missing, one was empty, and three transactions were split.

**The cause.** A member whose table had gone was `GONE`, which left the set `AVAILABLE` and which the commands dropped. Members were found by name, on purpose: an earlier bug was a complete set without a table that had been made again, and its fix was to copy the successor. That mended the list of names, and not the data.

**The fix.** A member is its table's ID. A set with a `GONE` member is shown as `INCOMPLETE`, also if 0.5 made it, and both commands name the table and fail. The schedule still counts such a set towards `--backup-keep`, or tables that come and go daily would stop all expiry.

**Not built.** Refusing the deletion until the table's turn would block `DeleteTable` for hours at 30,000 tables. Copying the table out of turn would save its items, but the catalog has only a place in the list, on which cuts, elections and the giving up of a set all rely. So the deleted table's items are still in no backup of this set.

**Tests.** `TestASetTakesNoTableThatHasReplacedAListedOne`, which used to demand the opposite, `TestASetThatLacksADeletedTableIsIncompleteAndLetsOlderOnesExpire` and `TestARestoreNamesATableThatWasDeletedBeforeItsTurnInTheSet`.
`TestASetHoldsATableThatIsDeletedBeforeItsTurn` is marked as failing.
