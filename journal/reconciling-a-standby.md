# Reconciling a standby with its source

**The problem.** A [follower](following.md) carried settings over with the code that finishes a plain import. That only adds, runs once the stream has caught up, and leaves alone any budget that it can't tell for its own. Independent checks found ten ways in which a source in plain use then stopped its standby, left it behind for good, or made it answer wrongly (D1042 to D1044, H1015, H1016, H1120 to H1122, F1009, and H1017 for whole tables). Most were a circle: the stream waited for a setting, and the setting for the stream.

Only the chosen options were built. The others were weighed by reasoning.

## One comparison, which waits for nothing

Each table has a goroutine that compares the two descriptions and applies the difference. It runs after each survey, which has its own timer of 35 to 55 s, and whenever a write is slow. It never waits for the stream or a backfill: an index that isn't due yet is looked at again a second later. Becoming ready and the cutover repeat the same comparison until nothing is left.

Surveys are made by a second goroutine, so that a source whose control is down can't keep a budget from being raised.

## Whose budget is it?

| | |
|---|---|
| Guess from its value, as a plain import does | The guess was wrong after a lower budget, a removed limit and a new mode. |
| Record in a tag each budget that the follower sets | The tag and the budget change in two calls, so a kill leaves one without the other. Each index needs its own. |
| **Every setting of a followed table is the follower's** | Chosen. It keeps no state. The cost is that a budget, tag or global index that an operator gives a standby is undone within a minute. |

Deletion protection is only ever turned on, since it guards the copy and not the source.

## An index that rejects an item

The source has stored the item, so the standby must. The index may be one that the source has deleted, or one that came after the item. A verification can also bring such an item.

| | |
|---|---|
| Only order the changes: deletions first, additions after the backlog | Done too, but not enough. A deletion is seen up to a minute late, and a scan or a replay brings old items at any time. |
| Let a fenced write store the item, and leave it out of the index | No index is ever missing. But it changes what leaders decide, so it needs a new level, and would do nothing for a cluster that hasn't finished upgrading. |
| **Delete the index that the rejection names, and let the comparison make it again** | Chosen. A backfill leaves the item out, as the source's did. Meanwhile the standby lacks that index, and `promote` would open it so. |

A batch that was rejected can't simply be sent under a new request ID: a router may hold an earlier attempt, whose other items would then land after newer ones. So its items go singly under the old ID. One gets a new ID only if it is rejected again once the index is gone, which shows that the table remembers the rejection.

An index that the source has made again was first deleted at once, which left the standby without one for a second or two. It now goes at the second comparison, by when the new one can usually follow.

## Measured

One run each, on three cores that several clusters shared, with the checks' own scripts.

| | before | after |
|---|--:|--:|
| The lag 90 s after a budget went from 1,000 to 12,000 under load | over 70 s | 0.2 s |
| Items there after 25 s of 300 writes a second, once the source was on demand | 1,283 of 7,500 | all |
| A cutover during which 3,000 items expire, at a budget of 100 | 67 to 71 s | 7 s |
| A plain cutover | 3.0 to 3.3 s | 3.2 to 3.6 s |

## What is left

- A cutover can't check its right to `UpdateTable` at DynamoDB without using it. If one table is refused, the others have lost their streams, and the next cutover compares their items.
- A cutover waits for the backfill of an index that the source has just gained.
- A follower that is killed leaves its tables marked ready, however long ago that was.
- On a cluster whose default budget is between 4,000 and `--copy-budget`, an on-demand table is filled at that default.
