# Leads that nobody has settled

Independent testers left these, at `82ef80ec`, at `b12e3428` and just after. None has been repeated with a control, so none is a known issue yet.

**From reading**

- If a copy of a cluster finishes a backup set and the original never does, the set holds the copy's writes.
- `import --from` doesn't wait for the target's own indexes to catch up. That is so, but no promise seems to ask it: a global index may lag after any write.
- A deposed control process that was paused while it published a backup may delete the files that its successor has written. A second reader agrees, if the backup had also lost a file or the catalog had gone back, so that it was rewritten during the pause.
- A set is still listed as complete once one of its backups has been deleted. The schedule isn't misled.
- Merges that mix volumes of request IDs may keep those from ever being forgotten.
- A backfill may queue behind a lagging index's changes.
- A dead router's slow lock, if only eventually consistent reads meet it, may last 4 s.

**Seen once or twice**

- After a false start was undone, with both new nodes dead, a new table wasn't `ACTIVE` within 60 s.
- Deleting three items of 30 KB in a batch, on a budget of 5, took 41 s for 18 s of units.
- On full cores, transactions were `unreachable`, and one unknown, with no fault.
- A batch of 90 KB items with a local index, under announced keys, was refused as a hot key for 60 s.
- A restore of a level-4 backup stayed `CREATING` for 90 s when its cluster went back to 0.3 meanwhile.
- A `Query` of a global index that is keyed on its table's only key had a `LastEvaluatedKey` where no key could follow.

**Not tried**

- Stores of backups on S3 across an upgrade, old releases' `dev` folders, and the runbooks for alerts and a tournament's day.
- Whether an import should check the count in `manifest-summary.json` when the list of files is missing.
- Whether splits stop under a hot key that changes every second. By the code they do, at 1,000 partitions plus four times what the table needs.
