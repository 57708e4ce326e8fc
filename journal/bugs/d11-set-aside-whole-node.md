# D11: a node's store that had lost one empty file had its tables deleted, and a power cut could pass for damage

**How it showed.** Without the empty file `marker.manifest.*`, a store was set aside with none of its table files. And 11 to 15 of 40 simulated power cuts at one point of a start cost a sound store.

**Cause.** The store was judged after Pebble had opened it for writing. Finding no marker, Pebble founded a new database and deleted every file that it didn't name. Any other damage lost files in the same way.
Separately, Pebble makes a manifest, makes its marker and removes the old marker with no sync of the folder between, so a power cut could keep a marker without its manifest.

**Fix.** A store is first opened read-only, and its label, chain and receipts are checked there (`inspect` in `store/disk/open.go`). A folder in which any table or log holds bytes is never formatted over.
Whatever Pebble refuses at that stage counts as damage, unless a system call failed or a later release wrote the files; before, a list of known errors did, and any other made every start fail.
The first version of this fix judged only the read-only opening, and so failed at every start on a folder that had lost all its tables and logs (`TestAStoreThatLostEveryFileOfSomeKindsStillStarts`).
The folder is synced before and after a marker is made.

**Cost.** A start replays the log twice, at most four memtables of it, and a change of manifest takes two more syncs. Neither was timed. A power cut that tears a new store's very first write leaves a `damaged-*` of a few bytes (reasoned).

**Tests.** `TestAStoreThatLostAnEmptyFileKeepsItsTables`, `TestAPowerCutDuringAStartDoesNotPassForDamage`, and `TestWhatIsSetAsideIsTheFolderAsItWas`, which loses each file in turn and compares the rest byte for byte.

**Attacked since.** Some 3,300 folders with one or two files lost, cut, emptied, zeroed in part, flipped or mixed with another moment's: none opened with a hole, and none stopped every start.
One kind of damage isn't noticed: a table file that is replaced by another valid one of exactly its size. Pebble checks no more than the size, so such a store can open with a hole, or panic in a compaction.
Losing a file or mixing two moments of one history can't do that, since a table file's name is used once.
