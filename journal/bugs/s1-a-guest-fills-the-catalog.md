# S1: a limited access key could fill the catalog, and stop control for good

**How it showed.** A key that was limited to 20 tables gave each the largest tags, and then changed one short tag over and over. Each call of 120 bytes rewrote a record of 76 KB, and the catalog grew by 53 MB a second.
At etcd's quota of 8 GiB, some three minutes in by extrapolation, no term could begin again, so the key could not be revoked. Restarts didn't help, and nothing said why.

**The cause.** Nothing bounded what a key wrote. History was compacted only by the clock. At its quota etcd stores an alarm that refuses all writes, nothing cleared it, and the error was dropped.

**The fix.**

- Each key is charged for the records that its changes write, at 4 MiB a second after a first 16 MiB (`controller/allowances.go`). A key that has used that up is refused before anything is changed. A revocation is charged to nobody.
- History is compacted after every 16 MiB, or a quarter of the catalog, and as each term begins. A file that is mostly unused is rewritten (`catalog/size.go`).
- etcd's quota is off. It counts the file and not what is in use, and at the limit it refuses the very writes that would mend matters. An alarm left by 0.2 is cleared as a term begins.
- If a term can't begin, the log and `/readyz` say why.
- Raft's log keeps 256 entries in memory and between snapshots, not 5,000 and 2,000, since etcd can't bound it by bytes.
- Tombstones of tables were a slower way to the same end. The last 100,000 are kept.

We first also skipped updates that change nothing. That bounds nothing, since a real change is as cheap to ask for, and we took it out again.

**The cost.** In the same flood 777 calls were done in 10 s and 14,687 refused. One key still created 15,000 tables at 2,000 a second on 200 connections, with none refused (one run, three control processes, four cores).
A follower that is 256 entries behind is now sent the whole database. A node that is away while 100,000 more tables are deleted keeps the files of an earlier one.
A key with no limit on its tables can still grow the catalog by making more of them, until the disk is full. The real 8 GiB was never written: the test logs the alarm itself.

**The tests.** `TestAGuestKeyCannotFillTheCatalog`, `TestAGuestCannotFillTheCatalogWithCallsThatChangeNothing`, `TestTheCatalogOutlivesItsQuota`, `TestAKeyWritesNoMoreThanItsAllowance`,
`TestHistoryIsCompactedByItsBytesAndTheFileShrinks`, `TestOnlyTheLatestTombstonesAreKept`. `TestAKeyIsRevokedWhileItFloodsTheCatalog` is a guard.

**Attacked afterwards.** One key created 30,000 tables through two routers on 300 connections in 20 s, and every call succeeded. Jobs on backups, reserved splits, rejected calls and the writes of deleted tables were only read, and each has a bound.
