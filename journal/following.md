# Following a table that is in use

**The problem.** `import --from` needed the source's writers stopped for the whole copy, which is a day for a terabyte. A second region could only be restored from backups. Both need a command that copies a table while it is written to, and then applies its stream.

`import --follow` is an ordinary client, as the importer was, and shares its plans, its claim, its budgets and its batches. The store gained one thing, a fence. The options below were weighed by reasoning, and only the chosen ones were built.

## The fence

An import writes each key once, so [equal request IDs and a lease](imports.md) made a stopped run's late write a repeat. A follower writes a key many times, in batches that no later run can cut alike. So leaders must decide whose writes count.

- Control hashes the keys of a table's import tags into one number, which is a setting like any other. Every partition logs it, and the table is `UPDATING` until all have.
- A run's writes bear that number in a signed header. An application's bear zero, which is also the setting once the tags are gone. A leader refuses any write that bears another than its own, where it evaluates it.
- A change of the number raises the partition's existing fence, which voids writes that were evaluated before the setting and logged after it.

| also weighed | why not |
|---|---|
| A sequence number in each item, and conditional writes | It changes users' items, needs tombstones, rules out batches, and must be stripped at the cutover, which takes as long as a copy. |
| A check at the routers | A paused router has checked already. |
| A counter that each run raises | It needs a call that compares and sets. Tags were there, and adding one shuts out the last run at once. |

Plain imports now use it too. That deleted the lease, ended their reliance on clocks, fixed [D391](bugs/d391-a-copy-whose-source-loses-an-item.md), and closed a table to applications while it is filled, which the manual could only ask for. Expiry is off in the same settings while the number isn't zero. So a standby can have its time to live set, take its deletions from the stream alone, and be opened by removing tags, with no source and no checkpoint.

Within a run, each item's writes are made one after another, and each keeps its request ID until it is answered.

## The scan and the stream

A scan can outlast the 24 hours of a stream, so the stream is applied from before the first page.

| how to merge them | |
|---|---|
| Scan, and then replay | The records may be gone by then, and each replayed one puts an older item over a newer. |
| Take from a record only its key, and read the item at the source | Always in order, and the simplest. But each write then costs the source a strong read, on its hottest keys, for as long as a standby runs. |
| **A page leaves to the stream each key that the stream has touched since the page was asked for** | Chosen. It keeps only the open pages' keys in memory. |

A scanned item can also be *ahead* of the stream. So a page is written only once every shard has been read again to what seems its end. DynamoDB can't say where that is, so there it is an estimate. If it errs, an item of a table that isn't ready yet goes back for a moment. No item's last state depends on it.

After a kill, replaying from the checkpoint would put items back in the same way. So the last sequence number of a page is saved *before* the page is written, and the next run gathers records up to there before it writes. That costs a sync for each page, which shards share. Each run has its own file, since a run that woke from a pause would overwrite a common one. A checkpoint counts while its run's tag is on the table, and a new run removes that tag only after saving its own.

**Verifying** can't compare sums, since two scans see different moments. It looks each of the source's items up here, and each of ours there, under the same rule for touched keys. The second look-up would cost the source a read for every item, so it skips keys that the first scan has seen, up to 16 million. What differs is mended and counted. The same two passes recover from a lost checkpoint and from a gap.

## What DynamoDB's rules forced

- **`TRIM_HORIZON` passes over trimmed records in silence**, so it is never used. A new shard is read at its starting sequence number, which fails if that is gone.
- **The end of a shard has no name.** `LATEST` gives only an iterator, which lasts 15 minutes. If that expires before the shard's first record, the shard is read from its start. Records from over 20 minutes before the copy were left out, until [D1340](bugs/d1340-a-record-is-skipped-for-its-date.md).
- **An empty page proves nothing.** Waiting for quiet can't show that a copy has caught up, and marker items can't be aimed at every shard. Only a closed shard ends. So the cutover disables the streams, and reads them to their ends. It first waits for 2 s without writers' records, and opens nothing if one comes after that. If a stream was already disabled, nothing says what was written since, so every item is compared.
- **A shard with one child** is a rotation there, and a salvage here. After a salvage the standby may have the only copy of acknowledged writes. So it stops, and the operator decides.

## Closing the source

Two seconds of quiet don't show that every writer has stopped, and a write that follows the stream's end would be acknowledged and lost. So a source that is Heatsink is first closed, by a tag that gives it a fence which no write bears. The checkpoint records the tag's random value once it is in force while the stream is still enabled. A cutover that is killed can then go on without comparing, unless someone has removed the tag.

## Catching up

A ready table has its source's budgets. If the source runs near its own, or has used DynamoDB's bursts, a backlog would never shrink. So a page that takes over half a second to write raises the budget, until the stream has been caught up with and the settings are next carried over. Raising it for as long as a table is followed would have left `promote` to lower it, which has no source to ask.

## Retries across the cutover

Records have no request IDs. A restored table without IDs refuses writes for 25 minutes, which a cutover can't. Instead control dates the opening, and leaders refuse what was signed before it, and reject UUIDv7s from before it. An SDK's retry is signed anew under a random ID. Refusing every second attempt for ten minutes would stop those, but also every honest retry of a throttled write, just as a cold table takes its load. So the steps end the calls instead: stop the writers, or wait out their deadline. Until then the closed table refuses their retries.

The date was first one second early, to allow for signatures' whole seconds. The test's first write was still refused. The likely cause is that the SDK for Go sets its clock by the `Date` header, which is in whole seconds too. It is now two.

## Access keys

`keys create` takes an ID and a secret. Copying keys from the source would have needed a call that reveals secrets, which no call does today.

## Measured

[Two clusters of three nodes, the load and the command](../experiments/following/main.go) shared four cores of a machine whose load was over 100, so these are noisy. Items had 900 bytes, and writes went on from before the copy until the cutover. Every run that finished ended equal.

| tables | items | writes a second | ready after | lag once ready, median and most | without writes |
|--:|--:|--:|--:|--:|--:|
| 1 | 1,000 | 5,000 | 1.2 and 1.6 s | 94 and 189 ms; 104 and 267 ms | 3.0 and 3.1 s |
| 1 | 100,000 | 5,000 | 27 s | 117 and 383 ms | 3.0 s |
| 1 | 400,000 | 0 | 39 s | 57 and 472 ms | 3.3 s |
| 1 | 400,000 | 5,000 | **not within 220 s** | | |
| 300 | 1,000 | 1,000 | 13 and 12 s | 83 and 136 ms; 82 and 142 ms | 5.8 and 6.0 s |

Without writes, items were copied at 16,000 to 17,500 a second, under a budget of 20,000. In the run that was cut off, the table took only about 7,000 writes a second in all, and the stream fell up to 14 s behind. Each page waits for the stream, so the scan gave way, to about 2,000 items a second. The cores were the limit, it seems. With 16 cores to itself, on a machine whose other half ran two benchmarks, the same run at `70197a2c` was **ready in 28 s**. Its lag over 10 s was 79 ms at the median and 134 at most, it was without writes for 3.1 s, and the tables ended equal. That is one run, in which the command used 61 s of CPU.

The last row was first 39 s and 7.3 s. Each table held one of the four turns to scan while it waited for an idle shard's next poll, and settings were changed for 32 tables at once, where it is now 128. The two changes were timed only together.

## What is left

- Nothing has met DynamoDB, or a real distance. A shard is read a page at a time, so at 70 ms it can follow about 7,000 records of 1 KB a second with both images.
- Each idle shard is polled twice a second, and each table's settings are read once a minute. That suits hundreds of tables, and not 30,000.
- A cutover from DynamoDB can't see a writer that is silent for 2 s and then writes again. Only its access policy can stop that one.
- Lower budgets, a new billing mode, and indexes or tags that the source drops were not followed, until standbys were [reconciled](reconciling-a-standby.md).
