# What the features cost

Levels, table records, inquiries before a refusal, local indexes, announced events and separated values all touch a request's path. Each was measured by itself, mostly on a busy machine.
This is their sum, against `2ebfe65`: three runs each, in turn, on a 32-core AMD EPYC virtual machine that ran nothing else. No answer was wrong.

## The peak

`heatsink bench peak --runs 1 --duration 5s --cores 9`, at `66529567`.

| | before | after |
|---|---|---|
| Served a second | 82,415, 75,891, 80,306 | 84,732, **71,941, 73,051** |
| CPU for each, µs | 97, 104, 95 | 94, 109, 105 |
| p99 at 5,000 a second, ms | 2.6, 2.6, 3.2 | 2.6, **7.2**, 3.7 |
| CPU for each there, µs | 815, 828, 885 | 784, 903, 928 |
| A refusal at the router, µs | 26, 28, 30 | **31, 41, 38** |
| A refusal at the nodes, µs | 2.8, 3.5, 3.8 | **4.2, 6.7, 6.1** |
| Seconds that the machine waited for its host's cores | 2.4, 3.7, 12.6 | 0.5, 22.2, 31.5 |

The two slow runs are those that lost most to the host, so these runs neither show a loss at the peak nor rule one out. [Separated values](separated-values.md#what-it-costs) alone had a median 6% lower.
Refusals are dearer in every pair. The likely cause is that the benchmark sets its own request IDs, so that each refused write is [first checked with its leader](bugs/d43-throttled-but-stored.md#what-it-costs).

## Tournaments

`heatsink bench tournament --openings 1 --preset quick,PRESET`, at `c621d5e9`. No bystander was refused in any run.

| preset | | bystanders' reads, p99 in the surge, ms | their longest wait, ms | ratio to calm |
|---|---|---|---|---|
| `crammed` | before | 703, 470, 3.0 | 1,302, 657, 122 | 1.23, 1.27, 0.99 |
| | after | 2.6, 703, 169 | 221, 1,301, 702 | 1.05, 1.13, 1.21 |
| | after, `announced` | **1.9, 2.8, 2.4** | **5.2, 5.9, 8.0** | **0.98, 1.06, 0.98** |
| `retries` | before | 3.9, 4.0, 3.5 | 14, 18, 19 | 1.85, 1.93, 1.77 |
| | after | 4.2, 3.8, 3.7 | 19, 13, 13 | 1.92, 1.67, 1.81 |

Unannounced surges are as they were. Announcing takes `crammed`'s long waits away, which a busy machine had been too noisy to show.
