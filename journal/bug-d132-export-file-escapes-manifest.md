# D132: an import doesn't check a file that has the name of a listed one, in another folder

**Found by** an independent tester of the operator's tools, at `abcc0f6f`.

**How it showed.** `copy/a.json.gz` beside `data/a.json.gz` was imported without a check, and the command succeeded.

**Cause**, from reading. `Export.check` knows files by their base names.

**It is open.** No fix has been tried. `TestEveryFileOfAnExportIsChecked` shows it.
