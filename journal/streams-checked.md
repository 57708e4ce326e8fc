# Streams, checked from outside

A tester who wrote none of it tried to lose, double, reorder or falsify a record on real processes. Two bugs were shown, and both are fixed:

- [D660](bugs/d660-a-merge-ends-a-stream-early.md): a merge while a stream was being disabled lost an acknowledged transaction's records. It was found by reading. The random runs below never met it, since it needs a lock that lasts.
- [H661](bugs/h661-old-control-stores-a-stream.md): a stream that was asked for in mid-upgrade was ignored, or crashed the new control at every start.

Reading also showed that after a power cut of over a day, every record would be dated too early, and `AT_TIMESTAMP` would miss it. That was fixed (`longestOutage` in `shard/history_clock.go`) without having been shown on real processes.

## The check

[`rig/records.py`](../e2e/scripts/rig/records.py) shares no code with the store. A writer repeats each call under its request ID until it has an answer, and one in ten again afterwards. So it knows each item's exact changes. A consumer follows each stream through any router, with pages of 1 to 1,000, and often begins again from a sequence number. Its records must be those changes, with the right images, and a later consumer must read the same.

The check fails if a record is lost, doubled, swapped or altered on its way to it (`--plant`). It also caught the planted bug `stream-passes-an-idle-clock` in one run of 15 s.

## What held

The first five rows are scripts in [`e2e/scripts/streams`](../e2e/scripts/streams). The others were run by hand.

| what | how much |
|---|---|
| All four views, with batches, transactions, failed conditions, writes that change nothing, announced keys, expiry and resharding. One table's stream was disabled and enabled all the while. Nodes, routers and control were killed, and nodes paused, cut off, wiped and given old disks. Everything rebooted, and the catalog was old or lost | 18 runs of 100 s: 927,000 records, 28,000 of them of expiry, in about 640 streams. 454 faults, 1,087 splits, 531 merges and 531 moves |
| Power cuts that drop what wasn't synced, with 16 MiB caches and items of up to 300 KB | 28 cuts, 61,000 records. The second run's were read again with each node down |
| A crowd's puts, updates, deletes and transactions on one announced item, while nodes are killed | 10,102 records in one chain, about two thirds of them combined |
| A roll from 0.4, back and forward again under load, and streams right after `--finish` | 3 runs, of which 2 showed H661. No record was wrong |
| Salvage, also after control had rebooted, and twice from a survivor that the consumer was ahead of | Each gave the shard one child, with every later write |
| Trimming beside splits, merges, moves and kills, in a build whose hour lasts 8 s | 2 runs. 5,120 resumed reads had no gap, and none of 3,321 `TrimmedDataAccessException`s was about a record within its retention |
| `LATEST` between two writes, and positions by sequence number or time | 150, 120 and 5 |
| Sets and maps in another order, numbers spelt otherwise, and other writes that change nothing | 18 kinds, with no record |
| One shard over 200 partitions, 700 shards over a few, and growth from 1 shard to 64 | 8,917 records, and no needless empty page |
| An iterator with each character changed, other shards' IDs, keys with limited rights, and a revoked key | DynamoDB's errors, and nothing of another table |
| A table that is deleted and restored under its name, beside a router that is cut off from control | Old iterators were not found. The router answered 503 while it couldn't tell |
| A backup with a stream, restored by 0.4 or at level 4 | Refused |
| The catalog lost or old while a stream is `ENABLING` or `DISABLING`, and late copies of `UpdateTable` | Each change ended, and took effect once |
| A consumer whose router still reaches a leader that has been cut off | Empty pages for 0.6 s at most |

Two alarms were the scripts' own. The first run of power cuts compared two consumers' records across shards, which have no order. And a third run of trimming stopped its consumers for longer than the retention, so that they rightly found records trimmed.

## Oddities that were left

- After a lost catalog, a stream that was `DISABLED` can count as `DISABLING` again for a moment, so that enabling the next gets a `ResourceInUseException`. That stopped one run's toggling, and the script now repeats the call.
- An iterator of a closed shard that is past its retention gets `TrimmedDataAccessException`, even if it had read every record. Nothing is left to tell that from.
- A page can pass 1 MB by one record, which made 1.6 MB with items of 400 KB.

## Not tried

Wrong or jumping clocks, full disks, imports, disputed items, more than one control process, the real retention of an hour, real SDKs and consumers, and any figure of speed.
