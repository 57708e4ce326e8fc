# D290: an import without a manifest could leave out files of items, and succeed

**Found by** an independent tester of clients and connectors, at `b12e3428`.

**How it showed.** In a folder with no manifest, one file had been unzipped to be mended. The import said "Imported 50 items" of 100, and exited with 0: `experiments/applications/import_skips_files.py` (at `539f7ade`). So it did for another ending, and for a linked folder.

**Cause.** `Open` passed over everything whose name didn't end in `.json.gz`. Only a manifest would have shown the loss.

**The fix.** With no manifest, the import looks at how each other file begins. If one begins with an item, isn't UTF-8 text, or is a link to a folder, it names that and writes nothing. The script passes. Hidden files need not be text.
The first fix knew only gzip, and an independent tester of it got UTF-16, zip, bzip2 and xz past it: `experiments/survivors-and-dates/files_passed_over.py` (at `539f7ade`).
Refusing every other file was simpler, but real exports have summaries and checksums beside their items.

The tester also saw that files were taken in a walk's order, which puts `day/x` before `day-2/x`, and not in the order of their paths as the manual says. They are now sorted.

**What it costs.** A folder that holds an unrelated binary file, and no manifest, is refused until that is moved.

**Tests.** `TestNoFileOfItemsIsPassedOverInSilence` and `TestFilesCountInTheOrderOfTheirPaths` each fail without their fix.
