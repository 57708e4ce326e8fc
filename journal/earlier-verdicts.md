# The outside checker's verdicts on 0.4, and on the way there

[The latest](../e2e/promises/VERDICTS.md) are kept with the checker.

## At 27c4f313

89 runs of 84 scenarios recorded 2,197,881 attempts, through 1,291 outages of a member. **20 promises broke, 82 held, and 18 were not checked.**
Several runs shared four cores, so doubt the checks of time. "Held" covers only what the record shows of a promise, which for a probe is one clause.
[`tally.py`](../e2e/promises/tally.py) makes the table. It leaves out controls, repeats of cases, and other builds.

## Why they broke

| bug | promises | where |
|---|---|---|
| **New:** [a backup holds a key as it never was](bugs/d160-backup-has-a-key-at-no-moment.md) (D160) | P23 | `case-key-moment`, `case-key-moment-pause` |
| **New:** [two tables get one name](bugs/d161-two-tables-under-one-name.md) (D161, of D91's cause) | P62, P104 | `case-two-tables` |
| A sealed old disk votes, and an acknowledged write is lost (K3) | P103 | `case-sealed-copy` |
| Items expire early after a reboot with clocks ahead (K7) | P10, P58 | `case-early-expiry` |
| Below level 4, a cancelled transaction's retry gets other reasons (D95) | P82 | `tx-upgrade`, before `--finish` |
| A conflict comes early after a router's pause (F63) | P83 | `case-early-conflict`, `tx-copies`, `tx-pool` |
| Hot keys wait, and bystanders slow down (F10, F13) | P33, P31 | see below |
| The known bugs for which the other cases were written | the rest | `case-*` |

## Each promise

| | promise | verdict | broken in |
|---|---|---|---|
| P1 | acknowledged writes survive | **broken**, 1 of 640,328 | `case-trusted-old-disk` |
| P2 | strong reads and writes are linearizable | held in 1,232,417 |  |
| P3 | reads return only what was written | held in 2,009,184 |  |
| P4 | a write applies at most once | held in 517,339 |  |
| P5 | a replay gets the first result | held in 51,591 |  |
| P6 | a misused ID | held in 2 |  |
| P7 | old, captured and future IDs | held in 19,369 |  |
| P8 | a refusal has no effect | held in 92,649 |  |
| P9 | faults cost no right answer | held in 114 |  |
| P10 | no wall clock breaks a promise | **broken**, 1 of 46 | `case-early-expiry` |
| P11 | splits and merges lose nothing | held in 59 |  |
| P12 | an answer within 5 s | held in 2,111,593 |  |
| P13 | answers have a documented form | held in 2,145,218 |  |
| P14 | a refusal gives its true reason | held in 316,718 |  |
| P15 | types and numbers | held in 204 |  |
| P16 | Query and Scan return each item once | held in 12,278 |  |
| P17 | consistent pages and batches are fresh | **broken**, 1 of 598,740 | `case-stale-scan` |
| P18 | batch writes | **broken**, 21 of 59,176 | `case-late-batch` |
| P19 | shared reads | held in 23 |  |
| P20 | time to live | held in 13,291 |  |
| P21 | every router serves an ACTIVE table | held in 80,154 |  |
| P22 | a table made again starts empty | held in 5,933 |  |
| P23 | a backup holds one moment of each key | **broken**, 10 of 57,273 | `case-key-moment-pause`, `case-key-moment` |
| P24 | backups and restores finish | held in 790 |  |
| P25 | 110% of the budget | held in 2,856 |  |
| P26 | a changed budget binds | held in 2,269 |  |
| P27 | the ceiling | held in 20,666 |  |
| P28 | prices | held in 1,291,897 |  |
| P29 | idle capacity is borrowed | held in 1 |  |
| P30 | no bystander is throttled | held in 316,572 |  |
| P31 | no bystander is slowed | **broken**, 1 of 1 | `one-key` |
| P32 | failover under a hot key | held in 3 |  |
| P33 | hot keys are refused at once | **broken**, 69 of 147,429 | `announced`, `chaos`, `folders`, `forgetful`, `rolling`, `storm` |
| P34 | a hot key is isolated, once | held in 1 |  |
| P35 | pieces merge back | held in 1 |  |
| P36 | a majority serves | **broken**, 1 of 316,996 | `case-lost-decider` |
| P37 | the cluster repairs itself | held in 135 |  |
| P38 | a restarted member counts at once | held in 2 |  |
| P39 | processes start, and don't crash | held in 2,647 |  |
| P40 | service needs no control | held in 2 |  |
| P41 | control forgets nothing | **broken**, 1 of 3,822 | `case-lost-key` |
| P42 | one fault stops no key for 1.5 s | held in 56,654 |  |
| P43 | a rolling restart refuses nothing | held in 2 |  |
| P44 | overload costs only the excess | not exercised |  |
| P46 | a full disk | held in 35 |  |
| P47 | reboots, and trust-disks | held in 5 |  |
| P48 | the operator's calls agree | held in 4,233 |  |
| P49 | replicas are in three zones | held in 5 |  |
| P50 | a release runs on the last one's folders | held in 28 |  |
| P51 | a bad signature has no effect | held in 3 |  |
| P54 | no log holds a secret | held in 36 |  |
| P55 | status --check notices the dead | held in 3 |  |
| P56 | a stopped import goes on | held in 1 |  |
| P57 | a change to a table applies once | **broken**, 1 of 5 | `case-late-deletion` |
| P58 | nothing expires early, though clocks jump | **broken**, 1 of 11 | `case-early-expiry` |
| P59 | a revoked key stays revoked | **broken**, 1 of 5 | `case-revoked-key` |
| P60 | unknown and throttled are true | **broken**, 13 of 308,548 | `case-late-attempt`, `case-proxy-repeats` |
| P61 | pages end at the same items | held in 110 |  |
| P62 | an old catalog undoes nothing | **broken**, 2 of 15 | `case-two-tables`, `case-undone-change` |
| P63 | an upgrade refuses nothing | held in 4 |  |
| P64 | announced keys cost others nothing | held in 2 |  |
| P65 | combined writes | held in 21 |  |
| P66 | indexes equal their tables | held in 711,351 |  |
| P67 | transactions are atomic and ordered | **broken**, 3 of 553,458 | `case-lost-decider` |
| P68 | a stopping router answers or does nothing | held in 40 |  |
| P69 | a dead router's locks go in 2 s | held in 82 |  |
| P70 | a sealed node counts at once | held in 1 |  |
| P71 | backup-all and restore-all | held in 6 |  |
| P74 | a spoiled disk is refilled | held in 1 |  |
| P76 | a global index never goes back | held in 505,325 |  |
| P77 | an added index is whole | held in 145,568 |  |
| P78 | indexes behave as in DynamoDB | **broken**, 1 of 85,731 | `case-undeletable` |
| P80 | a transaction's limits and price | held in 3 |  |
| P81 | a cancellation has no effect | held in 53,219 |  |
| P82 | a token's retry gets its outcome | **broken**, 6 of 9,378 | `case-token`, `tx-upgrade` |
| P83 | a conflict takes over a second | **broken**, 28 of 390 | `case-early-conflict`, `tx-copies`, `tx-pool` |
| P84 | an announcement survives faults | held in 2 |  |
| P85 | announced keys are spread | held in 2 |  |
| P86 | one key passes the ceiling | held in 2 |  |
| P87 | a refusal names the tag | held in 2 |  |
| P88 | a rare key is never refused | held in 30,979 |  |
| P89 | hot keys get equal shares | held in 1 |  |
| P90 | large requests | held in 2 |  |
| P91 | on demand keeps the budgets | held in 2 |  |
| P92 | a refused page is continued | held in 3 |  |
| P93 | a backup holds what came before | held in 64,443 |  |
| P94 | restore-all goes on | held in 6 |  |
| P95 | a schedule deletes only its own | held in 4 |  |
| P96 | a backup protects its table | held in 1 |  |
| P97 | import --from | held in 1 |  |
| P101 | a damaged store is kept | held in 2 |  |
| P103 | an old disk never counts | **broken**, 2 of 14 | `case-old-mark`, `case-sealed-copy` |
| P104 | control catches up | **broken**, 1 of 13 | `case-two-tables` |
| P105 | rebuild-map | held in 1 |  |
| P106 | the level, and --finish | held in 6 |  |
| P107 | an old release leaves a folder alone | held in 8 |  |
| P108 | old folders and backups open whole | held in 1,087 |  |
| P109 | a write needs a signed ID | held in 1 |  |
| P110 | no right implies another | held in 9 |  |
| P111 | a key's limits | held in 2 |  |
| P112 | a secret is shown once | held in 4 |  |
| P114 | one zone at a time loses nothing | held in 12 |  |
| P117 | Server-Timing | held in 1 |  |

A case counts only against the promise that it names. So P8, P9 and P51 show as held, though `case-late-attempt`, `case-old-mark` and `case-revoked-key` break them too.

**Not checked:** P44, P45, P52, P53, P72, P73, P75, P79, P98, P99, P100, P102, P113, P115, P116, P118, P119, P120.

**Not run:** `router-pauses`, `long-cuts`, `control-cut`, `narrow`, `old-ids`, `squeeze`, `large`, `large-neighbours`, `steady`, `crammed`, `op-killall`, `op-rolling`, `op-grow`, `op-zone`, `op-zone-grace`, `op-upgrade`, `op-mixed`, `op-flicker`, `op-upgrade-dirty`, `op-powercut`, `tx-calm`.

## After the fixes, up to 9ceb035f

68 runs of 56 scenarios recorded 1,233,296 attempts, through 1,031 outages of a member: 15 runs at `d32cea87`, 27 at `9abd6f81`, and 26 at `9ceb035f`. Five or more shared eight busy cores.
They were most of the `tx-*` and `case-*` scenarios, and those of old folders, reboots, old catalogs, cuts, disks, zones, backups and expiry. The `tx-*` ones ran only at the first two commits.

**58 promises held, 4 broke, and 58 were not checked. All four had broken at `27c4f313` too.**

| | broken | where | bug |
|---|---|---|---|
| P33 | 317 of 26,167 | `chaos`, `cuts`, `forgetful`, `reboots` | F10 |
| P36 | 1 of 136,954 | `case-lost-decider` | K28 |
| P82 | 8 of 10,285 | `tx-upgrade` | D95, below level 4 |
| P83 | 8 of 805 | `tx-chaos`, `tx-copies`, `tx-stutter` | F63 |

Of the 16 others that broke before, 15 now hold, and P31 was not checked. Those figures leave out four runs in which this rig was at fault:

- `damaged` broke P39 and P101, since it ran `trust-disks` without `--yes`. A store that is put back now needs `--accept-old` too. With both it passed twice.
- `case-sealed-copy` also lacked `--yes`, and so tested nothing. With it, the sealed node waits, and the write that used to be lost is never acknowledged.
- `premises` stops, since it makes a backup while two nodes of three are paused, which [control no longer confirms](escrow.md#what-it-costs). It has not been mended, so its probes gave no verdicts.
- In one run of `zones` in four, the load's own moves kept two replicas in one zone. `status --check` rightly failed, but the rig empties the next zone after 90 s anyway, and a partition lost its majority.

## At 82ef80ec

98 runs recorded 1,654,970 attempts, and took in every `case-*` scenario. **98 promises held, 11 broke, and 11 were not checked.** No run lost data or returned a wrong item.
Three or more runs mostly shared three cores, so doubt the checks of time. The new cases were repeated, and pass without their triggers.

| broken | why | where |
|---|---|---|
| P90, P14 | **New:** a transaction over several idle tables is never served. One refusal said `unreachable`, on full cores | `case-many-tables`, 4 runs of 4 |
| P90 | **New:** a large transaction's own retries keep it from being served | `case-second-large`, 3 of 3 |
| P82 | **New:** likewise, they never get the outcome of one that has committed | `case-large-retry`, 2 of 2 |
| P20 | An item expires 28 s late among 6,000 that will last. A documented limit | `case-late-expiry`, 2 of 2 |
| P80 | One item of 390 KB is refused under the default ceiling. A documented limit | `case-largest-transaction`, 3 of 3 |
| P31, P33, P36, P82, P83 | They fit F13, F10, K28, D95 and F63 | see below |
| P60 | Unknown writes with no fault, only on full cores. `giants` passed twice with cores to spare, and the other was not repeated | `giants`, `case-half-backup` |
| P37 | Probably this rig's own moves again, as above | `zones` |

**Not checked:** P45, P52, P53, P72, P73, P75, P98, P99, P118, P119, P120.

`premises` has been mended. The table leaves out controls, drafts of the new cases, and one run of `bulk-kills`, which lost nothing but whose items this rig mispriced.

| | promise | verdict | broken in |
|---|---|---|---|
| P1 | acknowledged writes survive | held in 473,935 |  |
| P2 | strong reads and writes are linearizable | held in 859,465 |  |
| P3 | reads return only what was written | held in 1,350,011 |  |
| P4 | a write applies at most once | held in 359,156 |  |
| P5 | a replay gets the first result | held in 31,317 |  |
| P6 | a misused ID | held in 2 |  |
| P7 | old, captured and future IDs | held in 1 |  |
| P8 | a refusal has no effect | held in 99,106 |  |
| P9 | faults cost no right answer | held in 63 |  |
| P10 | no wall clock breaks a promise | held in 24 |  |
| P11 | splits and merges lose nothing | held in 31 |  |
| P12 | an answer within 5 s | held in 1,378,286 |  |
| P13 | answers have a documented form | held in 1,596,157 |  |
| P14 | a refusal gives its true reason | **broken**, 1 of 258,406 | `case-many-tables` |
| P15 | types and numbers | held in 204 |  |
| P16 | Query and Scan return each item once | held in 6,526 |  |
| P17 | consistent pages and batches are fresh | held in 362,228 |  |
| P18 | batch writes | held in 36,875 |  |
| P19 | shared reads | held in 23 |  |
| P20 | time to live | **broken**, 2 of 6,504 | `case-late-expiry` |
| P21 | every router serves an ACTIVE table | held in 12,306 |  |
| P22 | a table made again starts empty | held in 1,046 |  |
| P23 | a backup holds one moment of each key | held in 41,150 |  |
| P24 | backups and restores finish | held in 372 |  |
| P25 | 110% of the budget | held in 768 |  |
| P26 | a changed budget binds | held in 36 |  |
| P27 | the ceiling | held in 4,714 |  |
| P28 | prices | held in 969,697 |  |
| P29 | idle capacity is borrowed | held in 1 |  |
| P30 | no bystander is throttled | held in 258,263 |  |
| P31 | no bystander is slowed | **broken**, 1 of 1 | `one-key` |
| P32 | failover under a hot key | held in 3 |  |
| P33 | hot keys are refused at once | **broken**, 2,517 of 136,425 | `beside-the-dead`, `calm`, `control-cut`, `forgetful`, `long-cuts`, `no-control`, `op-killall`, `reboots`, `rolling`, `router-pauses`, `squeeze`, `storm` |
| P34 | a hot key is isolated, once | held in 1 |  |
| P35 | pieces merge back | held in 1 |  |
| P36 | a majority serves | **broken**, 1 of 258,564 | `case-lost-decider` |
| P37 | the cluster repairs itself | **broken**, 1 of 130 | `zones` |
| P38 | a restarted member counts at once | held in 2 |  |
| P39 | processes start, and don't crash | held in 2,247 |  |
| P40 | service needs no control | held in 8 |  |
| P41 | control forgets nothing | held in 4,289 |  |
| P42 | one fault stops no key for 1.5 s | held in 60,411 |  |
| P43 | a rolling restart refuses nothing | held in 2 |  |
| P44 | overload costs only the excess | held in 2 |  |
| P46 | a full disk | held in 12 |  |
| P47 | reboots, and trust-disks | held in 5 |  |
| P48 | the operator's calls agree | held in 1,551 |  |
| P49 | replicas are in three zones | held in 5 |  |
| P50 | a release runs on the last one's folders | held in 14 |  |
| P51 | a bad signature has no effect | held in 3 |  |
| P54 | no log holds a secret | held in 36 |  |
| P55 | status --check notices the dead | held in 3 |  |
| P56 | a stopped import goes on | held in 1 |  |
| P57 | a change to a table applies once | held in 5 |  |
| P58 | nothing expires early, though clocks jump | held in 6 |  |
| P59 | a revoked key stays revoked | held in 5 |  |
| P60 | unknown and throttled are true | **broken**, 9 of 178,945 | `case-half-backup`, `giants` |
| P61 | pages end at the same items | held in 66 |  |
| P62 | an old catalog undoes nothing | held in 14 |  |
| P63 | an upgrade refuses nothing | held in 2 |  |
| P64 | announced keys cost others nothing | held in 2 |  |
| P65 | combined writes | held in 21 |  |
| P66 | indexes equal their tables | held in 493,479 |  |
| P67 | transactions are atomic and ordered | held in 391,514 |  |
| P68 | a stopping router answers or does nothing | held in 40 |  |
| P69 | a dead router's locks go in 2 s | held in 878 |  |
| P70 | a sealed node counts at once | held in 1 |  |
| P71 | backup-all and restore-all | held in 6 |  |
| P74 | a spoiled disk is refilled | held in 1 |  |
| P76 | a global index never goes back | held in 313,458 |  |
| P77 | an added index is whole | held in 128,121 |  |
| P78 | indexes behave as in DynamoDB | held in 38,329 |  |
| P79 | a global index follows promptly | held in 1 |  |
| P80 | a transaction's limits and price | **broken**, 3 of 9 | `case-largest-transaction` |
| P81 | a cancellation has no effect | held in 50,260 |  |
| P82 | a token's retry gets its outcome | **broken**, 23 of 6,771 | `case-large-retry`, `tx-upgrade` |
| P83 | a conflict takes over a second | **broken**, 20 of 3,262 | `case-early-conflict`, `tx-stutter` |
| P84 | an announcement survives faults | held in 2 |  |
| P85 | announced keys are spread | held in 2 |  |
| P86 | one key passes the ceiling | held in 2 |  |
| P87 | a refusal names the tag | held in 2 |  |
| P88 | a rare key is never refused | held in 23,648 |  |
| P89 | hot keys get equal shares | held in 1 |  |
| P90 | large requests | **broken**, 9 of 14 | `case-many-tables`, `case-second-large` |
| P91 | on demand keeps the budgets | held in 2 |  |
| P92 | a refused page is continued | held in 3 |  |
| P93 | a backup holds what came before | held in 72,018 |  |
| P94 | restore-all goes on | held in 6 |  |
| P95 | a schedule deletes only its own | held in 4 |  |
| P96 | a backup protects its table | held in 1 |  |
| P97 | import --from | held in 1 |  |
| P100 | a node's memory | held in 9 |  |
| P101 | a damaged store is kept | held in 2 |  |
| P102 | a full node hands over | held in 1 |  |
| P103 | an old disk never counts | held in 13 |  |
| P104 | control catches up | held in 13 |  |
| P105 | rebuild-map | held in 1 |  |
| P106 | the level, and --finish | held in 3 |  |
| P107 | an old release leaves a folder alone | held in 4 |  |
| P108 | old folders and backups open whole | held in 562 |  |
| P109 | a write needs a signed ID | held in 1 |  |
| P110 | no right implies another | held in 9 |  |
| P111 | a key's limits | held in 2 |  |
| P112 | a secret is shown once | held in 4 |  |
| P113 | a router's limits | held in 2 |  |
| P114 | one zone at a time loses nothing | held in 12 |  |
| P115 | a repeated flag is rejected | held in 1 |  |
| P116 | no label names a partition or key | held in 6,410 |  |
| P117 | Server-Timing | held in 1 |  |

## At b12e3428

[`all`](../e2e/promises/all) ran 120 scenarios, in three parts, on five cores that were mostly full. **108 promises held, 10 broke, and P45 and P119 were not checked.** No run lost data or returned a wrong item.

| broken | why | where |
|---|---|---|
| P36 | **New:** a strong `Scan` is starved by large transactions that overlap | `case-starved-scan`, 3 runs of 3 |
| P20 | **New:** nothing expires once two of a partition's nodes have restarted while control, or half of the nodes, are down | `case-expiry-without-control` and `case-expiry-beside-the-dead`, 3 of 3 each |
| P67 | **New:** a lock stays if every node that knew of its anchor's deletion has lost its disk | `case-forgotten-anchor`, 3 of 3 |
| P20, P80, P82, P90 | F134, H164, D95 and H165 | `case-late-expiry`, `case-largest-transaction`, `tx-upgrade`, `case-second-large` |
| P31, P120, P33 | They fit F13 and F10 | many |
| P12 | Two reads of 2.6 million met a closed connection. Probably the client used one just as the router closed it, after 30 s without a request. It now drops those sooner, and these were not run again | `long-cuts`, `outages` |

Four scenarios were run again with cores to spare, and only that run is counted. On full cores, `one-key` had broken P29, `premises` P86, `giants` P60, and `crammed` P30 and P36 (which fit F6).

## At 0872dabc

[`all`](../e2e/promises/all) ran once, with seed 1, on 28 cores that were 70% busy in the median scenario. 121 scenarios gave verdicts, on 2.8 million attempts. **109 promises held, 8 broke, and P45, P114 and P119 were not checked.**
No scenario that gave a verdict lost data or returned a wrong item. The `op-*` scenarios and three long ones about request IDs are not part of `all`.

| broken | fits | where |
|---|---|---|
| P31, P120 | F13 | Ordinary keys' p99 rose 1.2 to 9 times beside hot keys, in all six scenarios that measure it. A quiet table's rose from 6 to 16 ms in `neighbours`. |
| P33 | F10 | 1,443 of 254,347 refusals of hot keys came late, in nine scenarios. |
| P20 | F134 | `case-late-expiry` |
| P36 | K28 | `case-lost-decider` |
| P80, P90 | H164, H165 | `case-largest-transaction`, `case-second-large` |
| P82 | D95 | `tx-upgrade` |

**`zones` gave no verdict, and was ended.** Its own load moves replicas into a zone that already has one, and control lets a replica stay where an operator has put it. So `status --check` failed for 90 s, as it should.
The scenario emptied the next zone all the same, and so lost a partition. In seven more runs, four stalled in that way, and P114 held in the other three. At `b12e3428`, three of seven stalled.

```
P1   held in 836170           acknowledged writes survive
P2   held in 1596033          strong reads and writes are linearizable
P3   held in 2417455          reads return only what was written
P4   held in 685185           a write applies at most once
P5   held in 56473            a replay gets the first result
P6   held in 2                a misused ID
P7   held in 4                old, captured and future IDs
P8   held in 161422           a refusal has no effect
P9   held in 155              faults cost no right answer
P10  held in 29               no wall clock breaks a promise
P11  held in 86               splits and merges lose nothing
P12  held in 2663853          an answer within 5 s
P13  held in 2780739          answers have a documented form
P14  held in 441009           a refusal gives its true reason
P15  held in 210              types and numbers
P16  held in 154555           Query and Scan return each item once
P17  held in 706742           consistent pages and batches are fresh
P18  held in 66588            batch writes
P19  held in 23               shared reads
P20  BROKEN 1 of 13977        time to live
P21  held in 51234            every router serves an ACTIVE table
P22  held in 3671             a table made again starts empty
P23  held in 56304            a backup holds one moment of each key
P24  held in 720              backups and restores finish
P25  held in 1924             110% of the budget
P26  held in 909              a changed budget binds
P27  held in 14212            the ceiling
P28  held in 1684282          prices
P29  held in 1                idle capacity is borrowed
P30  held in 444082           no bystander is throttled
P31  BROKEN 6 of 6            no bystander is slowed
P32  held in 3                failover under a hot key
P33  BROKEN 1443 of 254347    hot keys are refused at once
P34  held in 1                a hot key is isolated, once
P35  held in 1                pieces merge back
P36  BROKEN 1 of 444487       a majority serves
P37  held in 163              the cluster repairs itself
P38  held in 6                a restarted member counts at once
P39  held in 3344             processes start, and don't crash
P40  held in 23               service needs no control
P41  held in 2061             control forgets nothing
P42  held in 91316            one fault stops no key for 1.5 s
P43  held in 2                a rolling restart refuses nothing
P44  held in 4                overload costs only the excess
P45  NOT CHECKED              needs 600 machines
P46  held in 22               a full disk
P47  held in 5                reboots, and trust-disks
P48  held in 2421             the operator's calls agree
P49  held in 5                replicas are in three zones
P50  held in 14               a release runs on the last one's folders
P51  held in 3                a bad signature has no effect
P52  held in 33               mutual TLS, roles and rotation
P53  held in 15               no client stalls a process
P54  held in 36               no log holds a secret
P55  held in 3                status --check notices the dead
P56  held in 1                a stopped import goes on
P57  held in 5                a change to a table applies once
P58  held in 9                nothing expires early, though clocks jump
P59  held in 5                a revoked key stays revoked
P60  held in 468164           unknown and throttled are true
P61  held in 80               pages end at the same items
P62  held in 14               an old catalog undoes nothing
P63  held in 2                an upgrade refuses nothing
P64  held in 2                announced keys cost others nothing
P65  held in 21               combined writes
P66  held in 689271           indexes equal their tables
P67  held in 523724           transactions are atomic and ordered
P68  held in 40               a stopping router answers or does nothing
P69  held in 83               a dead router's locks go in 2 s
P70  held in 1                a sealed node counts at once
P71  held in 6                backup-all and restore-all
P72  held in 3                a slow node hands over
P73  held in 5                cells
P74  held in 1                a spoiled disk is refilled
P75  held in 2                0.1's folders are left alone
P76  held in 474042           a global index never goes back
P77  held in 175222           an added index is whole
P78  held in 75310            indexes behave as in DynamoDB
P79  held in 1                a global index follows promptly
P80  BROKEN 1 of 5            a transaction's limits and price
P81  held in 59155            a cancellation has no effect
P82  BROKEN 5 of 8484         a token's retry gets its outcome
P83  held in 408              a conflict takes over a second
P84  held in 2                an announcement survives faults
P85  held in 2                announced keys are spread
P86  held in 2                one key passes the ceiling
P87  held in 2                a refusal names the tag
P88  held in 53584            a rare key is never refused
P89  held in 1                hot keys get equal shares
P90  BROKEN 2 of 8            large requests
P91  held in 2                on demand keeps the budgets
P92  held in 3                a refused page is continued
P93  held in 67618            a backup holds what came before
P94  held in 6                restore-all goes on
P95  held in 4                a schedule deletes only its own
P96  held in 1                a backup protects its table
P97  held in 1                import --from
P98  held in 2                background work keeps to its rates
P99  held in 2                a node's writes, and its restart
P100 held in 6                a node's memory
P101 held in 2                a damaged store is kept
P102 held in 1                a full node hands over
P103 held in 15               an old disk never counts
P104 held in 13               control catches up
P105 held in 1                rebuild-map
P106 held in 3                the level, and --finish
P107 held in 4                an old release leaves a folder alone
P108 held in 590              old folders and backups open whole
P109 held in 1                a write needs a signed ID
P110 held in 9                no right implies another
P111 held in 2                a key's limits
P112 held in 4                a secret is shown once
P113 held in 2                a router's limits
P114 NOT CHECKED              one zone at a time loses nothing
P115 held in 1                a repeated flag is rejected
P116 held in 6410             no label names a partition or key
P117 held in 1                Server-Timing
P118 held in 2                boto3's example and the AWS CLI
P119 NOT CHECKED              is a benchmark against etcd, on idle machines: see ../etcd
P120 BROKEN 1 of 1            a flood spares other tables
```
