# Which of admission's parts earn their place

In a model without faults, eight parts had seemed to do nothing. Each was [switched off](../experiments/admission/without.patch) in turn at `cd3c5ac`, for the same 340 openings: 20 of each preset, two in three with a fault,
and 1,980,101 bystanders' requests. Admission's own tests ran too, but for the random schedules. Some parts also met 1,000 seeds with one fault at a time.

| without | seeds failed | refused | waited over 50 ms | over 500 ms | what it is for | |
|---|--:|--:|--:|--:|---|---|
| nothing | 1 | 3 | 4,536 | 402 | | |
| **the benefit of the doubt** | 2 | 4 | 4,490 | 360 | Nothing that we could find: see below | **deleted** |
| familiarity | 1 | 3 | 4,686 | 495 | Without it no steady key is quite ordinary, and behind a backlog six were served 10 times, where 56 is the least that is fair | kept |
| leeway | 3 | 4 | 4,628 | 459 | A key that had been steady for 5 s was refused 16 times. It has a price: in a slow surge Jain's index is 0.24 with it, and 0.50 without | kept |
| the starved fade | 1 | 3 | 4,541 | 403 | The hottest key's longest time unserved has a mean of 1.8 s, and 2.2 s without (510 other openings, which also lacked the doubt) | kept, narrowly |
| `Unshed` | 1 | 3 | 4,466 | 402 | Without it hot keys have their room after 1.15 and 1.35 s, and a second is promised | kept |
| the lone key's watermark | 1 | 3 | 4,531 | 402 | A lone key of 32 KB at twice the ceiling gets 99.7% of it, and 92.4% without (4 seeds) | kept |
| the guaranteed sixteenth | 1 | 3 | 3,956 | 296 | It costs bystanders some waits. But without it a key's writes stop for 1.5 s in 6 of the 1,000 seeds, not 1 | kept |
| the limit in flight | 1 | 3 | 4,531 | 402 | No benefit in the openings, nor in 1,000 faulty runs. See below | kept |

Two rules for a failover's backlog met only the 1,000 seeds. Without the spacing of a key's requests 2 failed, with 15 gaps over 1.4 s where there had been 6. Without "only one keeps its place", 15 failed.

**The benefit of the doubt.** For its first 3 s a leader called no key hot unless routers did, or the key flooded. That was for steady keys, whose baselines [a successor now has](failing-seeds.md#baselines-that-died-with-their-leader).
In 510 more openings, 6 bystanders' requests were refused with it and 6 without, and 4 seeds failed against 3. One of the 1,000 failed either way. It is [a patch](../experiments/admission/benefit-of-the-doubt.patch) now.

**The limit in flight** is kept on reasoning alone. It bounds what a stall of the disk can let go at its end. The history's check counts only requests that began and ended within a window, so no seed could show that.
Its own tests do: 1,000 units in flight without it, and 200 with.

## A second time, to make it smaller

Seats and half-price reads had grown package `admission` from 2,734 lines in 0.4 to 2,823, without its tests. So 45 rules of it and of `heat` were [switched off](../experiments/admission/without-45-rules.patch) at `7c705abd`.
Each met the quick tests of `fairness` alone. The simulation's tests take 43 minutes of CPU, so 25 of the survivors met those in three groups of unlike rules, and we matched failures to rules by their subjects. What still survived met three seeds of the scorecard.

| what showed that it is needed | rules |
|---|---|
| A quick test | Waiting for a new leader; clearing suspects behind a backlog, and each half of that; the flat queue, and its gap between kinds; partitions without a lease go last; expected retries; the guaranteed sixteenth; the starved fade; doubt after an outage; batches' rank; retries within a burst; growth in units; a passing shortage |
| A test of the simulation, in a group | Gradual surcharges; comparing mildness between nodes; paced watermarks; stampedes; adding both kinds' queues; convicting large items; auditing a ceiling; lowered limits; ending a line that stands; outgrowing mildness |
| The scorecard | The lingering bar of mildness: `shifting` refused 20 for 9, and bystanders of `twice` waited 111 ms for 5 |
| A shape made for it | The flat queue at a ceiling: 474 of another table's 3,667 requests took over a second, where none had. **No test guards it** |
| Earlier trials, not repeated | `Unshed`, a lone key's watermark, bursts' weight, risen prices, and the spacing of a key's requests |
| Not told apart from others of its group, or not played | The busy keys' band; the line of large items; a growing line; withheld reads; keys below their share; mildness by price, and beside announced keys; the cap on a rank with no surplus |
| Only a budget of 10,000 | The narrower margin of growth for fast keys: see below |
| **Nothing; deleted** | Steady keys' own line |
| Nothing; kept | Large suspects' line, and two conditions on refusing keys for a late node's sake |

The last three changed no digit, even in two new shapes with skewed keys on full links. So the simulation probably never reaches them, and says nothing either way. Each is a few lines, and real processes do [refuse keys for a late node](ambient-lateness.md).

**One deletion was a mistake.** No test, and no shape at a budget of 2,000 or less, needed the margin for fast keys, so it went. Then `heating300` at 10,000 refused 113 of the players' requests and kept 73 waiting over a second, where it had done neither. Only there does a crowd's key come over 25 times a second. The rule is back, with a test. Steady keys' line changed no digit in that run.
A rule that changes no digit has probably not been reached, and that is no evidence against it.

**So the rules were not the slack.** One of 45 went, for three lines. The rest came from what was written twice: a heap of our own where a library's B-tree does, six ways to walk the keys that are led here, two endings for admitting an item and a page, two surcharges, and a copy of the message that lists busy keys.

| lines, without tests | 0.4 | before | after |
|---|--:|--:|--:|
| `admission` | 2,734 | 2,823 | 2,716 |
| `budget` | 2,571 | 2,571 | 2,560 |
| `heat` | 2,028 | 2,121 | 2,121 |

Of `admission`'s fall, 16 lines have only moved: the node's level, earlier, and a method that only tests call. In bytes it is still 2% larger than in 0.4, and a later fix for failovers has added four lines. What `heat` has gained is the 107 lines that [ration ranks to routers](routers-lock.md), which decide no request.
