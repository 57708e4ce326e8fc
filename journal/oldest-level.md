# Level 4 is the oldest

## The problem

Release 0.4 could run at levels 1 to 4, so that it could roll from 0.3. That took 53 gates, and states that nobody wanted:

- Transactions had two ways to be cancelled. The one of level 3 gave wrong answers ([D95](bugs/d95-cancellation-recorded-in-part.md), [H88](bugs/h88-reused-token-with-a-misfit-is-unknown.md)), and could not be mended, since 0.3's nodes had to follow it.
- A control process of 0.3 could take over a restore, and leave its notice behind ([H181](bugs/h181-a-notice-outlives-its-restore.md)).
- Every new node began at level 0, on Pebble's log, and moved to the ring while it served.
- Half of the simulation's plain seeds ran at level 1, without logged denials, packed ranks or detours, which no cluster of 0.4 did for long.

`Oldest` was still 1, and nothing enforced it.

## The decision

A release runs beside the one before it only at that one's newest level. Stored data of every release from 0.2 on still opens.
So the gates of levels up to 4 are gone, with their branches, and the readers of old formats stay. The cost is the rolling upgrade straight from 0.3.

**A stored level below 4 counts as none.** A folder's mark, the catalog's record and a log's entries say only what was written.
A cluster with no level takes the newest that its members support, as a new one does, and one of 0.2 always did.

**A level below 4 that is heard comes from a running process of an earlier release**, since this one never says such a level. That tells a stopped cluster from a running one, which have the same folders.

- A process that has no level stops if control tells it one below 4. It has not marked its folder, so 0.4 can start on that.
- A control process that has no level stops if a member reports one below 4. That covers a lone control process, which has no peer to tell it.
- A node refuses requests from a process at such a level, and a router takes no keys or maps from one.

A process that has level 4 doesn't stop for them. It has met a straggler, or an old catalog, and those rise when they hear of it.

## Two wrong turns

Both showed when a new control process was started among running ones of 0.3, and happened to be elected.

- We had deleted the rule that counts 0.3's silence as agreement in the comparison of catalogs, since it served only beside 0.3. The new process then stayed elected without serving, so it heard no report and never stopped. Control was down for as long as the test waited, in one run of six. The rule is back.
- With its gate gone, the escrow wrote its record before any member had reported, and 0.3 stops on a record that it doesn't know. A catalog with no keepers now writes it only once it has a level.

## What else was weighed

None of these was built.

- **Raising the wire version**, which is how 0.2 is kept out. But 0.4 has one version at both of its levels.
- **Asking control before opening the folder.** A node would then wait for control, and control may be waiting for its nodes. It would gain little: a node that joins until its first report writes nothing that 0.4 can't read.
- **Rising only to 4 after a full stop**, to leave a way back to 0.4. That is one more state to explain, for a release that the cluster has never run.

## A failure that was recorded at level 3

It is at the items that failed, and lacks the others' reasons. 0.4 gathered what there was, which is D95's wrong answer. A retry that meets one is now unknown, until the record is forgotten. It still stops any commit under its ID.
A commit that 0.3 recorded is known by its keyed digest, as before.
