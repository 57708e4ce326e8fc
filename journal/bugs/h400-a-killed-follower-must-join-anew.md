# H400: a killed control process had to join anew, and that could fail

**How it showed.** After [H301](h301-a-killed-follower-distrusts-its-catalog.md), a process that was killed with its database ahead of its log no longer blocked control. But it still gave up its member, and joined as a new one. With the leader dead, that took a new founding. On real processes, with slow writes to that log:

| after the kill and the restart | result |
|---|---|
| the leader stays dead | control served, but the backup that was being made became `FAILED`, as after a power cut |
| the same, and the process is killed again during the founding | two of three were up, and none was elected in 25 s: 2 runs of 2 |
| the same, but the founder is killed | likewise, in 1 run of 2 |
| the leader dies only while the process is joining | likewise, in 1 run of 2 |

**Cause.** A process that pledges itself or joins gives up its mark until it votes again. That is right after a reboot, but a plain kill must never lead there.

**Options.**

| option | why not, or why |
|---|---|
| Let a founding by proven processes keep its backups | It mends the first row alone. |
| Resume if the database's last stamp isn't in the log | As H301 says, the entries that are ahead may have no stamps. |
| Set the database's number back to the log's end | etcd would apply a change of members twice, and reject it the second time. |
| **Have the mark say how far the database can be** | Chosen. |

**The fix.** Before each save of its database, a member writes etcd's committed index into its mark. A database that is ahead of a proven log, and no further than that, is what the process foresaw, and it resumes. To the others it has only been paused.
That also covers a database whose entries were about to replace the log's last ones. A flipped number is still beyond the mark, unless the process was also behind at its death and the flip is that small. The members' comparison of their databases remains for that.

H301 had found no hook before a save. There is one, though not a pretty one: bbolt logs a line then, through the logger that we give to etcd. If an upgrade of etcd drops that line, a test fails, and the process is merely a witness again.
It is also a witness if release 0.4 left the mark, or if the database really is damaged. Release 0.4 ignores the new field.

**Tests.** `TestAKilledFollowerResumesThoughItsDatabaseIsAhead`, whose script was broken before the fix and held with `--control`, and `TestTheMarkExcusesADatabaseOnlyAsFarAsItsProcessHadGot`.
