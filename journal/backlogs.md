# The seconds after an outage

Three runs on real processes [had refused bystanders](excuses.md#the-check-at-5674ca8) after a majority came back, each too rarely or too slowly to trace.
So the simulation got a family of seeds with the torture's two tables: players who return every 4 s and retry twice, and two nodes or all but one killed or paused for 1 to 20 s.
At `57dfa3b`, **42 of 400 failed. Now 3 of 1,000 do.** Both are seeds that no change was chosen on.

## What was wrong

| what | why | the fix |
|---|---|---|
| Requests sent up to 2.5 s after the nodes were back were refused as `busy`, as in seed 2403 | The router still held them. It had taken three silent nodes of four for a late network, and so waited 2.5 s after each failed dial. The window, which we had suspected, was not the cause | A dial that is refused at once is no lateness. The wait between dials counts from when the last began, so a paused node always has one under way. That replaced the special case for a stream that had been open |
| Hot keys passed for ordinary ones for 2 s | Routers forgot them after 6 s without a leader, and held their requests. Each of those then excused a later visit | A router remembers a key that it is refusing. Only a request that was refused excuses a retry |
| A backlog was no evidence, but its arrival began a visit | Only requests that had waited over 30 ms were told apart, and only waits in a hold counted | A request says how long ago it arose, earlier tries included, and is dated by that. Whether it is stale is a flag of its own |
| A player who came twice waited 3 s, and was refused | Retries kept ordinary requests waiting all that time. A suspect stayed behind them even once its evidence had drained | It then takes its place by age. A small request of a key that isn't busy does so after half a second |
| A player was hot by chance | One who comes every 4 s reaches a sum of 11 in the order of once in 20,000 visits (only reasoned) | A key is refused from 13.7, which is one more visit. Watermarks are as they were |
| A small request was refused at once, 4 s into a surge of 300 KB items | Large suspects had kept the queue standing | They are judged with the busy keys |

## What was tried

The family's shape changed while we learned, so only neighbouring rows compare. Each adds to the row above, unless it says that it was dropped.

| | seeds that failed |
|---|--:|
| *4 partitions, 200 seeds:* before | 25 |
| a former suspect takes its place by age | 17 |
| tries that wait for tokens count towards the window's size: dropped | 21 |
| with that, a stale request waits only 1 s: dropped, since its retries come sooner and as ordinary ones | 34 |
| *12 partitions, 300 seeds:* dating, remembered heat, retries excused, half a second of probation | 12 |
| a refused dial is no lateness | 3 |
| the same without probation: dropped | 10 |
| *600 seeds:* dials count from their start | 9 |
| no complaint to a follower that is itself silent: dropped | 10 |
| a stale request waits as long as its router | 5 |
| instead, one more visit before a key is hot; both were kept | 5 |

Probation for every suspect made 1.27% of the small table's bystanders wait, against 0.95%, over 40 seeds. It is off in a crowd of busy keys, and then costs nothing there.
We had hoped to delete the notion of a stale request. It stays: a paused router's backlog, or one partition's, must not displace the requests of the others, and dates alone would put it first.

## What is left

For three seconds the retries and the new requests together ask for about all of the budget. In the three seeds that fail (20198, 20656 and 20837), a request waited 1.51 s where 1.5 is allowed, or 3.2 s where 3 is, and one was refused after 3 s.
Woken nodes also act on complaints that routers sent them during the pause, and hand over sound partitions, whose ceilings then start empty.

## On real processes

REAL

## Checks that changed

None of these has had a second reader.

- **The simulation** judged a partition by its members at the time of the answer. One that had lacked a majority, and was moved as soon as it had one, raised a false alarm (seed 5000010022).
  A bystander is now also excused if two of its voters were in trouble at the moment when it was sent.
- **The ceiling's check** didn't know that a large item may leave a debt, which [is promised](../docs/promises.md#where-the-promises-stop). It now allows one debt, and only if the window fits when large items count for what they pay at once.
- **The torture's former replicas** were reviewed. The times were right: they excuse only a majority that was lost exactly 2 s before the request. But both they and the present ones were pooled from several descriptions,
  so the loss of one node that had left and one that had joined passed for a lost majority. Each description is now judged alone. A description can still be a second behind the truth.
- **`TestNoScheduleOverspends`** also runs each schedule on a sound network, since lost messages waste tokens. In three runs 93, 95 and 95 of 100 came within a tenth of the budget, and it wants 80.
- **The test of a squeeze** watches for 15 s, so that a relapse fails it.
- Two unit tests told the old rules, and tell the new: that a backlog is no evidence, and that every stale request excuses a retry.
