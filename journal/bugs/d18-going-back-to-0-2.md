# D18: 0.2 opened this release's folders, and would have ignored what it couldn't read

**How it showed.** By reading. This release records things that keep promises, such as a yielded replica's floor and the dates before which a write is barred.
Their formats had kept 0.2's numbers, so 0.2 opened the folders and skipped the fields, and the documents described going back.

**Cause.** A format's number was raised only when the new code couldn't read the old data, and not when the old code would misread the new.

**Fix.** A `--dir` is now in format 2, for nodes and control alike, and a node's store in format 3. This release accepts the earlier numbers, and replaces them durably before it writes anything else.
The store's own label matters because the file `HEATSINK` can be lost; a control folder that has lost it is not protected.

**Cost.** There is no going back to 0.2 but by a backup.

**Tests.** `TestAStoreOfRelease02IsOpenedAndThenClosedToIt` opens a store that 0.2 wrote, and `TestAFolderOfRelease02IsTakenAndThenClosedToIt` its claim. They check the numbers that 0.2 compares.
In a one-off trial, with 0.2 built from the history: a cluster was upgraded after `kill -9`; 0.2 then refused a node's and a control process's folder, and the node's without `HEATSINK` too; and this release served every item afterwards.

**Attacked since.** A cluster of 0.2 with four nodes was killed under writes, while splits, merges and a backup were under way, with over 150 partitions and time to live. It was done twice, with the marks kept and with them lost.
This release had every acknowledged write once, answered the old request IDs with their first results, expired the items that were due, finished the backup that was cut short, and restored an earlier one.
0.2 then refused all seven folders.
