# Who may write and delete in a store of backups

## The problem

Operators copy clusters: for a staging site, or to try a recovery. A copy that keeps `--backups` has the original's catalog, and with it the original's schedule and unfinished jobs. Under 0.4 it could

- delete the original's sets, under a shorter `--backup-keep` ([K12](bugs/k12-a-schedule-can-delete-the-sets.md))
- finish a single backup under the original's ID, with its own items, and delete the original's files as leftovers
- finish a set under other IDs, so that the set held the copy's writes unless the original finished it too.

0.4 looked for signs of a copy: new addresses, or sets that it hadn't begun. A copy at the same addresses, in another network, shows neither.

## What can't work

An identity in the catalog is copied with it. A fence or lease in the store is won by whichever cluster comes first, and that may be the copy. A copy's folders, flags and messages are those of a cluster that has restarted. So we stopped asking which of the two this is, and chose rules that are right for both.

## A set carries its expiry

A scheduled set records the `--backup-keep` that it was made under (level 5). No schedule deletes it before that time has passed, both by the date and by the count of later sets. A set that records none never expires.

We had tried this before, and undone it, since two tests demanded that lowering the flag frees the store. That is the price, and `backup-sets delete` frees it instead. The signs of a copy stay, since they only ever keep more.

**A wrong guess.** The first version also wanted enough later *complete* sets to fill the recorded time. Once the flag had been lowered, those expired before there were enough, and the old set stayed for ever. A test of the table of cases found it. The count now goes by the sets' numbers, and only today's flag asks for complete ones.

## One founding writes

A control process resumes its catalog only if a mark proves its disk to be the latest. A copy has no such proof, so it always begins with a new founding, and so does a cluster after a power cut. An election, or a restart of every control process with its mark, is no founding.

A founding fails every backup and set that was being made, whether it finds them in its catalog or in the escrow. It writes nothing under their IDs. It still reads the store, so if the original finishes one, the copy lists it as available. Deletions go on, since they were decided before the copy. Restores go on, since they only read.

| option | why not |
|---|---|
| Go on under new IDs, as 0.4 did for sets | The caller holds the old ID. A set under it then has the copy's writes |
| Publish what was sealed already | The items are the original's, so it would be safe. It saves a window of milliseconds, for a second rule |
| Record the founding in each job | It needs level 5, and leaves jobs of level 4 without protection. No job can begin before a founding has caught up, so all that it finds until then are older |
| Drop the jobs without a word | An acknowledged backup would vanish, which was [D211](bugs/d211-moved-control-drops-a-set.md) |
| Write the failure into the store | That is a write under the original's ID, and would hide its result |

The same rule, with one seal for each ID, ends [D341](bugs/d341-a-deposed-publisher-deletes-files.md).

## Costs and limits

- A power cut of control fails the backups that are being made. A schedule begins its next set at once. Nobody deletes the failed one's files but the operator.
- Deleting a failed backup [only drops its record](bugs/d1240-a-copy-deletes-the-originals-backup.md). Any cluster that shares a store can delete any backup by name.
- Below level 5 a failed set has no place in the catalog, and is only logged. If a control process of 0.4 is elected, it carries on a failed backup, as it always did.
- A machine that is copied with its memory has its mark, and makes no founding ([K8](bugs/k8-old-disk-with-its-mark-loses-a-write.md)).

## Checks

`TestACopyFinishesNothingThatTheOriginalHadBegun` compares the store, byte for byte, before and after a copy has run.
The torture was run once with only power cuts, and with 50 ms between backups in place of 10 s. In 15 cuts, 7 backups failed, each after a founding. The rest were restored, and 4,389 items were checked, with no violation.
