# Exports and imports

## The problem

Only Heatsink can read a backup, and `heatsink import` needs the files on the operator's machine and spends the table's budget. Tools that were written for DynamoDB call `ExportTableToPointInTime` and `ImportTable`, and read or write its files.

## What we chose

**Both are [folds](restores-to-a-time.md).** An export folds a table's base to its time, and writes text where a restore would load. An incremental one merges two folds of the same base: the items of its first second, and each item's last change after that. An import turns each file into sorted sections, in which a change's timestamp is its file's number and its line. It is then a restore that folds those over an empty base. So "a key's last line wins" needed no code, and nor did building indexes, resuming after an election, or keeping the table closed until it is whole.

**Any node can do a part**, since a part needs only the stores. Control deals the parts out with the `coverage` that backups use, whose hashes here are the parts' numbers.

**Progress is kept in the store of backups, and not in the catalog.** A terabyte's sections would be about 150 MB of records. Each step's result is a note under a fixed name, which the next elected process finds.

**An export's files have fixed names and contents.** A backup's have random names, and the losers are deleted at the end. But Athena and `heatsink import` read the whole folder, so a late writer's extra file would double items. Now a late writer only repeats a file. For that the base is noted too: a later one would cut the table into other parts. It also lets an export go on after a founding of the catalog, where a backup has to fail.

**An export without a time waits for the next whole second to be restorable.** The latest restorable time would have been simpler, but someone who writes an item and then exports expects to find it.

| option | why not |
|---|---|
| Export from the partitions, as a backup does | It can't go to an earlier time, and it loads the table |
| Import through the routers, in control | One process's speed, and it spends the budget |
| Load each file straight into the partitions | Every node would send to every leader, and a load that is late could undo a later line |
| Fail an import at its first bad item, as `heatsink import` does | DynamoDB keeps the rest, and callers expect `ErrorCount`. A file that can't be read to its end does fail it, since nobody can count what is missing |

None of these was built or timed.

## Ion

Amazon's Go library for Ion could not be fetched where this was built. So `itemfile/ion.go` reads and writes only the text that DynamoDB's documentation shows, and rejects the rest by name. It is checked against itself and against typed examples, by two fuzz tests that each ran for 20 s. **No other implementation of Ion has read its output**, and no file that DynamoDB wrote has been imported.

## Limits

- One file is sorted by one node, from its start again after a failure.
- An incremental export reads the whole base, even for `NEW_IMAGE`, since only that tells an item that came and went from one that was deleted.
- DynamoDB wants an incremental export to span 15 minutes to 24 hours. Nothing here needs either limit.
- A write-once store of backups keeps an import's sorted copy.
- Neither has been timed.

## Checks

`TestAnExportIsImportedAgainUnchangedThroughFaults` goes through a folder as JSON and through a bucket as Ion. It kills a node and the elected control process just after each is begun, and `heatsink import` checks the manifests.
