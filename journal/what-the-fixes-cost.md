# What the fixes cost

The [bugs found after 0.2](README.md#bugs) were fixed without regard to speed. This page compares the store before those fixes (`8412c88`, "old")
with the store after nearly all of them (`0baf4e7`, "new"). It measures them all together, so it can't say which fix costs what.
The fixes of F10 and H14 were narrowed afterwards, and that has not been measured. [The next set of fixes](#the-last-set), [the closing ones](#the-closing-fixes), [a later, partial measurement](#a-later-partial-measurement) and [an earlier one](#the-earlier-measurement) are at the end.

- **No bystander was refused**, nor any other key that wasn't hot, in 36 openings of each commit. No answer was wrong.
- **Hot keys are served about as much as before**: 94 to 107% of the old figure, for every preset and seed.
- **Hot keys' longest wait has grown, and misses its target of 50 ms.** Under `packed`, `warm,packed`, `twice` and `retries`, 11 of 12 new openings miss it, and 1 of 12 old ones.
  The median rose from 35 to 167 ms under `twice`, from 43 to 210 under `retries`, and from 51 to 511 under `sudden`.
  That is worse than in the earlier measurement, although [the cause that was found then](bugs/f10-hot-keys-wait.md) has been mended.
- **Bystanders' longest wait under `shifting` rose from 13 to 117 ms**, and misses the same target in two runs of three. It did so in the earlier measurement too, so chance is an unlikely reason.
- **Under `huge-items` it fell from 1,813 to 21 ms**, and now meets the target in every run.
- **The peak's median is 7% lower, which is within the old runs' range.** A request costs no more CPU.

The longer waits have since been [traced and shortened](bugs/f10-hot-keys-wait.md#new-keys-passed-for-mild). The figures here are from before that.

## How it was measured

On a 32-core AMD EPYC virtual machine that ran nothing else, the two commits took turns, with seeds 94, 95 and 96. Each was measured by its own build, and the benchmark's code is the same in both.

```sh
go build -o heatsink ./cmd/heatsink
seed=94   # then 95 and 96
./heatsink bench peak --runs 1 --seed $seed --json peak.json
for preset in packed twice retries warm,packed fixed,packed small-table \
    large-items,packed huge-items sudden shifting crammed costly; do
  ./heatsink bench tournament --preset $preset,quick --openings 1 --baseline-every 0 --seed $seed --json $preset.json
done
```

Each cell is the median of three runs, and their range. Three runs show only large differences: one opening's ratio is uncertain by a third or more, and a longest wait is a single request's. How many requests waited long was not recorded.

The machine's CPUs waited for its host's for 73, 15 and 29 s in the old runs, and for 114, 15 and 95 s in the new, each of about 335 s on 32 cores. So the new commit was disturbed more, except with seed 95.
That doesn't explain the longer waits: with seed 95, hot keys' longest rose from 34 to 167 ms under `twice`, and from 51 to 1,041 under `sudden`.
The generators sent late in every run of `retries`, with seed 94 also in `huge-items` (old), `twice` and `sudden` (new), and with seed 96 in `sudden` and `shifting` (new).

The preset `no-surge`, which shows the ratio's noise, was left out for lack of time. Failover, overload, restarts and noisy neighbours were not measured here.

## Speed

The cluster had all the cores that the generators left, so these figures can't be set beside [those on nine cores](figures-on-the-way-to-0.3.md#speed). No run refused a request at the peak or at the fixed rate.

| | old | new | change of the median |
|---|--:|--:|--:|
| Served a second at the peak | 113,816 (98,904 to 116,719) | 105,499 (104,187 to 112,040) | -7% |
| p99 there, ms | 29.4 (28.5 to 33.9) | 31.0 (29.8 to 31.3) | +5% |
| CPU for each, µs | 121.8 (121.2 to 124.9) | 120.2 (119.8 to 122.4) | -1% |
| of which the router's | 51.3 (50.7 to 51.3) | 51.5 (51.5 to 51.6) | 0% |
| and the nodes' | 69.0 (69.0 to 71.7) | 66.9 (66.6 to 69.1) | -3% |
| p50 at 5,000 a second, ms | 1.53 (1.37 to 1.67) | 1.41 (1.38 to 1.46) | -8% |
| p99 at that rate, ms | 3.18 (2.82 to 3.52) | 2.93 (2.79 to 2.99) | -8% |
| CPU for each at that rate, µs | 877 (828 to 899) | 839 (838 to 857) | -4% |
| A refusal's CPU at the router, µs | 26.9 (25.0 to 28.9) | 26.9 (26.1 to 27.2) | 0% |

## Bystanders

The ratio is their p99 in the surge to that in the calm. The targets are 1.1, and no wait of 50 ms.

| opening | ratio, old | new | longest wait in ms, old | new |
|---|--:|--:|--:|--:|
| `packed` | 1.06 (1.05 to 1.16) | 1.09 (1.06 to 1.40) | 7 (6 to 8) | 10 (6 to 11) |
| `twice` | 1.29 (1.24 to 1.31) | 1.47 (1.23 to 2.08) | 10 (9 to 13) | 11 (10 to 20) |
| `retries` | 1.88 (1.70 to 1.91) | 1.64 (1.54 to 1.86) | 11 (11 to 15) | 13 (10 to 18) |
| `warm,packed` | 0.99 (0.95 to 1.17) | 1.07 (1.05 to 1.53) | 7 (5 to 7) | 10 (5 to 13) |
| `fixed,packed` | 1.01 (0.98 to 1.05) | 0.99 (0.98 to 1.04) | 33 (13 to 55) | 26 (17 to 71) |
| `small-table` | 24 (7.73 to 26) | 28 (10.01 to 30) | 255 (204 to 443) | 401 (174 to 403) |
| `large-items,packed` | 0.79 (0.69 to 1.01) | 1.14 (1.11 to 1.22) | 8 (6 to 9) | 7 (6 to 8) |
| `huge-items` | 1.60 (1.51 to 1.91) | 1.47 (1.28 to 1.61) | 1,813 (404 to 2,465) | 21 (14 to 22) |
| `sudden` | 1.39 (1.37 to 1.64) | 1.43 (1.18 to 1.74) | 16 (16 to 22) | 14 (12 to 43) |
| `shifting` | 1.24 (1.24 to 1.38) | 1.36 (1.25 to 2.30) | 13 (9 to 19) | 117 (21 to 117) |
| `crammed` | 1.01 (0.96 to 1.18) | 0.83 (0.74 to 1.04) | 306 (107 to 605) | 342 (7 to 572) |
| `costly` | 1.05 (1.01 to 1.07) | 1.01 (0.98 to 1.29) | 7 (6 to 8) | 11 (6 to 11) |

Under `small-table` both commits are far from both targets. In the earlier measurement, on other seeds, the same old commit had a ratio of 1.08 and a longest wait of 27 ms. We don't know why they differ.
Under `large-items,packed` the ratio's ranges don't overlap, but two of the old ones are well below 1, so the calm was noisy there.

## Hot keys

What they were served is in units a second, once the surge has settled. In that time none of their requests ended as unknown or went unanswered. Such outcomes weren't counted for the surge's onset.

| opening | served, old | new | longest wait in ms, old | new |
|---|--:|--:|--:|--:|
| `packed` | 4,242 (4,204 to 4,275) | 4,239 (4,204 to 4,272) | 36 (36 to 42) | 99 (57 to 125) |
| `twice` | 3,035 (2,933 to 3,059) | 3,035 (2,956 to 3,114) | 35 (34 to 37) | 167 (35 to 309) |
| `retries` | 3,062 (3,003 to 3,079) | 3,025 (2,945 to 3,068) | 43 (38 to 58) | 210 (61 to 651) |
| `warm,packed` | 4,260 (4,211 to 4,278) | 4,249 (4,206 to 4,262) | 37 (36 to 38) | 79 (61 to 129) |
| `fixed,packed` | 1,656 (1,620 to 1,667) | 1,634 (1,630 to 1,643) | 55 (36 to 464) | 129 (37 to 909) |
| `small-table` | 350 (163 to 380) | 350 (153 to 379) | 2,907 (2,848 to 3,001) | 2,577 (2,301 to 2,832) |
| `large-items,packed` | 7,630 (7,512 to 7,651) | 7,467 (7,458 to 7,627) | 1,538 (1,362 to 1,797) | 1,677 (1,643 to 1,887) |
| `huge-items` | 7,416 (7,240 to 7,445) | 7,181 (7,034 to 7,284) | 3,655 (3,007 to 3,733) | 3,004 (3,003 to 3,006) |
| `sudden` | 3,068 (2,976 to 3,097) | 3,039 (2,955 to 3,074) | 51 (45 to 74) | 511 (363 to 1,041) |
| `shifting` | 3,125 (2,999 to 3,182) | 3,214 (3,201 to 3,216) | 668 (613 to 711) | 1,012 (944 to 1,070) |
| `crammed` | 324 (323 to 344) | 334 (329 to 343) | 2,501 (2,494 to 2,612) | 2,221 (2,149 to 2,236) |
| `costly` | 2,915 (2,893 to 2,938) | 2,957 (2,918 to 2,970) | 360 (306 to 385) | 390 (297 to 410) |

## A later, partial measurement

`bee05a1` ("old") was compared with `e27b62a` ("new") in the same way, with seeds 111, 112 and 113. **A mistake in the script that summed up the reports lost most of the figures**:
the peak's throughput, and the refusals and longest waits of all but five openings. Of the others we have the hot keys' share of their room, and how many targets were missed, but not which.
An opening that missed none refused no bystander, and kept neither a bystander nor a hot key waiting over 50 ms. Each cell has the three seeds in order, and a dash is a lost figure.

| opening | targets missed, old | new | hot keys' % of their room, old | new |
|---|--:|--:|--:|--:|
| `packed` | 2, 2, 0 | 0, 0, 0 | 99.4, 99.6, 99.8 | 100.0, 99.7, 99.7 |
| `twice` | 1, 0, 1 | 0, 0, 0 | 98.6, 97.4, 96.9 | 98.6, 97.3, 99.7 |
| `small-table` | 6, 2, 6 | 5, 1, 6 | 96.4, 99.4, 98.3 | 96.7, 98.6, 98.7 |
| `large-items,packed` | 2, 1, 1 | 1, 1, - | 99.8, 99.6, 97.5 | 99.2, 98.2, - |
| `sudden` | 0, -, 1 | 0, 1, - | 99.5, -, 99.5 | 99.7, 99.1, - |
| `shifting` | 3, -, 3 | 2, 2, - | 102.2, -, 103.6 | 101.8, 103.4, - |
| `crammed` | 1, 3, 2 | 1, 2, 2 | 95.6, 94.9, 95.3 | 95.6, 95.3, 95.0 |
| `laptop,twice` with `--budget 500` | 5, 5, 5 | 6, 5, 5 | 95.6, 101.6, 100.1 | 94.7, 103.2, 100.8 |

The five openings whose figures survived are those in which the generators sent late, so they are no fair sample, and no two share a preset and a seed. None refused a key that wasn't hot.

| opening | commit, seed | bystanders' longest wait, ms | hot keys' | hot keys' units a second | generators' lag at p99, ms |
|---|---|--:|--:|--:|--:|
| `sudden` | old, 112 | 38 | 267 | 3,059 | 2.9 |
| `sudden` | new, 113 | 16 | 52 | 2,981 | 1.5 |
| `shifting` | old, 112 | 100 | 952 | 3,286 | 1.1 |
| `shifting` | new, 113 | 14 | 558 | 3,057 | 1.0 |
| `large-items,packed` | new, 113 | 473 | 1,909 | 7,453 | 412 |

- **A throttled table had about a quarter fewer batches answered** under `bench neighbour --preset batches`: 34, 37 and 39 a second, where it had 50, 49 and 54. That counts batches and not their items, and the cause wasn't traced.
  The quiet tables' longest wait was 60, 40 and 45 ms, where it was 58, 59 and 49.
- **No bystander was refused in 10 of the 24 new openings and 5 of the 24 old. Of the rest we can't say.** No answer was wrong in any opening.
- **A trial of the last preset refused 89 of 4,098 bystanders' requests** as `table-budget`, about 5 to 6 s into the surge, and kept one waiting 1.2 s. That was one run of the new commit, with seed 1, on four cores of a busy machine.
  It was [traced later, and partly mended](bugs/f17-a-router-that-keeps-stalling.md#bystanders-were-refused-with-no-stall). Run again on nine cores, the old commit refused 77 and the new one 85, so these fixes didn't cause it: `heatsink bench tournament --preset laptop,twice,quick --budget 500 --openings 1 --baseline-every 0 --seed 1`.

The machine's CPUs waited for its host's for 82, 128 and 10 s in the old runs, and for 44, 13 and 185 s in the new, each of about 209 s. So the old commit was disturbed more with the first two seeds, which may be why it missed more targets.

## The last set

`f0dee7f`, which has the last fixes to the store, was compared with `a34bdfb` in the same way, with seeds 141, 142 and 143. Each cell has the three seeds in order.

- **No bystander or other key that wasn't hot was refused in 27 openings of each**, no answer was wrong, and no table passed 104% of its budget. Hot keys got 95 to 102% of their room, within two points of before.
- **Under `crammed` a bystander's longest wait doubled, and passed a second in two runs.** We suspected F17's fix, but that takes no part in this opening. The wait is [an older bug's](bugs/f9-bystanders-that-wait.md#a-player-who-returns-as-a-surge-crams-its-partition), and varies tenfold between runs of either commit.
- The peak was 111,482, 108,720 and 113,946 a second, within the old runs' range of 102,674 to 121,035. A request took 118 µs of CPU, against 113 to 125.

| opening | bystanders' longest wait, ms: old | new | hot keys', old | new |
|---|--:|--:|--:|--:|
| `packed` | 6, 7, 7 | 10, 6, 8 | 60, 36, 36 | 50, 43, 36 |
| `warm,packed` | 10, 7, 7 | 9, 46, 9 | 38, 116, 53 | 39, 187, 38 |
| `twice` | 10, 10, 9 | 17, 11, 10 | 35, 86, 34 | 35, 36, 35 |
| `retries` | 12, 12, 14 | 13, 25, 14 | 36, 35, 36 | 37, 145, 51 |
| `sudden` | 24, 15, 20 | 15, 18, 12 | 105, 66, 40 | 38, 88, 34 |
| `shifting` | 12, 49, 12 | 272, 19, 13 | 654, 813, 634 | 918, 716, 693 |
| `small-table` | 192, 5, 233 | 84, 30, 187 | 2,387, 1,877, 2,659 | 2,301, 1,716, 2,670 |
| `large-items,packed` | 6, 7, 10 | 6, 6, 11 | 1,518, 2,145, 1,594 | 1,552, 1,657, 1,856 |
| `crammed` | 507, 837, 475 | **520, 1,119, 1,465** | 2,261, 2,680, 2,297 | 2,018, 2,679, 2,296 |

The machine's CPUs waited for its host's for 55, 15 and 52 s in the old runs, and for 13, 8 and 11 s in the new. Every run of `retries`, and two old ones of `sudden`, came with a warning.

## The earlier measurement

`b1f29c4`, which had the first of the fixes, was compared with `8412c88` in the same way, with seeds 91, 92 and 93. These are medians.

- No key that wasn't hot was refused in an opening, and no answer was wrong. Hot keys were served 98 to 102% of the old figure.
- Hot keys' longest wait rose from 34 to 56 ms under `twice`, from 38 to 89 under `retries`, from 35 to 92 under `fixed,packed`, and from 62 to 97 under `sudden`. Under `packed` and `warm,packed` it stayed at 36.
- Bystanders' longest wait under `shifting` rose from 9 to 96 ms. [Other runs](figures-on-the-way-to-0.3.md#a-hot-key-costs-only-itself), before the fixes, had one of 311 ms.
- The peak fell from 119,328 to 114,368 a second, which was within the old runs' range. A request cost the router 4% more CPU.

## The closing fixes

`c3e84b6`, which has all of them but two small ones in control ("new"), was compared with `6ef4a47` ("old") in the same way, with seeds 171, 172 and 173. Each cell has the three seeds in order. There was no time for `warm,packed` or for noisy neighbours.

- **No bystander or other key that wasn't hot was refused in 24 openings of each**, no answer was wrong, and no table passed 105% of its budget. Hot keys got 94.9 to 104% of their room, within two and a half points of before. The lowest, under `crammed`, just misses the target of 95%.
- **Some waits were longer.** Under `twice` a bystander waited 80 ms in one new run, which misses the target of 50 ms, and hot keys as long. Under `sudden` hot keys' longest wait doubled in one run. Under `crammed` a bystander waited 793 ms with a seed that gave 4 before, though the old commit reached 949 with another. Each is a single request's wait, and none was traced.
- Both commits keep bystanders waiting well over 50 ms in most runs of `small-table` and `crammed`. Under `small-table` the ratio of their p99 was 1.1, 13.9 and 10.6, against 1.1, 1.2 and 42.
- The peak was 125,441, 113,464 and 113,899 a second, against 111,030, 108,437 and 115,656, so its median is within the old runs' range. A request took 101 to 108 µs of CPU, against 106 to 114. These runs were shorter and on fewer items than those above (`--parts peak --duration 4s --keys 20000`), so they can't be set beside them.
- **Some requests were refused or failed at the peak, in two new runs (seeds 171 and 173) and one old (172)**, which misses the target that nothing is refused there. How many, and why, was not recorded. A trial of the new commit on four cores of a busy machine missed it too, with 793 of 59,612: 569 as `hot-key`, 157 as `unreachable` and 67 unknown.

| opening | bystanders' longest wait, ms: old | new | hot keys', old | new |
|---|--:|--:|--:|--:|
| `packed` | 6, 16, 7 | 5, 5, 6 | 37, 37, 47 | 49, 36, 36 |
| `twice` | 11, 13, 15 | 8, **80**, 10 | 40, 37, 38 | 37, **80**, 38 |
| `retries` | 9, 13, 13 | 13, 16, 11 | 36, 50, 36 | 38, 36, 37 |
| `sudden` | 12, 12, 11 | 11, 15, 12 | 35, 93, 114 | 36, **193**, 102 |
| `shifting` | 76, 13, 13 | 15, 11, 12 | 543, 797, 598 | 583, 557, 597 |
| `small-table` | 28, 173, 422 | 11, 167, 508 | 1,820, 2,313, 2,261 | 1,853, 2,299, 2,309 |
| `large-items,packed` | 5, 15, 11 | 10, 8, 6 | 1,736, 2,648, 1,354 | 1,352, 2,150, 1,877 |
| `crammed` | 949, 4, 336 | 987, **793**, 203 | 2,302, 2,007, 2,717 | 2,740, 2,064, 2,717 |

The machine's CPUs waited for its host's for 15, 5 and 9 s in the old runs, and for 8, 8 and 3 s in the new, each of about 184 s. The generators sent late in every run of `retries`.
