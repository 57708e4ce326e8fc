# D350: half of an unfinished export was imported, with exit status 0

**Found by** reading DynamoDB's guide against the code, at `539f7ade`.

**How it showed.** A folder had `_started`, half the table's files and no manifest yet. The import said "Imported 50 items" of 100, with only the warning that a hand-made folder gets. Our own manual synced the export straight after starting it.

**Cause.** A folder without `manifest-files.json` was taken for a hand-made one, whatever else was in it.

**Fix.** Any of DynamoDB's own files (`_started`, either manifest or its checksum) shows that the folder isn't hand-made, and the list of files is then required. Naming the export's `data` folder no longer gets round that. The manual waits for the export.

**`manifest-summary.json`** was ignored, and we had asked whether its count should stand in for a missing list. It doesn't: a count can't show a damaged or swapped file, and copying one more file is easy. With the list, the count is checked too, which catches a list that was cut short along with the files. The summary also gives the format and the kind of export, so Ion and incremental ones are refused by name.

**What can't be seen.** Files of data that were copied without any of those files are a hand-made export, and get the warning.

**Tests.** `TestAnUnfinishedExportIsRefused` and `TestAnExportIsHeldToItsSummary`.
