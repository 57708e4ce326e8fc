# The promises, checked from outside a third time

Two models that wrote none of the code repeated [the check](promises-checked-a-second-time.md): one at bee05a1, before the third set of fixes, and one at fd2b740, after nearly all of them.
They ran the 29 scenarios of an earlier tester's program, not all 54 of last time, and new ones with lost power, damaged disks, long pauses and requests that are delivered twice.
Each breaks real processes under load, and checks what clients sent and got back against the 56 promises.

**No run lost or doubled a write, or gave a stale strong read, and no process crashed. bee05a1 gave wrong answers, which have been fixed. fd2b740 gave none**, and its slowest answer took 4.13 s.
**It still breaks two promises of service, P30 and P33, and the known issues don't explain all of those breaches.** "Held" means only that these runs found no breach.

The seeds were chosen beforehand, and no check was weakened. The program that checks is not part of this repository.

| commit | runs | with no breach | operations |
|---|--:|--:|--:|
| bee05a1, seeds 9101, 9202 and 9303, six to nine clusters on six cores | 146 | 85 | 6,189,705 |
| bee05a1, 16 of those that broke a promise of service, again with two or three clusters | 16 | 11 | 1,437,110 |
| fd2b740, seed 9404 | 64 | 53 | 2,255,962 |
| 13d5ac0, which changes admission and heat again, seed 9404 | 5 | 1 | 268,490 |

At fd2b740 each heavy scenario had three cores, but other tests used some of them too, and most were 70 to 90% busy. That casts doubt on the checks of time, never on those of items.
The runs of 13d5ac0 had quieter cores, and broke the same promises. Data was in memory, or on ext4 images there, so syncs were fast.

## What was broken at bee05a1, and now held

- **A batch called a written item unprocessed** (P18), if it was delivered twice (`balancer`), or repeated through a router that had missed that a table was made again (`batch-life`). That was [D19](bugs/d19-a-batch-that-is-delivered-twice.md): 21 of 32 tries then, and none of 16 now.
- **Sound UUIDv7s were rejected after all nodes had been paused for 320 s** (P10 and P13, `suspended`). That was [D26](bugs/d26-a-peers-clock-after-a-pause.md). It showed on two seeds of three, so one clean run says little.
- Three ordinary requests were refused as `hot-key` as a router woke from 310 s (P14 and P30, `long-pause`).
- P12, P29, P32, P36, P38, P42 and P47 broke only on crowded cores, and held in the repeats too.

## What is broken at fd2b740

The mapping to bugs is by symptom. No cause was traced. P33 counts a hot key's refusal that takes over half a second.

| promise | what happened | at bee05a1 | known issue |
|---|---|---|---|
| P30: no bystander is throttled | An opening on 200 slow keys overloads a small budget, and 127 and 138 of about 5,000 bystanders' requests were refused, mostly of players who send three at a time (`crowd200`). | 127 on this seed. So [the fix of F9 that was undone](bugs/f9-bystanders-that-wait.md), which had made it five or six times as many, has left no trace. | [F17](bugs/f17-a-router-that-keeps-stalling.md) |
| P30 | Keys that turned steady in a surge lost 8 requests (`crammed`) and 1 (`steady`). Two of them waited 3 s first. | 5 and 0 in the repeats | [F6](bugs/f6-players-who-join.md), which speaks of waits under a second |
| P33: a hot key is refused at once | Refusals took up to 1.4 s in surges on hundreds of slow keys (23 in `crammed`, 1 in `crowd200`). | 16 in the repeat of `crammed` | [F10](bugs/f10-hot-keys-wait.md), which says a second |
| P33 | Hot keys waited up to 3.9 s to be refused as `unreachable` while nodes were paused or cut off (about 58 in `forgetful`, 45 in `chaos`). | In most crowded runs | F10, where the partition had no majority. That was not checked for each |
| P33 | **Hot keys waited up to 3.0 s to be refused as `table-budget` with a majority up**: 148 times, 7 to 11 s after an outage (`forgetful`), and once with no fault, for an item of 100 KB (`large-neighbours`). | The same, after a restart in `beside-the-dead` | **None.** F9 has waits of 2 s after an outage |
| P33 | Refusals took up to 1.9 s some seconds after a node's restart (23, `folders`), 1.2 s during a cut (50, `cuts`), 0.8 s on a squeezed link (37, `squeeze`), and 0.6 s while control was cut off (10, `control-cut`). | Each of these scenarios broke it when crowded. Only `cuts` was repeated, and broke it again | **None** for certain. F10 has tenths of a second while keys are suspects |

## The tournament

[The 12 shortened openings](what-the-fixes-cost.md#how-it-was-measured) were run once each at fd2b740, with seed 121, on 12 cores. **No bystander was refused, nor any other key that wasn't hot, and no answer was wrong.**
Other tests kept up to 24 of the machine's 32 cores busy, so the latencies say little. Bystanders waited 150 ms at most, and hot keys up to 3.4 s (`huge-items`).

## What wasn't checked

- Latency ratios (P31), production's size (P45), wrong clocks of members (P10), delay and jitter, and keys that are hot in ticks.
- What follows once a request ID is forgotten (P7). A run of 39 minutes at bee05a1 didn't get that far, and there was no time for it at fd2b740.
- No scenario aims at the open parts of D10, D23, D25, H4, H8 or H9, or at the two deliberate waits.

## Every run with seed 9404

`crowd200` was run again because its first run's cores were full. The other 162 runs of bee05a1 are only summed up above.

| commit | scenario | operations | cores busy | stalls | broken (cases) |
|---|---|--:|--:|--:|---|
| fd2b740 | chaos | 94,225 | 84% | 0 | P33 (45) |
| fd2b740 | control-cut | 51,334 | 50% | 0 | P33 (10) |
| fd2b740 | crammed | 43,055 | 96% | 0 | P30 (8), P33 (23) |
| fd2b740 | crowd200 | 22,391 | 99% | 0 | P30 (127), P33 (1) |
| fd2b740 | crowd200, again | 22,352 | 43% | 0 | P30 (138) |
| fd2b740 | cuts | 153,053 | 82% | 0 | P33 (50) |
| fd2b740 | folders | 115,620 | 78% | 0 | P33 (23) |
| fd2b740 | forgetful | 98,147 | 70% | 0 | P33 (213) |
| fd2b740 | large-neighbours | 17,165 | 83% | 0 | P33 (2) |
| fd2b740 | squeeze | 95,162 | 92% | 0 | P33 (37) |
| fd2b740 | steady | 50,482 | 76% | 0 | P30 (1) |
| 13d5ac0 | chaos | 92,058 | 54% | 0 | P33 (52) |
| 13d5ac0 | crammed | 43,298 | 24% | 0 | P30 (12), P33 (23) |
| 13d5ac0 | crowd200 | 22,355 | 19% | 0 | P30 (115), P33 (1) |
| 13d5ac0 | steady | 50,478 | 32% | 0 | P30 (1) |
| bee05a1 | crowd200 | 22,347 | 50% | 0 | P30 (127) |

No breach at fd2b740: `backups`, `balancer`, `balancer-ctl`, `basics`, `batch-life`, `batch-life-ctl`, `batch-life-pause`, `beside-the-dead`, `budget`, `calm`, `captured`, `churn`, `churn-absent`, `churn-folders`, `churn-three`, `crashes`, `cut-life`, `damage`, `dense`, `doomed`, `earlier-life`, `earlier-life-ctl`, `frozen-life`, `full-disk`, `growing`, `heavy-power`, `io-errors`, `large`, `large-mixed`, `late-calls`, `lifetimes`, `long-cuts`, `long-pause`, `lost-then-old`, `narrow`, `no-control`, `old-ids`, `one-key`, `outages`, `power`, `reboots`, `relay`, `relay-three`, `reordered`, `resends`, `rolling`, `router-pauses`, `shared`, `storm`, `suspended`, `suspended-ctl`, `tables`, `upgrade`.

No breach at 13d5ac0: `storm`.
