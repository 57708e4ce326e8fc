# Request IDs in a restored table

## The problem

A backup holds the effects of writes. If their request IDs don't reach the restored table, a retry applies again.
Releases 0.3 and 0.4 loaded the IDs only under the table's own name, since only a write to that name can be a retry.
But items come back: `blue` is restored as `green`, and `green` as `blue`. Each patch for that left a rarer case.

| patch | what it left |
|---|---|
| Refuse retries after a restore from another name ([D135](bugs/d135-retry-after-restore-through-another-name.md)) | Ways back through three restores |
| Each table carries its former names | Busy tables refused new writes ([H87](bugs/h87-restore-to-first-name-refuses-new-writes.md)), and so did any after a lost catalog ([H184](bugs/h184-catalog-lost-between-two-restores.md)) |
| Work the dates out again after a lost catalog | Chains that had recorded no names ([D280](bugs/d280-lost-catalog-lets-a-retry-apply-again.md)) |
| Take the end of a backup of 0.2 from its file's date | A store with a slow clock ([K19](bugs/k19-a-retry-can-apply-twice-across.md)) |

All four guess which writes a table holds without their IDs, from things that can be lost or wrong.

## What we chose

**A restore loads the IDs under any name.** Nothing then needs former names. The restore's record gets `has_all_ids` (level 5) if the backup has IDs, and its table was never restored, had the flag, or was over 41 minutes old. By then no router accepts a signature of a write whose ID that table lacked.

**A restored table without the flag refuses every write that is signed up to 25 minutes after its creation.** Whatever it holds took effect before then. A signature may have been 15 minutes ahead, and its retries may be signed for 10 more. It rejects UUIDv7s dated up to 5 minutes after its creation, since those are promised to be safe for ever. The rule (`latecopy/restored.go`) reads only the table's record, which its nodes keep.

| option | why not |
|---|---|
| Record whether a table's former names are all known | It mends D280 alone, and adds a field to a scheme that had failed three times |
| Refuse only what may be a retry, as before | A copy of a fast clock's first attempt looks new, so 15 of the 25 minutes refuse everything anyway. The rest rests on an SDK's count, which may be unsigned |
| Trust a record of 0.4 that shows a restore under the same name, with IDs | Its source may be the end of a chain that recorded no names, which is D280 again |
| Rewrite the records of old tables at the upgrade | Nothing knows more about them than their records do |

## What the trial had missed

- **An old source's UUIDv7s.** 0.4 restores `blue` as `green`. An hour later `green`'s backup is restored as `blue`, and gets the flag. `green`'s routers had rejected the old UUIDv7s, but its partitions had never been told, so its backup didn't say. A restore now loads its source's date too.
- **Routers of 0.4** don't know the rule. Below level 5, control sends them its date in the two fields by which they refuse writes. It also stores the date, for a control process of 0.4 that is elected next (`controller/oldformats.go`).
- **A backup of a later level.** A restore puts the backup's summary into the table's record. If the cluster then went back to a release that can't read it, the table stayed `CREATING` ([H340](bugs/h340-restore-of-a-later-levels-backup.md)).

## Costs and limits

- A table that is restored from a backup of 0.2, or below level 5, serves only reads for 25 minutes. So does one that 0.4 restored just before the upgrade, for the rest of that time, though 0.4 had let it take writes.
- A restore under another name now stores the records of the backup's last 26 to 52 minutes, for 26 minutes or more. It already read their files, to check them. That was not timed.
- The same ID and body, sent to the same key in the source and in the restored table, is one write: the restored table holds its effect already.
- Release 0.4 can't restore the backup of a table that has the flag, and says so.
- The creation's date is the cluster's time. If that was far ahead, a table without the flag refuses writes until then, and must be restored again. This is only reasoned.
- While a control process of 0.4 is elected, what it restores is as safe as under 0.4 at a router of 0.4.

## Checks

`TestARestoredTableRefusesWritesOnlyIfItLacksRequestIDs` crosses seven kinds of backup with a quiet and a busy first table, and four states of the catalog.
On real processes, `e2e/scripts/backups/retries_after_restores_and_a_lost_catalog.py` retries updates, batches and transactions along seven paths of names.
Each mode was run once. At level 5 all 21 retries and 7 first attempts got a 200, after each loss. Where 0.4, or this release below level 5, had restored the tables, all got a 503. Nothing applied twice.
`restore_beside_the_last_release.py` got the refusal from all four mixes of control and router with 0.4.
