# Expiry in proportion to what expires

**The problem.** A partition's expiry entries are [sorted by hash](time-to-live.md#finding-expired-items), so a pass read them all, and then rested 5 ms for each that wasn't due. Among 100,000 sessions, 69 of 70 watched items were still there 80 s after the last of their dates ([F134](bugs/f134-expiry-is-late-in-large-partitions.md)). The aim was under a minute among a million.

| option | work for an item that expires | why not |
|---|---|---|
| A shorter rest | All entries, each time | A million entries a minute on each of 75 partitions would take most of a node's background work. |
| A second index, by date | One entry | It can't be sorted by hash, so splits, merges and snapshots must all learn of it. It needs a level, and a migration. Every renewal of a session writes two more keys. |
| Each stretch's earliest date, on disk | A stretch | Every write must read and write that date. |
| The soonest sixteenth of the entries, in memory | 16 entries on average | It reads everything again whenever those run out, and must hold whole keys. |
| **Each section's earliest date, in memory** | About 64 entries | Chosen. |

Only the last was built. A leader's [calendar](../internal/node/partition/calendar.go) cuts the entries into sections of about 64, by key and not by hash, so that one partition key with a million sort keys is cut too. A write lowers its section's date, and a pass skips the sections that aren't due. It costs about a byte for each entry.

Nothing in the log or on disk changes. A step is logged as it was, so replicas of 0.4 apply it. A new leader's calendar has one section that is always due, which makes its first pass the old one. So does any doubt: a split, a merge, a new attribute, or a sweep that was worked out and not logged. The rest remains only for entries that were due and had to stay, such as locked items.

**A renewed session leaves its section's date too early.** That costs one needless visit, so at most one for each write.

**Sections must merge.** With sort keys that rise, new entries come at one end and go at the other, and would leave an empty section for every 64 that ever lived. A visit that leaves under 16 joins the section before it.

## Measured

[One partition on real processes](../experiments/expiry/lateness.py), with dates spread over a day, on an overloaded machine. One run each.

| sessions | build | late at the median | at most |
|--:|---|--:|--:|
| 100,000 | before | over 80 s | over 200 s |
| 100,000 | calendar | 1.8 s | 2.1 s |
| 1,000,000 | calendar | 2.8 s | 93 s |

The 93 s came in a run that turned time to live on only shortly before the first dates, while the census that files a million entries was probably still under way. We didn't confirm that.

**What remains.** A new leader reads every entry once, as background work: 128 MB of work for a million. At the least pace that is 16 s for each such partition, so a node that takes over 37 of them with a lost zone can be ten minutes late once (calculated). Followers could keep calendars too, for three times the memory.
