# The promises, checked from outside a fifth time

Two more testers who wrote none of the code repeated [the check](promises-checked-a-fourth-time.md), before and after the closing fixes. Every member was its own process, and the seeds were chosen beforehand.
The store's authors then ran the same program on its final code.

**No run lost or doubled a write, gave a stale strong read, expired an item early, or passed a budget or a ceiling, and no process crashed. Promises of service still break.**

| commit | seed | scenarios | operations |
|---|---|--:|--:|
| 6ef4a47 | 12001 | 30, and 31 runs of the tester's own | 3.1 million |
| c3e84b6 | 14001 | 30 | 2,030,046 |
| 7a8d3d7 | 15001 | 30 | 1,995,767 |

The first found [a third order of H8](bugs/h8-full-disk-and-a-crash.md#a-full-disk-that-couldnt-log-its-vote) and [D40](bugs/d40-splits-put-off-expiry.md). It also had ordinary keys wait 1.8 s when a node stopped hearing everybody, in two runs of seven. That resembles F9, and wasn't traced.

## What is broken

Known issues were matched by their symptoms, and not traced.

| what | at c3e84b6 | at 7a8d3d7 | known issue |
|---|--:|--:|---|
| Hot keys waited over half a second to be refused | 631 refusals, in 6 scenarios | 470, in 7 | F10. It didn't name the moment at which links are capped, and now does |
| Keys that turned steady as a surge began were refused, under `crammed` | 5 attempts; one had waited 1.85 s | 5 | F6 |

## What these runs don't show

They try no wrong clocks, damaged disks or upgrades, and the scenarios for those that the last check had were not at hand. None saw a request ID forgotten.

Other testers aimed at clients, at the operator's tools, at calls that aren't for items, and at each fix. They found what the scenarios had missed: D37 to D39, D41, H33 to H35, S11, S12, and more of D23, D24, D25 and D36.
Two fixes, [of D25](bugs/d25-a-page-that-is-shorter-the-second-time.md#a-budget-that-is-lowered) and [of H31](bugs/h31-results-fill-the-disk.md), did more harm than their bugs, and were undone.

**Leads that nobody followed:**

- In one cluster of four, 12 of 40 retried merges got a 200 for one attempt and a 503 for the other. Every later split stood.
- With `--snapshot-rate 2`, a stale replica once gave way only after 97 s.
- By reading, two `DeleteBackup` calls at once can both succeed, and a backup's description gives its table's time to live though control may be unsure of that.
