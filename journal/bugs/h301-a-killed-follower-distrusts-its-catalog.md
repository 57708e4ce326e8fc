# H301: a killed control process called its sound catalog damaged

**How it showed.** A follower was killed during a slow write to its log, and the leader died. Restarted with its folder untouched, the follower logged "its database ends at entry 62, and its log at entry 39". After 45 s two of three were up, and none was elected. It showed in 4 runs of 4 with writes 1.5 s late, and in 2 of 3 at 0.3 s.

**Cause.** etcd hands committed entries to be applied before it saves them to its own log, so a follower's database can rightly be ahead. [H10](h10-a-flipped-bit-control.md) takes that for a flipped bit, and had foreseen the innocent case only for power cuts.

**Options.**

| option | why not, or why |
|---|---|
| Resume, as etcd would | Brings back H10: a flipped index makes the member skip entries, and count. |
| Resume if the database's last stamp isn't in the log | The entries that are ahead may all be unstamped (a change of members, a compaction), and then nothing tells the two apart. It would leave a rarer bug. |
| Hold the database back until the log is written | etcd has no hook there. |
| **Let the log count without its database** | Chosen. It needs no verdict on the database at all. |

**The fix.** The mark proves that the log holds all that the process has acknowledged, and an election asks no more of a voter. So such a process is a *witness*: it says where its log ends, and counts toward a proven majority if a proven process has a log at least as long. It never founds the catalog, and takes the founder's copy.

That condition always holds in the innocent case. What the database has beyond the log was committed by a majority without this process, so every majority has a longer log. Two of three can't both be ahead, since each would have to hold an entry beyond the other's end. A database that really is damaged, beside a whole log, now counts too.

A process of 0.4 ignores the two new fields of a standing, and waits as before.

**Measured.** With the same slow writes, control served again in 3 runs of 3, about 2 s after the restart.

**Tests.** `TestAFollowerWhoseDatabaseIsAheadOfItsLogCountsBesideADeadLeader`, and the witnesses in `TestWhoMayFound`.

**Afterwards.** A witness must join anew, which is [H400](h400-a-killed-follower-must-join-anew.md). In the innocent case the process now resumes.
