# D1014: replacing the control processes in turn lost all usage records

**Found by** an independent check of 0.5, in 3 runs of 3.

Three processes were emptied about 8 s apart, each once `status --check` had passed. A table's 500 write units were then gone, and so would all 35 days have been.

## The cause

The ledger's files are outside the catalog, so joining didn't copy them. The elected process mended the copies after a save or once a minute, and each election began that minute again. Nothing waited for it.

A file also counted as lost once a majority lacked it, and a save then dropped its day for good, though a process that was down still had it.

## The fix

- A process that starts reads the index from the catalog, copies the files that it lacks, and is ready only then. `status --check` and `/readyz` already go by that. It needs no new message, so it works beside 0.5.
- A file is lost only if every process says that it lacks it.

**Not chosen** (reasoned): having the elected process look every second, and tell `status`. Its evidence could be of the folder before the one that is there now, and `/readyz` would not wait.

**The cost.** If every running process lacks a file and another is down, a starting process stays unready and saves wait, until that one returns or is replaced. Routers keep their counts meanwhile.

**A first try** also kept a process unready if it had no room for the files. `TestControlWaitsForRoomAndRejoins` caught that: one with just room for the catalog must rejoin. It now passes `/readyz`, while `status --check` fails and says why.

**Tests.** `TestFilesOutlastTheReplacementOfEveryFolder`, and on real processes `TestUsageOutlastsTheReplacementOfEveryControlProcess`. `TestFilesOutliveADiskAndTheirLossIsSaid` had one process down when it expected the loss to be final, and now has it up.
