# D1008: one page of an index had an item twice, or lacked it

**Found by** an independent check's random loads, with no fault. At a ceiling of 500, 33 to 40 of 60 strong pages of a leaderboard had 199 or 201 of its 200 players.

**Cause.** A ceiling can't take a large page at once, so [a page took several reads](../pages.md#how-a-page-is-paid-for), each of its own moment. An item whose index key crossed the cursor in between was met twice or never. It was the *payment* that had to be divided, and the read had been divided with it.

**Fix.** From level 6 a partition gives its part of a page in one read. The router then pays the ceiling in instalments, which wait their turn just as the later reads did, and sends the page once all are paid. Pages end where they did. 0 of 60 pages are now wrong.

A leader first reads only what its ceiling takes at once, as before. If that is not all, it has the request admitted at that price, and then reads again in one piece. Otherwise a flood of large queries, nearly all of them refused, would each cost a whole page.

| option (only the last was built) | why not |
|---|---|
| The leader keeps a snapshot between reads | It must outlast an SDK's pauses, for 30 s, so any reader could pin the engine's files. After a failover or a split the page would begin again, and a slow one might never end |
| The leader keeps the page, and hands it out in parts | The same state, in memory |
| Read in parts, and again if the partition has changed | A leaderboard has always changed |
| The router drops the items that it has seen | That mends only the half in which an item comes twice |
| Pay for a full page first | A page of 130 units would wait for 256 |
| **Read once, and pay afterwards** | Chosen. Nodes keep nothing, and a failover costs only the next instalment's wait |

**Cost.** All of these were reasoned. They concern only pages that are cut: under a ceiling of 1,024, or in a partition that is near its ceiling.

- The first part of such a page is read twice, though it is sent and paid for once.
- A page that is refused after its read has cost more work than it has paid for: at most 1 MiB for a twentieth of a second of the ceiling. Pages pay oldest first, so none begins while an older one waits.
- A router no longer tells a leader to stop early if tiny items will fill the page sooner, since an estimate that fell short would take a second read. The ceiling pays for up to 1 MiB, where it paid for the page.

**What remains.** Two pages are of two moments, as in DynamoDB, and so are two partitions of one `Scan`. An entry of a global index can move between those.

**Tests.** `TestAPartitionGivesItsPartOfAPageInOneRead`, `TestInstalmentsKeepToTheCeiling` and `TestAPageOfOneReadIsSentOnlyOnceItsCeilingHasBeenPaid`. `TestPagesAreTheSameWhateverThePartitionsTheLoadAndTheCaller` now mixes both kinds of read.
