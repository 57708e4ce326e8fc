# Failing each of a node's calls to its disk

[D92](bugs/d92-a-failed-read-is-an-absent-item.md), [D93](bugs/d93-a-write-past-a-hole.md) and [D94](bugs/d94-an-unsynced-manifest.md) each took one failed call, though a test already failed each read and sync in turn.
That test failed no write, fetched no large item by its key, checked one key afterwards, and ran on a disk whose next sync wrote what a failed one had not.

## The test

`TestNoFailedCallCostsAWriteOrGivesAWrongAnswer` starts a store, writes, flushes, compacts, installs a snapshot, and reads by key, by scan and through a view, as backups do.
It does so for a new store, for killed ones with either log, and across the move to the ring. About 3,000 calls fail in turn, with EIO, EMFILE or ENOSPC.
Each time, every key is compared after two kinds of power cut, after a restart that meets a second fault, and after power cuts that follow the restart. Its disk drops the pages of a failed sync, as Linux does.

It runs on the store, in memory, because that takes about two minutes of CPU. Real processes would take seconds for each call. Background work shifts the order of calls a little, so a run can miss one.

It found one more kind of fault. Before level 3, Pebble panicked if it couldn't create, reuse or stat its log. Nothing was lost, and the node now exits with the reason.

## The rule

Checking what Pebble returns is not enough, since it retries some errors for ever, and panics at others. So a failed write, a failed sync and a failed read of a blob file end the process beneath it. Only a lack of room is waited for.
Other failed opens and reads still reach Pebble, so that a compaction outlives a moment without file descriptors. `TestNoFailedCallOfACompactionCostsAnItem` covers those.

## What reading the other calls found

| call | an error passed for | now |
|---|---|---|
| Opening the note `DAMAGED` or `SUSPECT` | no note, so a damaged store served until it met the damage again | The start fails. |
| Looking for a mark that couldn't be opened | no mark, so the run left one that would vouch for an old copy | The start fails, unless the system says that there is none. |
| Reading a mark | no mark | Unchanged: that proves nothing, and costs only a wait. |
| Listing the stores that were set aside | none | Unchanged: what is missed is kept. |
| Reading the folder's claim, twice, with EIO | no claim | Unchanged: the store's label names the cluster too, and the level is heard again. |

Identities, seals, stamps, snapshots and backups are all read through the store's `Get` and `Scan`, which end the process at any error.

CI runs errcheck on the code that stores data. It would have flagged D92's line. It accepts `_ =`, which at least shows that somebody decided.

## What is left

- One wrong checksum counts as proof of damage. A path that returns wrong bytes once, with no error, still sets a sound store aside. It can be put back.
- A node still deletes a store that it set aside if the refill needs the room, once control has seen every partition go on without it.
- The ring writes its last blocks again in place after a failed sync. No real device was made to fail, so how each file system treats those blocks is untested.
