# Request IDs: remembering every write for ten minutes, cheaply

## The problem

A retried write must take effect at most once and get its first result, through any router, across failovers and
splits. So each write leaves a record, in the same batch as the item, filed under the item's hash. That part is
plain. The difficulty is the quantity: at 2,000 writes a second there are over a million live records, each of
which is written once, almost never read, and has to be deleted again.

## How to forget

- **Sweep.** One span of records, each with its date. Every five minutes, walk them and delete the old ones. One lookup a write.
- **Two volumes.** New records go into the open volume. When the other one's newest record is old enough, one range
  deletion drops it, and they change places. No record is dated or visited, but a write has to look in both.
- *An index by time* would tell a sweep just what to delete. It can't be divided by hash at a split, and it doubles the
  keys. Reasoned, not run.
- *A compaction filter* would be free, but Pebble has none, and replicas would forget at different moments.

We built the first two on the real engine (`experiments/request-id-expiry`): 16 partitions, 100,000 items of 256 bytes,
a 128 MiB cache, 2,000 writes a second for 50 simulated minutes, of which the last 25 were measured. CPU includes
compactions and the item's own read and write. Three runs each, on a busy machine, so take the times as rough.

| | CPU a write, µs | bytes to disk a write | peak size, MB | expiry steps |
|---|---|---|---|---|
| no records at all | 13.7 to 15.8 | 781 | 54 to 58 | 0 |
| sweep | 53.1 to 54.5 | 2,266 to 2,358 | 179 to 182 | 18,792 |
| **two volumes** | 37.9 to 40.8 | 1,229 to 1,234 | 178 to 193 | 32 |
| two volumes, lookups left out | 25.5 to 26.3 | 1,211 to 1,233 | 192 to 200 | 32 |

Two volumes won, in spite of the second lookup: the records cost about a third less CPU and 70% fewer bytes written.
We expected to pay for that in space, since a record lives up to 22 minutes instead of about 16. The peaks hardly
differ, probably because a sweep's deleted records linger until they are compacted.

Each expiry step of a sweep would also be an entry in the log. With volumes, ordinary writes do the dropping as they
pass. A partition that has gone idle logs one entry after 11 minutes, and then nothing.

**Still, the records cost more than the write that they protect:** about 25 µs on each replica, over half of it in
lookups that nearly always find nothing. A leader could look once and mark the entry as new, which would spare both
followers. We haven't built that. It would make at-most-once depend on the leader's list of writes in flight, where today it
depends only on the log.

## What a record holds

A key of 34 bytes, in which 16 bytes of SHA-256 stand for the item's key and the ID. A digest of the request, to tell a
retry from a different write. The units. And the result, which is empty unless the client asked for attributes or the
write failed. A write that returns an item was priced by that item's size, so the budget bounds these bytes too.

Failed conditions are recorded, and so are rejections found at apply, such as adding to a string. The second is easy to
miss. Two copies of a proposal can be in the log. If the first is rejected, and the item then changes, the second could
succeed after the client has been told that nothing happened.

## Time

Records expire by the partition's clock: the time that its leaders have measured, carried in the log. It stops while there
is no leader, and a new one goes on from the last entry, so it only ever errs toward remembering.

**That was not enough.** A write is dated when it is proposed. If an outage kept it from committing for 11 minutes, the leader's clock ran on,
and the next entry dropped its record just after it took effect. On real processes 16 of 48 counters ended at 2. A shorter outage
shortened the ten minutes by as much. We had guarded only against the reverse, a retry applied long after its date, and that can't
do harm: dates never go back in a log, so no entry before it is dated later.

| option | verdict |
|---|---|
| Date the record when it applies | Replicas apply at different times, and must hold the same bytes. Reasoned |
| Let a write that commits too late apply as nothing | A replica can't tell when an entry committed, and a new leader commits old entries before any of its own. Reasoned |
| Drop a volume in two steps, the second proposed 10 minutes after the first has applied | Right, but it leaves the clock meaning two things. Reasoned |
| The clock is never more than a minute past the last applied entry | One rule, but an idle partition must then log an entry a minute to move it, and idle partitions are promised to be silent. Reasoned |
| **The clock stops 30 s past the date of the oldest entry that waits, or after 30 s without a majority** | Built ([`clock.go`](../internal/node/replica/clock.go)) |

Since it is the dates in the log that stop, the rule holds for whoever commits them: the same leader, the next one, or a restarted one. Pieces of a split
copy the clock, and wall clocks play no part. Records are kept for 11 minutes, which leaves 30 s for clocks that differ in rate.
`TestAnIDLastsFromWhenItsWriteTakesEffect` has five outages, each of 9 minutes and of an hour. Four of the five hour-long ones were seen to count twice before.
On real processes, [an outage of 11.5 minutes](rebuilding.md#why-no-test-saw-it) left 18 of 48 counters at 2 before, and none after.

## UUIDv7

Each volume knows the latest date among its UUIDv7s. Dropping the volume raises a watermark, and a UUIDv7 at or below it
that has no record is rejected. That compares only dates that clients wrote, so none of our clocks can make one apply twice.

A wall clock is needed for one thing: an ID dated next year would bar everybody's IDs until then, so one more than five
minutes ahead is rejected. The entry carries the time that a majority of the group's clocks have reached. If a majority
are far wrong, good IDs can be rejected; none is applied twice.

Only the hyphenated form counts as a UUID. The library that parses it also takes 32 bare hex digits, and one random ID of
that shape in 64 would have passed for a UUIDv7, usually dated thousands of years ahead.

## Late copies

Two faults were found on real processes. A captured `ADD 1` ended at 7, because `\v` or U+00A0 after its signed ID was trimmed by the verifier and kept by the parser.
The verifier now trims nothing. The parser stores each value once, in the form that is signed, and both read that. Collapsing runs of spaces was a third way to the same fault.

And a router that woke after 11 min 20 s applied a write that had long been finished elsewhere: a signature lasts 15 minutes, and an ID lasted 11.
A router can't decide this, since it can be paused after any check. The options were reasoned; only the last was built.

| option | verdict |
|---|---|
| Keep IDs for longer, and nothing else | A pause after the check, or a clock that is set back, outlasts any length |
| The node compares the signature's date with its own clock | Clocks that are set back let a copy in, and wrong ones reject every write |
| Keep 11 minutes, and bar the dates of what was forgotten | A client whose clock is 2 minutes slow is rejected. DynamoDB allows 15, and not every SDK corrects its clock |
| Keep 26 minutes, and bar all up to the latest forgotten date, as for UUIDv7s | One write dated next year, by a client and a router that share a wrong clock, bars the partition until then. It can't be rejected on arrival, or wrong clocks on the nodes would stop all writes |
| **Keep 26 minutes, and bar a few ranges of forgotten dates** | Built ([`signed.go`](../internal/node/partition/signed.go)) |

A retry is signed afresh, so a forgotten write bars 10 minutes on each side of its date, and everything earlier once that is in the past. The 26 minutes are those 10,
the 15 by which a client's clock may be slow, and one to spare. A write that is dated ahead is kept so much longer. So no date that a router accepts is ever barred while clocks are steady.

On real processes (`TestALateCopyOfAWriteNeverApplies`, one run) a router that woke after 14 minutes returned the first result. One that woke after 27, to find every clock set back by as much, was rejected.

**The price is disk.** A record lives 26 to 52 minutes, where it was 11 to 22. By the table above that is about 300 MB of records at 2,000 writes a second, where it was 130 (scaled, not run).

The fault `outage-longer-than-an-id` lasts 11.5 minutes, so it no longer outlasts a signed write's record. The tests on a fake clock, whose writes have no dates, still do.

**What it doesn't cover.** A retry that was signed over 10 minutes after every attempt that reached the partition, and is then held past its router's check until the ID has gone; a UUIDv7 covers that.
A retry that was answered, and a table that is made again, were [mended later](bugs/d10-a-late-copy-of-a-write.md), and so was [a write whose ID isn't signed](bugs/d14-a-write-without-a-signed-id.md).
