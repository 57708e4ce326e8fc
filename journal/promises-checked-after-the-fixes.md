# The promises, checked from outside after the fixes

A model that wrote none of the code ran clusters of 9 or 12 real processes on one machine, broke them under load, recorded what clients sent and got back, and checked that record against
the 56 promises that Heatsink made at 8412c88, before the fixes. The commit under test was b1f29c4. Two earlier commits, with most of the fixes, were tried first.

**No run lost or doubled a write, or gave a wrong answer. No process hung, or exited but for a failing disk.** Every request to a sound router was answered, the slowest at b1f29c4 in 4.03 s.
**Promises of service are still broken, two of them newly.** "Held" means only that these runs found no breach.

The seeds, 7301 and 7402, were chosen beforehand. Each run was made once, and no check was weakened. The program that checks is not part of this repository.

| commit | runs | with no breach | operations | attempts |
|---|--:|--:|--:|--:|
| b1f29c4 | 43 | 27 | 2,137,413 | 2,365,636 |
| dde64f8 | 7 | 2 | 443,708 | 506,870 |
| 65dfea9 | 22 | 14 | 886,347 | 971,941 |
| 8412c88 | 11 | 3 | 63,828 | 77,781 |

The runs of 8412c88 are for comparison. Those of b1f29c4 are all 30 scenarios that were run before the fixes, and 13 new ones.

## What is broken at b1f29c4

The numbers are used in the table of runs.

| promise | what happened | bug |
|---|---|---|
| P47: after a power cut, with all members back, the cluster resumes by itself | With one node's disk empty, the two intact ones served nothing for 15 s, until `trust-disks` was run (`power-cuts`). | **New**: 8412c88 serves. It is the cost of D17's fix. |
| P40: requests and failover never wait for control | Two nodes of three rebooted while control was down, and served nothing for 15 s, until `trust-disks` was run (`power-cuts`). | **New**: 8412c88 serves. It is the cost of the fixes of D6 and D9. |
| P36: a majority serves. P42: one fault stops no key for 1.5 s. P46: reads go on beside a full disk | A leader died beside a disk with no byte left, and reads were refused until it was back (`full-disk`). | H8. See below. |
| P10: no jump of a clock breaks a promise. P13: a sound request is never rejected. P36 | A router's clock jumped 30 days ahead and back. Two seconds later all nodes' clocks jumped as far, for 6 s. That router rejected sound signatures meanwhile, in 114 attempts. The other routers served (`clocks`). | **Not listed before**, but old: 8412c88 rejects 128 on the same seed. The documents admit it only of a router that starts meanwhile. |
| P25: at most 110% of a budget. P27: a partition never passes its ceiling | Large items reached 121% of a budget, and 131% of what the ceiling allows. Other runs reached at most 107.4% of a budget. | F4 |
| P30: no bystander is throttled | Keys that turned steady in a surge were refused as hot: 574 attempts in `steady` (575 and 577 before the fixes), and 4 in `crammed` (13 and 8). | F6 |
| P30. P14: a refusal gives its true reason | Two routers woke from 310 s to a backlog, and for 4 s 256 attempts of ordinary keys were refused as `hot-key` or `table-budget` (`long-pause`). 8412c88 refuses 315. | F9 |
| P36 | Seven reads that were sent within 20 ms of a majority's return waited 3.75 s, and were refused as `busy` (`outages`, `forgetful`). At dde64f8, on cores that were full and stalled, there were 103 such refusals. | F9 |
| P33: a hot key is refused at once | Some refusals took over half a second, in 6 runs. | F10 |

The mapping to bugs is by symptom. No cause was traced.

**`full-disk` was worse than before, in its one run:** 2,881 refusals, against 599 for 8412c88 on the same seed, and 712 for dde64f8 on the other. The node ran out of bytes before it saw that its disk was full, lost its ballast to the
filler, and stalled when the other node died. So 81% of reads were refused, and not 40%. These runs can't tell whether that is a race with the filler or an effect of H8's partial fix.

The breaches of P13 in `upgrade-0.2` are all answers of 0.2 itself, which sent no `x-amz-crc32`.

## What was broken before, and now held

- A captured write spares its restored table (P7, `captured`).
- Bystanders are served when a surge on hundreds of keys fills the links (`narrow`: no refusal, against about 7,000).
- A node that routers can't reach stops no key for 1.5 s (`cuts`, `long-cuts`).
- Tables can be made while only its peers reach the elected control process (`control-cut`).

## The new scenarios

All run under load, and get every check of items, answers, limits and service. A scenario that 8412c88 passes too says little about a fix.

| scenario | what it does | does 8412c88 fail it? |
|---|---|---|
| `late-calls` | A paused router holds calls on tables, tags, time to live, keys and nodes, and a write. They are finished elsewhere and undone, and it wakes. With signed IDs, unsigned ones and none (D3, D10, S2). | Yes: late copies take effect (P7, P22, P41), and give out keys (P51). |
| `odd-requests` | Keys that aren't Unicode, captured writes with unsigned IDs, batches with one bad item, and repeated batches (D12 to D14). | Yes: it accepts bad keys (P15), applies copies (P7), and writes rejected batches (P18). |
| `io-errors` | Syncs fail for up to 3 s on two nodes, on three, on control, and on all (D2). | Yes: it never recovers. |
| `old-disks` | Old disks return after a move, and after `declare-lost` (D6, D9). | Yes: it never recovers. |
| `corrupt-catalog` | Bits flip in the elected process's catalog, and control is rebooted in turn (D5). | **No.** |
| `floods` | A guest key floods tags, operator calls and `contains`. Strangers flood the console and a node's port. Each lasts 6 s (S1, S3 to S5, S8). | **No.** |
| `clocks` | The clocks of nodes, control and a router jump by up to 50 years, with restarts, beside items that expire (D8). | Only as above. No item expired early on either. |
| `long-pause` | Two routers are paused for 310 s, and then each node is killed (H6). | Only as above. |
| `power-cuts` | The two cases above. `trust-disks` ended both waits at once, also with control down. | No. |
| `zones` | Disks are replaced zone by zone, as `status --check` allows (D4). At 65dfea9 it took 105 s to pass after the first zone. | Not run. |
| `operators` | Signatures, rights, revocation, `status --check`, draining, a rotation of certificates, the audit log, secrets in logs, and `init`. | Not run. |
| `upgrade`, `upgrade-0.2` | A cluster of 8412c88, or of 0.2 (e10f3c5), is stopped and started with the new binary. Its items, a key and a backup are checked. | |

A script also ran `dev` at 65dfea9 and b1f29c4. It took flags from the environment, left a dead member dead, stopped its children, and resumed.

## What wasn't checked

- Bystanders' latency, and production's size.
- The loss of unsynced writes in a power cut, failed reads, stalled disks, corrupt files of nodes, and damaged backups. A reboot here only removes the mark.
- What follows once an ID or a change has been forgotten, which takes over 26 minutes.
- Most of DynamoDB's semantics, routers with TLS or `--private-network`, most calls that a role's certificate must not open, a key's limits, most limits of the ports, the console, `history` and `import`.
- Restarting both nodes and routers while their clocks are wrong, and a busy table's successor.
- The other open bugs, such as F5, H9 and H14. No scenario aims at them, so a pass says nothing of them.

## Every run

Two to five ran side by side on four cores for seed 7301, beside other work, and three on eight cores for 7402. Attempts that met a stall of the machine are excused from the checks of time and service, never from those of items.

| commit | scenario | seed | attempts | cores busy | stalls | broken (cases) |
|---|---|--:|--:|--:|--:|---|
| b1f29c4 | backups | 7402 | 42,793 | 49% | 0 | none |
| b1f29c4 | beside-the-dead | 7402 | 84,924 | 62% | 0 | none |
| b1f29c4 | budget | 7402 | 76,234 | 61% | 0 | none |
| b1f29c4 | calm | 7402 | 67,612 | 69% | 0 | none |
| b1f29c4 | captured | 7402 | 0 | 15% | 0 | none |
| b1f29c4 | chaos | 7402 | 100,178 | 67% | 0 | P33 (59) |
| b1f29c4 | clocks | 7402 | 3,727 | 21% | 0 | P10 (2), P13 (114), P36 (49) |
| b1f29c4 | control-cut | 7402 | 51,426 | 42% | 0 | none |
| b1f29c4 | corrupt-catalog | 7402 | 6,516 | 19% | 0 | none |
| b1f29c4 | crammed | 7402 | 47,155 | 41% | 0 | P30 (4), P33 (55) |
| b1f29c4 | crashes | 7402 | 140,404 | 66% | 0 | P33 (90) |
| b1f29c4 | cuts | 7402 | 160,993 | 51% | 0 | none |
| b1f29c4 | floods | 7402 | 10,563 | 45% | 0 | none |
| b1f29c4 | folders | 7402 | 113,034 | 67% | 0 | none |
| b1f29c4 | forgetful | 7402 | 104,571 | 62% | 0 | P36 (3) |
| b1f29c4 | full-disk | 7402 | 13,495 | 58% | 0 | P36 (2,881), P42 (2,860), P46 (1) |
| b1f29c4 | io-errors | 7402 | 6,932 | 31% | 0 | none |
| b1f29c4 | large | 7402 | 4,437 | 35% | 0 | P25 (1), P27 (2) |
| b1f29c4 | large-mixed | 7402 | 4,725 | 37% | 0 | P27 (8) |
| b1f29c4 | large-neighbours | 7402 | 17,059 | 36% | 0 | P33 (6) |
| b1f29c4 | late-calls | 7402 | 2,761 | 15% | 0 | none |
| b1f29c4 | long-cuts | 7402 | 112,870 | 60% | 0 | none |
| b1f29c4 | long-pause | 7402 | 21,385 | 28% | 0 | P14 (256), P30 (256) |
| b1f29c4 | narrow | 7402 | 114,227 | 53% | 0 | none |
| b1f29c4 | no-control | 7402 | 87,747 | 59% | 0 | none |
| b1f29c4 | odd-requests | 7402 | 17,438 | 43% | 0 | none |
| b1f29c4 | old-disks | 7402 | 11,041 | 21% | 0 | none |
| b1f29c4 | old-ids | 7402 | 13,465 | 56% | 0 | none |
| b1f29c4 | one-key | 7402 | 62,941 | 55% | 0 | none |
| b1f29c4 | operators | 7402 | 11,469 | 43% | 0 | none |
| b1f29c4 | outages | 7402 | 165,220 | 62% | 0 | P36 (4) |
| b1f29c4 | power-cuts | 7402 | 10,334 | 24% | 0 | P40 (1), P47 (1) |
| b1f29c4 | reboots | 7402 | 131,068 | 61% | 0 | none |
| b1f29c4 | rolling | 7402 | 93,357 | 62% | 0 | none |
| b1f29c4 | router-pauses | 7402 | 55,424 | 59% | 0 | none |
| b1f29c4 | shared | 7402 | 109,309 | 46% | 0 | P33 (512) |
| b1f29c4 | squeeze | 7402 | 103,894 | 63% | 0 | P33 (78) |
| b1f29c4 | steady | 7402 | 50,291 | 39% | 0 | P30 (574) |
| b1f29c4 | storm | 7402 | 93,710 | 52% | 0 | none |
| b1f29c4 | tables | 7402 | 7,076 | 42% | 0 | none |
| b1f29c4 | upgrade | 7402 | 6,576 | 23% | 0 | none |
| b1f29c4 | upgrade-0.2 | 7402 | 6,970 | 20% | 0 | P13 (1,057) |
| b1f29c4 | zones | 7402 | 20,285 | 29% | 0 | none |
| dde64f8 | backups | 7301 | 41,237 | 79% | 0 | none |
| dde64f8 | beside-the-dead | 7301 | 81,082 | 82% | 0 | P33 (95) |
| dde64f8 | forgetful | 7301 | 93,060 | 91% | 15 | P33 (269), P36 (37) |
| dde64f8 | full-disk | 7301 | 11,677 | 39% | 0 | P36 (712), P42 (1,282), P46 (1) |
| dde64f8 | no-control | 7301 | 86,957 | 81% | 0 | P33 (261) |
| dde64f8 | outages | 7301 | 143,007 | 85% | 12 | P33 (109), P36 (66) |
| dde64f8 | router-pauses | 7301 | 49,850 | 78% | 1 | none |
| 65dfea9 | captured | 7301 | 0 | 69% | 0 | none |
| 65dfea9 | chaos | 7301 | 98,801 | 90% | 3 | P33 (62) |
| 65dfea9 | clocks | 7301 | 3,753 | 58% | 0 | none |
| 65dfea9 | control-cut | 7301 | 51,639 | 91% | 0 | P33 (6) |
| 65dfea9 | corrupt-catalog | 7301 | 6,650 | 92% | 0 | none |
| 65dfea9 | crashes | 7301 | 136,147 | 76% | 0 | P33 (2) |
| 65dfea9 | cuts | 7301 | 155,721 | 87% | 4 | none |
| 65dfea9 | floods | 7301 | 10,452 | 58% | 0 | none |
| 65dfea9 | folders | 7301 | 132,713 | 90% | 4 | none |
| 65dfea9 | io-errors | 7301 | 7,453 | 91% | 0 | none |
| 65dfea9 | late-calls | 7301 | 3,072 | 82% | 0 | none |
| 65dfea9 | long-pause | 7301 | 21,095 | 59% | 0 | P14 (272), P30 (272) |
| 65dfea9 | narrow | 7301 | 112,690 | 78% | 3 | P33 (46) |
| 65dfea9 | odd-requests | 7301 | 14,166 | 70% | 0 | none |
| 65dfea9 | old-disks | 7301 | 11,055 | 62% | 0 | none |
| 65dfea9 | operators | 7301 | 11,579 | 55% | 0 | none |
| 65dfea9 | power-cuts | 7301 | 10,651 | 88% | 0 | P40 (1), P47 (1) |
| 65dfea9 | reboots | 7301 | 139,206 | 91% | 8 | P33 (24) |
| 65dfea9 | tables | 7301 | 6,737 | 75% | 0 | none |
| 65dfea9 | upgrade | 7301 | 6,834 | 41% | 0 | none |
| 65dfea9 | upgrade-0.2 | 7301 | 7,856 | 95% | 0 | P13 (1,051) |
| 65dfea9 | zones | 7301 | 23,671 | 62% | 0 | none |
| 8412c88 | clocks | 7301 | 3,799 | 16% | 0 | P10 (2), P13 (46), P36 (30) |
| 8412c88 | clocks | 7402 | 3,724 | 10% | 0 | P10 (2), P13 (128), P36 (75) |
| 8412c88 | corrupt-catalog | 7402 | 5,312 | 41% | 0 | none |
| 8412c88 | floods | 7402 | 10,662 | 41% | 0 | none |
| 8412c88 | full-disk | 7402 | 11,675 | 17% | 0 | P36 (599), P42 (1,159), P46 (1) |
| 8412c88 | io-errors | 7402 |  |  |  | never healthy again; stopped after 150 s, with no verdicts |
| 8412c88 | late-calls | 7301 | 3,539 | 68% | 0 | P7 (3), P22 (3), P41 (12), P51 (6) |
| 8412c88 | long-pause | 7301 | 21,071 | 74% | 0 | P14 (315), P30 (315) |
| 8412c88 | odd-requests | 7301 | 14,077 | 58% | 0 | P7 (58), P15 (2,146), P18 (58) |
| 8412c88 | old-disks | 7301 |  |  |  | never healthy again; stopped after 900 s, with no verdicts |
| 8412c88 | power-cuts | 7301 | 3,922 | 51% | 0 | none |

## Afterwards

The router that rejected sound signatures was [mended](bugs/h24-a-right-clock-was-blamed.md) in 64588f5, the only change to the store since b1f29c4.
There its author ran `clocks` again with seed 7402, and it had no breach.
