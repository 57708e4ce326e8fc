# Checking histories of a hot key

## The problem

Deciding whether a history is linearizable takes a search, and the search grows with the requests that overlap and with the
writes whose outcome nobody learned. A hot key under a failover has plenty of both. The usual escape is to keep each key's
history to a few hundred operations, but one key with tens of thousands is the very thing that we promise to get right.

## What was tried

Made-up histories of a correct store, one key, half of them strong reads, one write in five left undecided.
"Overlap" is roughly how many requests are in flight. One run each, on a busy machine.

| operations, overlap | every operation given to Porcupine | unseen writes dropped, reads thinned | the same, with the hint |
|---|---|---|---|
| 200, 4 | 4.4 s | 0.8 ms | 0.4 ms |
| 1,000, 4 | stopped at 10 s | 2.6 ms | 4.3 ms |
| 1,000, 40 | stopped at 10 s | 1.1 s | 4.5 ms |
| 10,000, 40 | not run | 22 s | 44 ms |
| 60,000, 40 | not run | stopped at 60 s | 0.47 s |
| 60,000, 1,000 | not run | not run | 1.2 s |

The workload does most of the work. An item is the list of the writes made to it, and every write returns the item that it
found. So an undecided write was either seen by somebody, which dates it, or can be left out. Of all the reads of one value, only the first
to end and the last to start say anything.

The guess was that this would be enough, and the first unit test agreed. It had too few strong reads. The search would take a write before
a read of the value that it replaced, and learn of the mistake only after trying every subset of the later reads. The hint forbids that: a
value may be replaced only when everything that found it has been taken.

A shortcut in a checker can hide a bug, so `TestShortcutsAgreeWithThePlainSearch` gives 5,000 small histories, each with one answer
swapped for another, to both searches and demands the same verdict. It found one limit at once: a condition may name only a write that its client has seen.

## Cutting links without root

Network namespaces and nftables drop real packets, but need privileges, and `go test` must work anywhere. (That option was not built.)
So each process advertises a relay, which asks the kernel which process dialled and holds back the bytes going one way between two of them.
Held bytes arrive when the cut heals, as TCP would have it, which makes very old messages routine. A relay closes its port while its
process is dead, or nobody would ever see a refused connection. It can't lose a connection silently for good; cuts between real machines cover that.

## Random faults are not enough

Three of the planted bugs need a particular coincidence, so torture has a fault that arranges each:

| trap | for |
|---|---|
| `pause-leader-and-router` | A stale read. It needs a deposed leader, *and* a router that hasn't heard either, holding reads sent after the new leader's writes. |
| `forgetful-majority` | An old disk that votes. It needs writes on two replicas only, one of them rolled back and the other away. |
| `last-copy-crashes` | An acknowledgement before the sync. `kill -9` leaves the page cache, so the first guess was that only a power cut could show it. But an entry also waits in the process for the sync before it, and that is enough if it is the last copy. |

That the plain faults would miss these was reasoned, not run.

The last trap turned out to depend on the disk. With the cluster's files in memory a sync takes no time, and 26 of them missed the planted bug. On a real disk
they lost only 2 writes. So we added `last-copy-is-unsynced`, the same fault with that follower's syncs made to hang. In memory, three runs of 30 s each found
184 to 382 violations. Without the bug, 28 of them in a row lost nothing.

## A store that does nothing keeps every promise

Each check says what may not happen, and a refusal is always allowed. So we built a router that refused every write as `busy`, and ran
`heatsink torture --seed 1 --faults kill-follower --duration 1s --ceiling 60 --nodes 4`: 2,566 operations, and no violation. The tests in `e2e` did
ask that something was served, but the reads that end every history were enough for that.

A verdict now fails if a table that was sent writes acknowledged none, and the same run has two violations. That is only a floor. A store that
stopped taking writes halfway, while its partitions looked healthy, would still pass a torture, since the load ends with the last fault. The
simulation's probe, and the tests that end by writing through every router, are what would catch that.
