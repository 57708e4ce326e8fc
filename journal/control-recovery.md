# Control's own disk: no member of etcd ever resumes

*Since [the mark](proof-of-the-latest-disk.md#control), a member with proof does resume, and none is dropped for being down. The rest still describes a start with no proof.*

## The problem

The same command line must restart a control process whatever became of its folder. etcd believes its
disk. On an old copy it votes with its promises forgotten, and on an empty one it may found a second
cluster. We can't filter its votes as we do a replica's (`old-disks.md`), so we decide before it starts.

The case to survive: a table is on the disks of A and B. B returns with an old copy while A is away.
B and C are a majority, and neither has heard of the table.

## Options

1. **Any majority goes on**, as plain etcd does. We built this (`experiments/control/majority-founds.patch`).
   In the case above it answered that there were no tables, with an old disk and with an empty one.
   With two empty disks and a paused third it lost the table for good.
2. **Compare logs, then resume the best member and one other**, and replace the third. Only reasoned
   about. A crash in the middle of a replacement leaves logs that disagree about who the members are,
   and each such state needs a rule of its own.
3. **Never resume.** If somebody leads, have the old member removed, and join empty as a learner. If
   everybody is waiting, the best log's owner founds a cluster of one, and the others join it.

We chose the third. It has two paths, every start takes one of them, and nothing has to be detected.
A new cluster is just the case in which all logs are empty. Nothing is written until a quorum of the
voters is a majority of all the processes, and a joiner keeps its old log until the new one has caught up.

The price is a copy of the catalog at each restart: 1.2 s with 100,000 partitions, about 0.2 s when
small. A new cluster of three elects in about 0.6 s (rough, like all figures here).

## When it waits

Founding takes *every* process, since the absent one may hold the only copy. At first that meant that with
one process dead, neither of the others could restart. So the leader now drops a member whose port
refuses connections, or that has been silent for a minute. That costs nothing, as it would never have voted
again. Of the two voters left, each holds every write, so if one restarts, the other founds at once.

What remains: if the catalog loses its quorum with no such survivor, as in a power cut, and one process
doesn't return, the rest wait. Their logs and `/readyz` say for whom. Known tables keep working.
Restarting one of them with `--trust-disk` lets a majority go on.

It can't notice that every disk that held a write was rolled back. With a single control process, that is any rollback.

## What went wrong

`TestNoTableIsLostWhileControlIsBattered` creates tables while it kills one to three processes every half
second or so, and empties or rolls back a disk every third time. It never lost a table, but it found:

- **`--force-new-cluster` panics if the member was a learner**, and a learner can have the best log.
  The founder would have crashed at every start. We already had to patch its log first, since that flag drops
  entries beyond a commit index that etcd doesn't sync. We now build the new member's folder ourselves
  (`internal/control/catalog/found.go`): the old database, and the old log with everything about members blanked.
  That leans on etcd's storage packages, so these tests must pass before etcd is upgraded.
- **Joins that took 6.5 s each.** We waited for etcd to say that it was ready. It does so when it applies an
  entry of its own, and we believe that a snapshot had swallowed that entry: the wait was exactly its request timeout.
  We now wait for a linearizable read. Three blows' recoveries had taken 5.8 to 13.8 s; in the last run of 100 blows,
  none that was timed took over 2.8 s.
- **A learner took itself for a voter**, because until its first snapshot it knows only the list that it was started
  with. It threw its old log away early, and when its leader died it waited for ever, since a learner has no
  election timer. A joiner now asks only the leader how things stand.

The test had a fault too: it tried to copy a folder that a process had been killed too early to make.

## Left undone

With five processes, one that restarts just after another was *paused* took 17 s to rejoin, because a starting etcd
questions every member. The other three served meanwhile.
