# The baseline

The baseline is commit `03e795b065fa87135b5f92a65cf04ba6e12a97c0`. It is the first version that did the main job from start
to finish: budgets, admission by heat, splits under load, and a benchmark to show them. The item cache and the plain-frame transport came after it.

The benchmark was made stricter after the tag ([measuring](measuring.md)): hot items grew to the size of calm ones, bursts and steady
keys came to be judged, and load that goes unsent became a miss. So the tag's own benchmark is kinder than the one used here.
Both versions below were measured by the later one.

```sh
git worktree add /tmp/baseline 03e795b && (cd /tmp/baseline && go build -o heatsink ./cmd/heatsink)
go build -o heatsink ./cmd/heatsink
for run in 1 2 3; do for build in /tmp/baseline/heatsink $PWD/heatsink; do
  ./heatsink bench tournament --preset packed --openings 2 --binary $build
  ./heatsink bench peak --runs 1 --duration 4s --cores 9 --binary $build
done; done
```

Three runs each, alternately, on a quiet 32-core AMD EPYC virtual machine. Every run is shown, and misses are in bold.

## The tournament

| | `baseline` | `2f98932` |
|---|---|---|
| bystanders refused | 0 of 37,786 | 0 of 38,434 |
| their reads' p99 in the calm, ms | 2.76, 2.81, 2.87 | 2.18, 2.39, 2.13 |
| in the surge | 3.27, 3.30, 3.31 | 2.30, 2.18, 2.26 |
| ratio | **1.19, 1.18, 1.16** | 1.06, 0.91, 1.06 |
| ratio in the first 2 s | 0.93, 1.06, 0.84 | 1.01, 0.87, 0.93 |
| their writes' ratio | 0.89, 0.93, **1.103** | 0.94, **1.11**, 0.91 |
| worst single opening: reads, writes | **1.21, 1.20** | **1.16, 1.26** |
| the quiet table's ratio | 1.02, 1.01, **1.11** | 1.01, 1.00, 1.06 |
| longest wait, ms | 34, 41, 32 | 12, 26, 15 |
| hot keys' share of the room, % | 97.8, 97.4, 97.7 | 99.8, 99.7, 99.8 |
| Jain's index, worst opening | **0.55**, 1, 1 | 1, 1, 1 |
| last split, s into the surge | 2.21, 2.20, 2.22 | 2.45, 2.45, 2.44 |
| cores used | 9.3, 9.2, 9.4 | 8.3, 8.2, 8.3 |

## The peak, on nine cores

| | `baseline` | `2f98932` |
|---|---|---|
| served a second | 66,923, 64,914, 63,433 | 73,822, 76,750, 85,722 |
| refused, with no limit in the way | **508**, 0, 0 | 0, 0, 0 |
| CPU for each, µs | 121, 122, 127 | 111, 107, 95 |
| the nodes' part | 63, 64, 67 | 53, 51, 45 |
| the router's part | 56, 57, 58 | 57, 55, 50 |
| at 5,000 a second: p99, ms | 2.76, 2.86, 2.67 | 2.21, 2.57, 2.59 |
| at 5,000 a second: CPU for each, µs | 1,022, 1,003, 979 | 908, 959, 979 |
| a refusal: the router's CPU, µs | 34, 34, 34 | 30, **36**, 32 |

## What changed

By the medians, the peak rose 18% and a request costs 12% less CPU. The later runs spread widely, but the slowest beats the baseline's fastest.
Nearly all of the gain is in the nodes, which is where the [item cache](item-cache.md) and the [transport](transport.md) worked. The router's
cost is about what it was, and is now the larger half. Bystanders paid nothing for the speed: their reads' p99 in the surge fell by 30%.

Splits end a quarter of a second later, which is one step of the measurement. Writes' ratios are too scattered to show any change.
Failover was not measured on the baseline. [docs/performance.md](../docs/performance.md) has the rest.
