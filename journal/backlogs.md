# The seconds after an outage

Three runs on real processes [had refused bystanders](excuses.md#the-check-at-5674ca8) after a majority came back, each too rarely or too slowly to trace.
So the simulation got a family of seeds with the torture's two tables: players who return every 4 s and retry twice, and two nodes or all but one killed or paused for 1 to 20 s.
At `57dfa3b`, **42 of 400 failed. Now 3 of 1,000 do.** Both are seeds that no change was chosen on, and the second count is from before the last three changes to admission.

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

The other families, on new seeds and before the last two changes below: 0 of 680 openings failed, 0 of 50 overloads, and **6 of 3,000 faulty runs, against 5 of 3,000 before**.
Four were refused as `busy` by a router whose link to the leader was slow, and in two a key had no write for 1.5 s. In another 3,000, a starved shard failed three. None of those causes is mended.
Of the nine openings that [had failed](failing-seeds.md#what-still-fails), six still did at `57dfa3b`, and two with one more visit: 2000020253 and 2000050251.

Three default seeds then met the gap of 1.5 s, and each led to a change:

- In seed 13, all the old requests of a former suspect went ahead at once. Now only one does, as with any backlog.
- In seed 142, a retry had taken its key's one exempt place at a new leader. All of a suspect's requests are now exempt there until it is busy. Seed 55 passed with that too, and was not traced.

Neither shows in the rate. Of 300 seeds with one fault at a time, 9 had a gap of over 1.25 s before all this work, 6 with the first change and 8 with both. So those seeds may pass only because they were reshuffled.

## On real processes

Each was run once, with the first five fixes.

| run | cores | violations before | now |
|---|--:|--:|--:|
| `TestTorture`'s disks and cuts, seed 669574661, three at a time | 5 | 1 run in 10 | 0 runs in 12 |
| outages of 20 s, seed 8103 | 3 | 7 | 0 |
| a paused leader and router, seed 7103 | 4 | 0 | **23** |
| the outage of 26 minutes, seed 2403 | 4 | 67 | **14** |

**In 7103** a sound router's window refused bystanders in the first of 29 episodes, when their median answer took 1.5 s. We think that the cores were full, which is not shown.
Over all episodes that median was lower than without the fixes: about 350 ms against 600.

**In 2403** the nodes answered no router for 1.6 s after they woke. Every dial that was given up in 26 minutes had waited in their accept queues, and each got its half of a TLS handshake.
A member's port now drops a caller that has already hung up. To try that, we put 3,500 abandoned greetings into each paused node during an outage of 20 s. Without the change the first request
was served after 4.4 s, with 231 violations; with it after 0.3 s, with none. **The outage of 26 minutes has not been run since.**

## Checks that changed

A second reader has [judged them since](#the-check-at-d18c450).

- **The simulation** judged a partition by its members at the time of the answer. One that had lacked a majority, and was moved as soon as it had one, raised a false alarm (seed 5000010022).
  A bystander is now also excused if two of its voters were in trouble at the moment when it was sent.
- **The ceiling's check** didn't know that a large item may leave a debt, which [is promised](../docs/promises.md#where-the-promises-stop). It now allows one debt, and only if the window fits when large items count for what they pay at once.
- **The torture's former replicas** were reviewed. The times were right: they excuse only a majority that was lost exactly 2 s before the request. But both they and the present ones were pooled from several descriptions,
  so the loss of one node that had left and one that had joined passed for a lost majority. Each description is now judged alone. A description can still be a second behind the truth.
- **`TestNoScheduleOverspends`** also runs each schedule on a sound network, since lost messages waste tokens. In three runs 93, 95 and 95 of 100 came within a tenth of the budget, and it wants 80.
- **The test of a squeeze** watches for 15 s, so that a relapse fails it.
- One unit test needs a ninth visit to make a key hot. Two told the old rules, and tell the new: that a backlog is no evidence, and that every stale request excuses a retry.

## The check at d18c450

A model that wrote none of the code made 21 runs of the torture, each once, with 7.07 million operations. **None had a violation**, nor used more than 104.7% of a budget.
They included the three that had failed: the outage of 26 minutes (2403), outages of 20 s (8103), and restarts on a late network (8104). The simulation caught all 17 planted bugs.
Bystanders' latency, most of the smaller promises and separate machines were not checked.

- **12 of 6,800 new seeds fail, where `57dfa3b` fails 5.** Five are gaps of over 1.5 s in a key's writes, and seven are bystanders that were refused or kept waiting. They are not traced.
- Rebuilding a lost disk under 100 ms of delay took 18 to 62 s, of the 90 allowed. With catching up at 8 KiB it had taken 19 to 40.
- Of the changed checks, two are looser and were found justified: the ceiling's one debt, and a bystander whose own partition lacked a majority when it was sent. The rest are stricter, or follow a changed rule.
  The simulation counts fewer acknowledgements than real peers send. Its overload seeds pass with all of them too.
- This build and `57dfa3b` both speak wire version 3, and can't run together. No release has that version.

`go test ./...` failed twice at about that commit, for two older bugs that were mended after the check:

- **`trust-disks` could report success and leave nodes waiting.** It finds nodes through each other and through the elected control process. It was given a node that a drain had emptied, and which so named no peers, while control was itself waiting.
  It now asks control again until one is elected, and says so if none is within 5 s.
- **A later backup was dated before an earlier one.** Dates came from the nodes' reports, and the first of those had waited 0.7 s for control's election. Control now uses its own clock, unless the nodes agree that it is wrong.
