# What the fixes cost

The [bugs found after 0.2](README.md#bugs) were fixed without regard to speed. This page compares the store before those fixes (`8412c88`, "old")
with the store after them (`b1f29c4`, "new"). It measures them all together, so it can't say which fix costs what.

- **No bystander was refused**, nor any other key that wasn't hot, in 36 openings of each commit. No answer in them was wrong.
- **Hot keys are served as much as before**: 98 to 102% of the old figure, for every preset and seed.
- **Hot keys' longest wait has grown, and now misses its target of 50 ms under `twice` and `retries`**, in every run. The old commit met it there in every run.
  It rose from 34 to 56 ms under `twice`, and from 38 to 89 under `retries`. Under `fixed,packed` two of three new runs miss it, and no old one.
- **Bystanders' longest wait under `shifting` rose from 9 to 96 ms**, which misses the same target in two runs of three.
  But [earlier runs](../docs/performance.md#a-hot-key-costs-only-itself), also before the fixes, had one of 311 ms, so this may be chance.
- **The peak's median is 4% lower, which is within the old runs' range.** A request costs the router about 4% more CPU, and there the ranges don't overlap.

Hot keys' longer wait has since been [traced and mended](bug-f10-hot-keys-wait.md). That of bystanders has not been traced.

## How it was measured

On a 32-core AMD EPYC virtual machine that ran nothing else, the two commits took turns, with seeds 91, 92 and 93. Each was measured by its own build, and the benchmark's code is the same in both.

```sh
go build -o heatsink ./cmd/heatsink
seed=91   # then 92 and 93
./heatsink bench peak --runs 1 --seed $seed --json peak.json
for preset in packed twice retries warm,packed fixed,packed small-table \
    large-items,packed huge-items sudden shifting crammed costly; do
  ./heatsink bench tournament --preset $preset,quick --openings 1 --baseline-every 0 --seed $seed --json $preset.json
done
```

Each cell is the median of three runs, and their range. Three runs show only large differences: one opening's ratio is uncertain by a third or more, and a longest wait is a single request's.
The machine's CPUs waited for its host's for 69, 51 and 27 s in the old runs, and for 137, 10 and 22 s in the new, each of about 335 s on 32 cores. So the new commit's run with seed 91 was the most disturbed.
The generators reported sending late in every run of `retries`, and with seed 91 also in `huge-items` (both commits), `twice` (old), and `sudden` and `costly` (new).

The preset `no-surge`, which shows the ratio's noise, was left out for lack of time. Failover, overload, restarts and noisy neighbours were not measured here.

## Speed

The cluster had all the cores that the generators left, so these figures can't be set beside [those on nine cores](../docs/performance.md#speed).

| | old | new | change of the median |
|---|--:|--:|--:|
| Served a second at the peak | 119,328 (110,337 to 121,985) | 114,368 (108,698 to 121,397) | -4% |
| CPU for each, µs | 120.5 (116.0 to 121.7) | 121.5 (121.1 to 125.0) | +1% |
| of which the router's | 49.8 (48.9 to 50.4) | 51.6 (51.0 to 52.4) | +4% |
| and the nodes' | 68.6 (65.5 to 70.3) | 68.7 (68.3 to 71.1) | +0% |
| p50 at 5,000 a second, ms | 1.40 (1.39 to 1.52) | 1.45 (1.33 to 1.54) | +4% |
| p99 at that rate, ms | 3.00 (2.90 to 3.12) | 3.18 (2.70 to 3.31) | +6% |
| CPU for each at that rate, µs | 832 (832 to 853) | 853 (822 to 869) | +2% |
| A refusal's CPU at the router, µs | 25.4 (24.7 to 27.4) | 26.3 (25.6 to 29.1) | +3% |

One old run refused 27 of its 1.2 million requests, as a hot key's. No other run refused any.

## Bystanders

The ratio is their p99 in the surge to that in the calm. The targets are 1.1, and no wait of 50 ms.

| opening | ratio, old | new | longest wait in ms, old | new |
|---|--:|--:|--:|--:|
| `packed` | 1.16 (1.02 to 1.75) | 1.08 (1.01 to 1.11) | 7 (5 to 9) | 7 (5 to 7) |
| `twice` | 1.23 (1.18 to 1.32) | 1.39 (1.23 to 1.47) | 17 (8 to 24) | 11 (8 to 17) |
| `retries` | 1.78 (1.60 to 2.56) | 1.71 (1.69 to 1.77) | 16 (12 to 20) | 12 (11 to 13) |
| `warm,packed` | 1.05 (1.00 to 1.09) | 0.99 (0.97 to 1.04) | 8 (7 to 8) | 8 (5 to 8) |
| `fixed,packed` | 0.99 (0.97 to 1.09) | 1.08 (0.99 to 1.08) | 7 (6 to 25) | 10 (6 to 59) |
| `small-table` | 1.08 (1.02 to 1.24) | 1.09 (1.04 to 1.29) | 27 (11 to 61) | 27 (23 to 42) |
| `large-items,packed` | 1.08 (1.04 to 1.31) | 1.05 (1.03 to 1.12) | 7 (6 to 7) | 8 (4 to 9) |
| `huge-items` | 1.70 (1.45 to 2.12) | 1.79 (1.47 to 1.90) | 788 (538 to 1,041) | 639 (409 to 1,829) |
| `sudden` | 1.27 (1.23 to 1.60) | 1.24 (1.22 to 1.65) | 12 (9 to 17) | 9 (9 to 84) |
| `shifting` | 1.25 (1.24 to 1.38) | 1.27 (1.22 to 1.40) | 9 (8 to 11) | 96 (21 to 96) |
| `crammed` | 1.11 (0.98 to 1.27) | 0.93 (0.92 to 1.03) | 328 (211 to 567) | 196 (4 to 967) |
| `costly` | 1.15 (1.11 to 1.19) | 1.08 (0.95 to 1.22) | 6 (5 to 7) | 9 (8 to 12) |

The new commit's longest waits under `fixed,packed`, `huge-items`, `sudden` and `crammed` are all from its disturbed run. Those under `shifting` are from the other two.

## Hot keys

What they were served is in units a second, once the surge has settled.

| opening | served, old | new | longest wait in ms, old | new |
|---|--:|--:|--:|--:|
| `packed` | 4,259 (4,253 to 4,278) | 4,262 (4,239 to 4,276) | 36 (35 to 38) | 36 (36 to 37) |
| `twice` | 3,069 (2,984 to 3,203) | 3,080 (3,012 to 3,207) | 34 (34 to 36) | 56 (52 to 73) |
| `retries` | 3,025 (2,968 to 3,199) | 3,070 (3,014 to 3,155) | 38 (35 to 39) | 89 (85 to 93) |
| `warm,packed` | 4,260 (4,254 to 4,285) | 4,261 (4,256 to 4,270) | 37 (36 to 38) | 36 (36 to 36) |
| `fixed,packed` | 1,653 (1,639 to 1,665) | 1,669 (1,633 to 1,674) | 35 (7 to 36) | 92 (34 to 111) |
| `small-table` | 245 (240 to 293) | 249 (239 to 291) | 2,608 (2,105 to 2,760) | 2,735 (2,625 to 2,760) |
| `large-items,packed` | 7,597 (7,594 to 7,598) | 7,646 (7,603 to 7,686) | 1,680 (1,511 to 1,836) | 1,789 (1,594 to 1,871) |
| `huge-items` | 7,313 (7,270 to 7,431) | 7,269 (7,196 to 7,285) | 3,091 (3,007 to 3,641) | 3,559 (3,013 to 3,612) |
| `sudden` | 3,084 (2,995 to 3,219) | 3,116 (2,972 to 3,175) | 62 (42 to 125) | 97 (71 to 109) |
| `shifting` | 3,169 (3,072 to 3,253) | 3,137 (3,028 to 3,239) | 611 (532 to 627) | 631 (620 to 658) |
| `crammed` | 321 (317 to 323) | 322 (316 to 326) | 2,593 (2,383 to 2,611) | 2,593 (2,382 to 2,593) |
| `costly` | 2,950 (2,934 to 2,954) | 2,941 (2,902 to 2,954) | 365 (348 to 422) | 349 (324 to 442) |
