# H1541: the torture's clients waited for their own garbage collector, and the routers were blamed

**Found by** `TestTorture` at full size, in a run of CI. Two transactional reads of 1.68 million operations took 5.01 and 5.10 s, against a limit of 5 s.

**How we knew.** The history has each attempt's time to connect. For four seconds, connections over loopback took up to 3.8 s, and all were made at about the same moment. The kernel makes those without the router. In those seconds the routers' logs show splits that took 0.13 to 0.2 s. So it was the test's process that stood still.

**Cause.** It kept every attempt as a struct of 450 searchable bytes, three million of them. With `GODEBUG=gctrace=1`, one collection took up to 2.1 s. In both runs below that failed, the late answers were those sent as a collection began. Some of those stayed stuck for 4 to 6 s while later ones were served, which looks like a queue for one of the runtime's own locks. That part is a guess.

**Fix.** Full pages of the record are kept as bytes until they are read, and the clients collect a quarter as often. No check, limit, rate or seed changed.

Each row is one run with seed 1, on ten cores of a machine whose load was 50 to 160. CI gives it fourteen. The first two shared theirs with other clusters, and the last did not, so the last column flatters the change.

| the test's process | live heap at the end | longest collection under load | slowest answer |
|---|---|---|---|
| as it was | 1,390 MB | 2.1 s | 5.44 s |
| with the record packed | 570 MB | 0.58 s, but one every second or two | 6.75 s, when three more clusters starved it |
| and `GOGC` at 400 | 490 MB | 0.37 s, every 3 to 15 s | 4.29 s |

**A wrong guess:** that a transactional read's deadlines add up to more than 5 s. All its rounds share one deadline of 4 s. Contended transactions and calls to a partition with no majority use all of it, so answers of 3.8 to 4.3 s are usual. Shortening that would widen the margin, but leave more writes unknown, and no stall of seconds would fit into it either.

**Test.** `TestTheRecordGivesTheCollectorNothingToSearch` finds 450 bytes for each attempt without the fix, and allows 50.
