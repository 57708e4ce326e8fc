# The promises, checked from outside a second time

A model that wrote none of the code repeated [the last check](promises-checked-after-the-fixes.md) after the second set of fixes, with its 43 scenarios and 11 new ones.
Each starts 9 or 12 real processes on one machine, breaks them under load, records what clients send and get back, and checks that record against the 56 promises that Heatsink made at 8412c88. The commit under test was 0baf4e7.

**No run of 0baf4e7 lost or doubled a write, or gave a wrong answer. No process hung, or exited but for a failing disk.** Every request to a sound router was answered, the slowest in 4.00 s.
**Promises of service are still broken, and the known issues didn't explain all of the breaches when this was written.** Of the 43 older scenarios, 34 had no breach, against 27 last time. "Held" means only that these runs found no breach.

The seeds, 8611, 8712 and 8813, were chosen beforehand. No run was repeated, and no check was weakened. The program that checks is not part of this repository.

| commit | runs | with no breach | operations | attempts |
|---|--:|--:|--:|--:|
| 0baf4e7 | 55 | 44 | 2,458,052 | 2,796,967 |
| 76d6ff3 | 8 | 7 | 268,846 | 310,247 |
| 47f656a | 11, and one that the rig failed | 9 | 163,628 | 202,813 |
| b1f29c4 | 13 | 1 | 576,931 | 734,234 |

76d6ff3 came after 0baf4e7, and changes how routers admit connections and how nodes lend tokens. Only eight scenarios were run on it.
47f656a came before, and served to try the new scenarios. b1f29c4 is the commit of the last check, and was run for comparison.

## What is broken at 0baf4e7

The mapping to bugs is by symptom. No cause was traced.

| promise | what happened | last time | known issue |
|---|---|---|---|
| P36: a majority serves | **With no fault, two writes of steady keys ended as unknown**, after 43 and 70 ms. Those keys ask five times a second, in a flooded partition (`steady`). So did one ordinary write, as two routers woke to a backlog (`long-pause`). | **New** | **None.** It fits the cost of [F10's fix](bugs/f10-hot-keys-wait.md), which is meant to fall only on flooding keys. The disk was shared with other runs, so followers may have stalled. |
| P36 | All six nodes woke from 11 s, and for 2.2 s one router refused 97 ordinary requests as `busy`, most of them quickly (`outages`). Its cores were 80 to 86% busy, and other tests were running. It didn't recur in 13 more such pauses. | **Worse**: 4 refusals, of the kind below. b1f29c4 has 3 on this seed. | **None** says this. F9 is the nearest. |
| P36 | Reads that were sent just as all nodes woke waited 3.75 s, and were refused as `busy`: 11 after one of the 12 pauses in `wakings`. At 76d6ff3, `outages` had 18. | Better: b1f29c4 has 153, after all 12. | F9, loosely: its entry speaks of a backlog only if the leader is moved. |
| P10: no jump of a clock breaks a promise. P13: a sound request is never rejected. P36 | Every process was stopped, and started with its clock 30 days ahead. No item expired early, but routers rejected sound signatures until their clocks were right, in 962 attempts (`clocks-restart`). | Not tried. b1f29c4 rejects as many, and deletes an item early too. | **None**, nor does "Where the promises stop" name it. |
| P30: no bystander is throttled. P14: a refusal gives its true reason | Two routers woke from 310 s to a backlog, and 187 attempts of ordinary keys were throttled (`long-pause`). | 256 | F9, loosely: its entry doesn't name a router's pause. |
| P33: a hot key is refused at once | 13 refusals took up to about a second as a surge on 300 keys began (`crammed`). | 55 | F10 |
| P33 | Refusals took over half a second on squeezed links (80, `squeeze`), and beside a paused node (2, `chaos`). | 78 and 59 | **None**: F10's entry is about slow keys. |
| P33 | While their partition had no majority, hot keys waited up to 4 s to be refused as `unreachable` (154 in `forgetful`, 22 in `outages`). | None, but on this seed b1f29c4 has 0 and 394. | **None** |
| P40: requests never wait for control | Two nodes of three rebooted while control was down, and served nothing until `trust-disks` was run (`power-cuts`). | The same | The first of the two deliberate waits |
| P47: after a power cut the cluster resumes by itself | With one node's disk empty, the other two served nothing until `trust-disks` was run (`power-cuts`). | The same | The second of them |

The breaches of P13 in `upgrade-0.2` are all answers of 0.2 itself, which sent no `x-amz-crc32`.

Two more things showed, and no known issue explains either.

- **A large write can starve on a small budget while its table is reshaped**, which is a cost of [F4's fix](bugs/f4-large-items-pass-the-budget.md). With a budget of 45, frequent splits and merges, and failovers, one write of 390 KB was served in a minute, where the budget holds six (`large-poor`).
  47f656a served none of 105 attempts, and b1f29c4 served five, but passed its budgets. With no faults such writes are served (`large-alone`). The run's checks don't count this as a breach.
- At 47f656a, keys that sent 20 writes every 0.95 s waited up to 3 s for a refusal, early in the surge (P33, `ticks`). At 0baf4e7, on the other seed, they didn't.

## What was broken last time, and now held

- Reads go on when a leader dies beside a full disk (P36, P42 and P46; `full-disk`: no refusal, against 2,881).
- Large items keep to budgets and to the ceiling (P25 and P27). Over all runs the most was 107.5% of a budget and 99.5% of what a ceiling allows, against 121% and 131%.
- Keys that turn steady in a surge aren't throttled (P30; `steady` and `crammed`: none, against 574 and 4).
- A router whose clock is right takes sound signatures while the nodes' clocks are ahead (P10 and P13; `clocks`).
- Hot keys are refused within half a second in `shared`, `crashes` and `large-neighbours` (P33).

## The new scenarios

All run under load, and get every check of items, answers, limits and service. A scenario that b1f29c4 passes too would say little about a fix.

| scenario | what it does | does b1f29c4 fail it? |
|---|---|---|
| `full-disk-reads` | Items are written, and read strongly by `GetItem`, `Query` and `Scan`, while nodes are killed, paused and cut off beside a full disk. One table splits and merges. About 5,500 reads were served while nothing could be committed, and all fit a linear order (H8). | Yes: it refuses reads (P36, P42, P46). |
| `busy-restore` | A table with 45,000 recent writes is backed up, deleted and restored under its name, while members die. Then 400 writes come again, as captured copies and as retries (D10). | Yes: retries apply twice (P4). |
| `batch-resends` | Throttled batches are given up, or resent under one ID, and copies follow up to 6 s late, amid splits, merges and failovers (D13). | Yes: unprocessed items get written (P18). |
| `late-splits` | A paused router holds a split and a merge. They are finished elsewhere and undone, and it wakes (D3). | Yes: late copies take effect (P41). |
| `clocks-restart` | Every process is killed, and later stopped, and each time started 30 days ahead (D8). | Yes: an item expires a week early (P20). |
| `large-poor` | Items of 120 and 390 KB on budgets of 40 to 200 and against the ceiling, amid splits, merges, changed budgets and failovers (F4). The table with a budget of 45 was added after the first run. | Yes: 137% of a budget (P25, P27). |
| `large-alone` | Writes of 390 KB on idle budgets of 45 and 100, which must be served (F4). | Yes (P25). |
| `ticks` | Players beside keys that are hot in ticks, in three shapes (F3). | Yes, barely: three players are throttled (P30). |
| `router-control-cut` | One router is cut from the elected control process, both ways and one way. It is asked for new tables, and sees new and revoked keys (H12). | Yes: it can't create a table (P36). |
| `wakings` | All nodes are paused for 11 s, six times (F9). It was added to look into the refusals in `outages`. | Yes (P36). |
| `lone-majority` | Three nodes of six are killed or paused, under a load of half the budget (H14). | Not run. |

## What wasn't checked

- Delay and jitter (F7, F11): the machine's kernel can't delay packets, so the scenario `jitter` failed at its first step and was dropped.
- The restore of a busy table's backup that 0.2 made, which is the open part of D10. Whether the items that were written last can be read beside a full disk, which is the open part of H8: their answers had to be right, but they could be refused.
- No scenario aims at memory (H9), splits that 0.2 began (H4), control's claim (H10), routers' lists of nodes (H15), starved leaders (H18), held-up backups (H20), or limits on deleted tables (S7).
- All that [the last check left out](promises-checked-after-the-fixes.md#what-wasnt-checked), but for restarts with wrong clocks and a busy table's successor. `dev` wasn't run again.

## Every run

Runs of 0baf4e7 and 76d6ff3, and those of b1f29c4 for `forgetful`, `outages` and `wakings`, each had cores of their own, except that `old-ids` and `long-pause` shared two. Other tests were using some of those cores in the first minutes.
The rest ran two at a time on four cores. All shared one disk. Attempts that met a stall of the machine are excused from the checks of time and service, never from those of items.

| commit | scenario | seed | attempts | cores | busy | stalls | broken (cases) |
|---|---|--:|--:|--:|--:|--:|---|
| 0baf4e7 | backups | 8712 | 51,709 | 4 | 59% | 0 | none |
| 0baf4e7 | batch-resends | 8712 | 57,048 | 4 | 27% | 0 | none |
| 0baf4e7 | beside-the-dead | 8712 | 78,292 | 4 | 51% | 0 | none |
| 0baf4e7 | budget | 8712 | 77,639 | 4 | 67% | 0 | none |
| 0baf4e7 | busy-restore | 8712 | 4,052 | 4 | 39% | 0 | none |
| 0baf4e7 | calm | 8712 | 63,968 | 4 | 39% | 0 | none |
| 0baf4e7 | captured | 8712 | 0 | 2 | 10% | 0 | none |
| 0baf4e7 | chaos | 8712 | 92,341 | 4 | 51% | 0 | P33 (2) |
| 0baf4e7 | clocks | 8712 | 3,793 | 2 | 22% | 0 | none |
| 0baf4e7 | clocks-restart | 8712 | 3,234 | 2 | 36% | 0 | P10 (2), P13 (962), P36 (475) |
| 0baf4e7 | control-cut | 8712 | 47,089 | 2 | 54% | 0 | none |
| 0baf4e7 | corrupt-catalog | 8712 | 6,433 | 2 | 49% | 0 | none |
| 0baf4e7 | crammed | 8712 | 46,097 | 6 | 23% | 0 | P33 (13) |
| 0baf4e7 | crashes | 8712 | 124,939 | 4 | 45% | 0 | none |
| 0baf4e7 | cuts | 8712 | 172,482 | 4 | 48% | 0 | none |
| 0baf4e7 | floods | 8712 | 10,265 | 4 | 42% | 0 | none |
| 0baf4e7 | folders | 8712 | 117,518 | 4 | 59% | 0 | none |
| 0baf4e7 | forgetful | 8712 | 105,529 | 4 | 42% | 0 | P33 (154) |
| 0baf4e7 | full-disk | 8712 | 11,453 | 4 | 12% | 0 | none |
| 0baf4e7 | full-disk-reads | 8712 | 40,065 | 4 | 29% | 0 | none |
| 0baf4e7 | io-errors | 8712 | 6,717 | 2 | 43% | 0 | none |
| 0baf4e7 | large | 8712 | 3,922 | 2 | 94% | 5 | none |
| 0baf4e7 | large-alone | 8712 | 177 | 2 | 44% | 0 | none |
| 0baf4e7 | large-mixed | 8712 | 4,524 | 4 | 16% | 0 | none |
| 0baf4e7 | large-neighbours | 8712 | 17,215 | 4 | 29% | 0 | none |
| 0baf4e7 | large-poor | 8712 | 8,113 | 2 | 45% | 0 | none |
| 0baf4e7 | late-calls | 8712 | 3,050 | 2 | 55% | 0 | none |
| 0baf4e7 | late-splits | 8712 | 3,041 | 2 | 28% | 0 | none |
| 0baf4e7 | lone-majority | 8712 | 13,701 | 2 | 23% | 0 | none |
| 0baf4e7 | long-cuts | 8712 | 117,522 | 4 | 36% | 0 | none |
| 0baf4e7 | long-pause | 8712 | 21,432 | 2 | 33% | 0 | P14 (187), P30 (187), P36 (1) |
| 0baf4e7 | narrow | 8712 | 114,780 | 6 | 18% | 0 | none |
| 0baf4e7 | no-control | 8712 | 85,861 | 4 | 41% | 0 | none |
| 0baf4e7 | odd-requests | 8712 | 14,608 | 4 | 29% | 0 | none |
| 0baf4e7 | old-disks | 8712 | 11,215 | 2 | 24% | 0 | none |
| 0baf4e7 | old-ids | 8712 | 13,534 | 2 | 32% | 0 | none |
| 0baf4e7 | one-key | 8712 | 62,176 | 6 | 21% | 0 | none |
| 0baf4e7 | operators | 8712 | 11,472 | 2 | 25% | 0 | none |
| 0baf4e7 | outages | 8712 | 149,188 | 4 | 72% | 0 | P33 (22), P36 (97) |
| 0baf4e7 | power-cuts | 8712 | 10,211 | 2 | 43% | 0 | P40 (1), P47 (1) |
| 0baf4e7 | reboots | 8712 | 132,624 | 4 | 48% | 0 | none |
| 0baf4e7 | rolling | 8712 | 91,196 | 4 | 51% | 0 | none |
| 0baf4e7 | router-control-cut | 8712 | 9,256 | 2 | 40% | 0 | none |
| 0baf4e7 | router-pauses | 8712 | 51,184 | 4 | 47% | 0 | none |
| 0baf4e7 | shared | 8712 | 106,662 | 6 | 21% | 0 | none |
| 0baf4e7 | squeeze | 8712 | 97,265 | 4 | 49% | 0 | P33 (80) |
| 0baf4e7 | steady | 8712 | 50,385 | 6 | 16% | 0 | P36 (2) |
| 0baf4e7 | storm | 8712 | 90,048 | 6 | 51% | 0 | none |
| 0baf4e7 | tables | 8712 | 6,725 | 2 | 89% | 0 | none |
| 0baf4e7 | ticks | 8712 | 56,563 | 6 | 34% | 0 | none |
| 0baf4e7 | upgrade | 8712 | 6,889 | 2 | 50% | 0 | none |
| 0baf4e7 | upgrade-0.2 | 8712 | 7,032 | 2 | 47% | 0 | P13 (1,065) |
| 0baf4e7 | wakings | 8712 | 134,471 | 4 | 30% | 0 | none |
| 0baf4e7 | wakings | 8813 | 147,039 | 4 | 29% | 0 | P36 (11) |
| 0baf4e7 | zones | 8712 | 23,223 | 2 | 44% | 0 | none |
| 76d6ff3 | chaos | 8813 | 97,842 | 4 | 45% | 0 | none |
| 76d6ff3 | floods | 8813 | 10,355 | 4 | 42% | 0 | none |
| 76d6ff3 | large-poor | 8813 | 8,484 | 4 | 53% | 0 | none |
| 76d6ff3 | late-calls | 8813 | 2,956 | 4 | 9% | 0 | none |
| 76d6ff3 | late-splits | 8813 | 3,038 | 4 | 9% | 0 | none |
| 76d6ff3 | lone-majority | 8813 | 14,450 | 4 | 12% | 0 | none |
| 76d6ff3 | odd-requests | 8813 | 16,816 | 4 | 30% | 0 | none |
| 76d6ff3 | outages | 8813 | 156,306 | 4 | 42% | 1 | P36 (18) |
| 47f656a | batch-resends | 8611 | 55,880 | 4 | 68% | 0 | none |
| 47f656a | busy-restore | 8611 | 4,630 | 4 | 73% | 0 | none |
| 47f656a | clocks-restart | 8611 | 3,160 | 4 | 72% | 0 | P10 (2), P13 (1,008), P36 (484) |
| 47f656a | full-disk-reads | 8611 | 40,421 | 4 | 69% | 0 | none |
| 47f656a | jitter | 8611 |  |  |  |  | the rig failed: this kernel can't delay packets |
| 47f656a | large-alone | 8611 | 170 | 4 | 28% | 0 | none |
| 47f656a | large-poor | 8611 | 7,301 | 4 | 71% | 0 | none |
| 47f656a | large-poor | 8813 | 8,433 | 4 | 46% | 0 | none |
| 47f656a | late-splits | 8611 | 2,990 | 4 | 65% | 0 | none |
| 47f656a | lone-majority | 8611 | 14,075 | 4 | 47% | 0 | none |
| 47f656a | router-control-cut | 8611 | 9,523 | 4 | 67% | 0 | none |
| 47f656a | ticks | 8611 | 56,230 | 4 | 64% | 0 | P33 (154) |
| b1f29c4 | batch-resends | 8813 | 77,096 | 4 | 54% | 0 | P18 (319) |
| b1f29c4 | busy-restore | 8813 | 4,268 | 4 | 65% | 0 | P4 (400) |
| b1f29c4 | clocks-restart | 8813 | 3,258 | 4 | 42% | 0 | P10 (3), P13 (968), P20 (2), P36 (492) |
| b1f29c4 | forgetful | 8712 | 101,275 | 4 | 31% | 0 | none |
| b1f29c4 | full-disk-reads | 8813 | 39,048 | 4 | 51% | 0 | P36 (499), P42 (1,066), P46 (1) |
| b1f29c4 | large-alone | 8813 | 184 | 4 | 28% | 0 | P25 (3) |
| b1f29c4 | large-poor | 8813 | 8,481 | 4 | 61% | 0 | P25 (3), P27 (4) |
| b1f29c4 | late-splits | 8813 | 3,078 | 4 | 60% | 0 | P41 (4) |
| b1f29c4 | outages | 8712 | 150,604 | 4 | 36% | 0 | P33 (394), P36 (3) |
| b1f29c4 | router-control-cut | 8813 | 9,709 | 4 | 44% | 0 | P36 (2) |
| b1f29c4 | ticks | 8813 | 56,580 | 4 | 56% | 0 | P30 (3) |
| b1f29c4 | wakings | 8712 | 136,855 | 4 | 29% | 0 | P33 (24), P36 (48) |
| b1f29c4 | wakings | 8813 | 143,798 | 4 | 28% | 1 | P36 (105) |
