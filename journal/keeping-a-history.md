# Keeping a history in each partition

Streams need every change once and in order, through splits, merges and failovers. Restores to a time will need the same changes, and whole transactions. This page is the nodes' part. [Reading streams](reading-streams.md) has the routers' and control's, and [history on disk](history-on-disk.md) the cost.

## Timestamps

A partition's state has a hybrid logical clock. The leader puts a date in a command, and applying it gives each record `max(clock + 1, date)`. A split copies the clock, and a merge takes the later.

We first meant to date every command, since any table may hold a transaction's anchor. But only transactions carry order from one table to another. So a table without a stream dates only locks, decisions that leave a commitment, and commits. Its other writes log no further byte, and its state doesn't grow. Nothing is dated below level 5, so replicas of release 0.4 agree with these.

The date now comes from [one clock](one-clock-for-writes.md), and what follows holds only for a group that lacks that. It was the median of the group's wall clocks. Timestamps never fall, so the design held it within a day of a date that has surely passed. That went wrong twice:

- For a few seconds after a boot none is known, and we used the last timestamp in its place. That bounds nothing, since each write then gains a day, and it would date an idle partition's next record days early.
- That date stands still while every machine is off. After a weekend, right clocks gave wrong dates until an operator ran `trust-clocks`.

Now the median is believed unless it is half a year ahead of a date that is known, and only then held to a day. **So if two of a partition's three clocks jump ahead by less, or just after a boot, its dates stay ahead until the time has come.** Order and trimming still work.

## Commit times

A transaction's commit time is the first timestamp of its deciding entry. The reply to a `DECIDE` is built when it is evaluated, before applying gives out that timestamp.

| option | why not |
|---|---|
| The leader picks the timestamp when it evaluates | Jobs end in any order, and an entry may be voided. It would need a second clock beside the state's. |
| The router asks for it afterwards | One more round trip while the locks are held. |
| **Applying writes it into the commitment, and the reply carries it beside its body** | Chosen. A second try, a successor and a settlement all read the same commitment. |

A `PREPARE`'s reply has the partition's clock as it is then, which is no earlier than its lock, also for a second try. The router passes on what it hears without asking its own level. A node that meets a timestamp in a step takes it as word of level 5, so no prepare has to be voided for coming from a router that is a moment behind.

## Patches

A row has the item as its entry left it, and a patch back from each write. Two patches were considered. One that lists changed attributes is simple, but a list that is appended to would be repeated whole for each of a crowd's writes. Trimming what two items begin and end with fails there too, since the list's length comes first. So the patch knows nothing of items: it trims both ends, looks for six bytes from the middle of what is left, and recurs on either side. Three small edits to 100 KB take under 24 bytes, and an increment takes 5.

A crowd's entry pays the ceiling by its size, and a model had said that patches would cut sign-ups from 10,700 a second to 8,000. A lone write pays nothing for its patch, though that may double its entry. The same rule now holds for a crowd's.

The design had routers cut rows down to the view type, and so kept both images for all. A put that replaces 1 KB then files 2 KB for a consumer that sees only keys. Each era now says which images it needs, and any other is one byte that says that there was an item. [Recovery](shipping-histories.md) asks for new images besides.

## Trimming

The design trimmed a row once a date that has surely passed was the retention beyond its timestamp. But a timestamp is only as right as the clocks were. Rows filed while they were a week behind would go as soon as they were corrected.

**So we went by the partition's monotonic clock alone, and that was wrong too.** The simulation found it in 6 of 8 seeds, as soon as some partitions' timestamps ran ahead. Such a partition's old rows have later timestamps than its neighbours' young ones. A reader that starts at the oldest record goes on from the last that is gone, and so passed over records that were a second old. Nothing was deleted early, and yet they couldn't be read.

For a while a row then went only when both clocks said so, or when the monotonic one had given the date a further day. That only made the fault rarer. [The readers were mended instead](bugs/d700-a-reader-skips-records.md), and the monotonic clock decides alone again. The state lists up to twelve volumes, each with its first timestamp, the time of its last row and its bytes. That takes about 35 bytes each, so there are 8 for a retention and not 24, and rows may stay a quarter longer. An idle partition with rows logs one sweep for each, or a change of leaders would lose the time.

A run's last trimmed row leaves an empty value under its key, so a reader meets a mark exactly if a record after its position is gone. The design passed an emptied run's mark on to the current home. A reader that asks two partitions, with a merge and a trim between, could then miss it in both. Instead a mark stays until another of its shard is later, and a poll [checks that its answers lie on one side of that trim](bugs/d700-a-reader-skips-records.md).

## Room

A table whose history fills a disk must stop before the disk is full, or all tables would.

| option | what is wrong with it |
|---|---|
| That table sees the disk as full early, and the rules for full disks do the rest | A full follower is sent no entries, so it never trims, and falls to needing a snapshot that it refuses. The partition stays at two copies beside a disk with room. |
| Refuse once any of the three disks is so | One uneven disk stops a table, which a full disk doesn't today. |
| **Refuse once a majority are, and have control move replicas off each** | Chosen. A single disk can still fill if control is too slow, and then behaves as any full disk. |

These were reasoned, and only the last was built. The limit for one table is 16 times the room that is left beyond two reserves. So it needs no view of the other tables, which are on other shards, and the largest history meets it first.

## What the simulation checks

It sees every row that any replica files or trims, and every answer of any node (`lab/sim/history_watch.go`). Some seeds of the families with transactions, combined writes, expiry and constant reshaping keep records for 6 s, with readers that stall, clocks that run ahead and disks that are short of room.

| planted bug | the promise that it breaks | seeds that caught it, of 8 |
|---|---|--:|
| `tick-is-not-logged` | no record is filed at or below a clock that was reported | 2 |
| `trim-takes-younger-rows` | no record is dropped within its retention, or without a reader being told | 8 |
| `trim-leaves-no-mark` | the same | 8 |
| `history-counted-again` | a history refuses no write while the disks have room | 7 |
| `commit-without-its-time` | a transaction has one commit time, and an item's never fall | 2, which are all that have transactions |
| `merge-keeps-the-earlier-clock` | the same | 3 |

Two first attempts were missed. A merge that kept the earlier clock went unseen while dates alone kept timestamps in order, which is why readers now push clocks ahead, and that is what found the fault in trimming. A split that doubled the count of bytes was missed too, and we took it that volumes expire before it has grown enough. A unit test has it.

Of 160 further seeds, none broke these promises. Three failed the last check, that all rows go: two clocks had jumped hours ahead, and those rows wait for their dates by design. Rows no longer wait for their dates, so that check has no exemption.

The simulation has no salvage, and its disks don't really fill. Tests of the shard cover salvage, and one on real processes fills three small disks with a stream.

## What is left

- After a merge and a split at another hash, a piece's bytes of history are a guess until those rows have gone. Placement and the limit go by them.
- Comparisons of replicas don't cover rows.
- Ending a dispute files no record, since nobody knows which copy the last one showed.
