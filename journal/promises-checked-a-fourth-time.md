# The promises, checked from outside a fourth time

Two more testers who wrote none of the code repeated [the check](promises-checked-a-third-time.md): one at a34bdfb, and one at 6ea5554, after the fixes that the first of them led to.
They ran the 30 scenarios of the earlier program, and 25 new ones with wrong clocks, lost power, damaged disks and disks that clients fill. Every member was its own process, and the seeds were chosen beforehand.

**No run lost or doubled a write, gave a stale strong read, expired an item early, or passed a budget or a ceiling, and no process crashed. Promises of service still break.**

| commit | seeds | runs | operations |
|---|---|--:|--:|
| a34bdfb | 10101 and up | 100 | 2.9 million |
| 6ea5554 | 11101 | 55, of which 31 broke nothing | 2,253,545 |

The first found [D33](bugs/d33-a-slow-clock-beside-a-dead-node.md), [H31](bugs/h31-results-fill-the-disk.md), and that [H25](bugs/h25-all-restart-with-clocks-ahead.md) needs no restart.
After 6ea5554 two things changed in the store: how many requests wait for an unknown access key, and which of 0.2's logs founds the catalog. The check exercises neither.

## What is broken at 6ea5554

The cores were mostly 85 to 98% busy. That casts doubt on the checks of time, never on those of items. So eight scenarios were run again on quieter cores, beside a34bdfb. Those runs replace no result.

| what | scenarios, and how often | known issue | on quieter cores |
|---|---|---|---|
| Hot keys waited over half a second to be refused | 18 runs, 8,253 of their 331,835 refusals | F10, by kind and not case by case | 79 in three runs; a34bdfb had 14 in one |
| Sound signatures were rejected while all members' clocks were wrong | `time-server` 839, `many-clocks` 4,192 | H25 | not run |
| Deletes that return their items used up the reserve, or freed nothing for a time | `fill-failed`, `fill-returning` | H31 | not run |
| Items couldn't be read beside a full disk | `full-restart` 1 | H8 | not run |
| Keys that turned steady in a surge were refused or failed | `steady` 7 and 10 | F6, in part | none |
| Reads were refused after 3.9 s, as an outage ended | `forgetful` 3 | F9 | none |
| A key stopped for over 1.5 s after one fault | `cuts` 190, `reboots` 30, `long-cuts` 9 | **none** | none |
| A hot key got 239 a second, where over 400 is asked | `one-key` | **none** | none |

**One of those isn't explained by crowded cores.** In `cuts`, a node was cut from all routers for 4.1 s, and one partition that it led seems never to have been handed over. 20 requests failed. It didn't repeat, and wasn't traced.
The simulation later showed [one way for that to happen](bugs/h18-useless-leaders.md#an-offer-that-was-ignored-in-the-middle-of-a-move), which has been fixed. Whether it was this run's isn't known.

39 attempts in `outages` took 5.0 to 5.5 s, each during a recorded stall of the machine, which the check excuses. On quieter cores the slowest took 4.0 s.
Another tester, on saturated cores, had up to 395 requests refused in `forgetful`, where a34bdfb had 2. That didn't show on quieter ones either.

## Changes to the check

The first tester changed two of its own scenarios after they had failed, and the second judged both. `damage` now excuses the documented exit for a corrupt file, which was accepted.
`churn` had come to rest splits and merges during refills, which was weaker. The second tester's stricter version passed once, and nobody has reviewed it.

## Not checked

These scenarios don't try upgrades, rights, certificates or the operator's tools. Two other testers did, at a34bdfb, with about 650,000 checked operations between upgrades, drains, rotations, imports and backups, and with the SDKs for Python and JavaScript and their mappers.
They found D29 to D32, D34 to D36, H32 and F19. The SDK for Java, real loss of power, NFS, systemd and Kubernetes were not run.

Seven more attacked the fixes. **They found faults in most of them**, and five of those could lose data or skip items: see D23, D29, D30, D34 and D36. Each was mended, and its case run again.
The last changes to D32 and D34 were then only read, and the last to D35 and D36 had no further attack. So expect that more testers would find more.
