# D940: `restore-all` said nothing of a table that had no base

**Found by** reading. There were three ways for the command to exit 0 without a word about a table that had recovery on at the time.

| how | the fix |
|---|---|
| The table was deleted, or its recovery turned off, before its first base. The manifest dropped an ended table that had no window. | The entry stays for the recovery period, counted from the ending. The command fails for it up to the last second in which it may have existed. |
| Its recovery began and ended between two manifests, as while the store is down. No manifest ever listed it. | The catalog notes each ending, in the same commit, until a manifest lists the table. Noting it in the shipper's memory would not outlast an election. With 10,000 notes waiting, recovery can't be turned on for more tables. |
| Control's clock was fast when the table was created, so it seemed not to have existed. | The manifest also has the nodes' time of its first listing, and the earliest evidence counts. |

Between a table's creation and its first listing, which is seconds unless the store is down, there is only control's date. Failing for every table that might be misdated would fail the usual case, in which a bad deploy created a table just after the chosen second. So the command names the tables that it takes to be later, says that this rests on control's clock, and succeeds.

An entry with nothing to restore doesn't make a name this cluster's own. Otherwise, deleting a fresh restore of a lost cluster's table would keep it from being restored again without `--from-cluster`.

**What remains.** A catalog that is lost while the store is down takes its notes with it.

**Tests.** `TestATableThatEndedWithNothingToRestoreIsListedForItsPeriod` and `TestRestoreAllTakesOneClustersTablesAsTheyWereAtOneSecond`.
