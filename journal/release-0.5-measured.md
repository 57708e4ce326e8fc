# Release 0.5, measured beside its last baseline

**The question.** The manual's figures came from [over twenty commits](figures-on-the-way-to-0.5.md). Did the last fixes cost anything? *Old* is `7c705abd` and *new* is `70197a2c`. They ran in turn on an idle AMD EPYC virtual machine of 32 cores, with [the manual's commands](../docs/performance.md). Tournaments and failovers had seeds 71, 72 and 73, and tournaments `--baseline-every 0`.

**Result.** Nothing is shown to be worse, though `retries` leaves a doubt. No bystander was refused, and no answer was wrong, in any run that ended.

## Speed

| | old | etcd just after | new | etcd just after |
|---|---|---|---|---|
| Peak, thousands a second | 118, 111, 126 | 59, 54, 66 | 124, 123, 124 | 61, 68, 63 |
| CPU at 5,000 a second, µs | 512, 490, 492 | 910, 920, 917 | 477, 479, 468 | 926, 874, 930 |
| p99 at that rate, ms | 3.1, 3.0, 2.8 | 7.9, 7.7, 7.3 | 2.7, 2.8, 2.6 | 9.0, 7.0, 7.0 |
| CPU for a refusal, µs | 35, 35, 31 | | 32, 33, 34 | |
| Refused at the peak | 50, 0, 37 | 0 | 41, 1, 12 | 0 |
| Of those, as `unreachable` | 24, 0, 34 | | 0, 0, 0 | |

The peak is within the old build's range. The CPU at 5,000 a second is 3% lower, though no change aimed at it, so we claim no gain. The last row is what [F840's fix](bugs/f840-unreachable-with-no-fault.md) should do. Hot keys are still refused at the peak.

## Tournaments

Bystanders' p99 in ms, in the calm → in the surge. The ratio is of reads and writes together, [levelled](benchmark-methods.md#ratios-and-their-intervals).

| | seed | old: reads | writes | ratio | new: reads | writes | ratio | CPU-seconds that the host withheld: old, new |
|---|--:|---|---|--:|---|---|--:|---|
| `twice` | 71 | 2.7 → 3.5 | 3.7 → 4.7 | 1.31 | 2.7 → 3.5 | 3.8 → 4.9 | 1.30 | 2, 19 * |
| | 72 | 2.4 → 3.1 | 3.4 → 4.4 | 1.30 | 2.5 → 3.3 | 3.7 → 4.4 | 1.25 | 11, 1 * |
| | 73 | 2.3 → 3.1 | 3.4 → 4.2 | 1.32 | 2.6 → 3.2 | 3.6 → 4.6 | 1.26 | 1, 17 * |
| `retries` | 71 | 2.4 → 4.3 | 3.6 → 6.7 | 1.81 | 2.5 → 10.2 | 3.6 → 15.6 | **4.14** | 2, 19 * |
| | 72 | 2.6 → 4.8 | 3.7 → 7.4 | 1.88 | 2.3 → 3.9 | 3.3 → 6.3 | 1.76 | 11, 1 * |
| | 73 | 2.3 → 3.9 | 3.4 → 7.7 | 1.81 | 2.5 → 5.5 | 3.5 → 8.4 | **2.28** | 1, 17 * |
| `retries` again | 71 | 3.2 → 6.2 | 4.7 → 8.2 | 1.95 | 2.9 → 8.1 | 4.1 → 11.6 | **2.76** | 0.8, 16 |
| | 72 | 2.4 → 4.1 | 3.4 → 5.9 | 1.73 | 2.3 → 4.2 | 3.3 → 5.9 | 1.80 | 0.2, 0.2 |
| | 73 | 2.2 → 4.0 | 3.2 → 5.9 | 1.83 | 2.4 → 4.3 | 3.6 → 6.0 | 1.73 | 0.6, 0.5 |

\* is the sum for two minutes that held both tournaments and both peaks.

**The three worst runs of `retries` were all the new build's.** They are also its three from which the host withheld CPU, and its other three match the old build's. So the host is the likely cause. But no old run is known to have lost as much during that tournament, and the comparison under such a loss is missing. The longest waits were 77 ms (old) and 49 ms (new).

Three more pairs ran in turn on another idle machine, with seeds 74 to 76 and D861's fix. In the surge, reads' p99 was 2.5, 2.2 and 2.0 ms (old) against 2.4, 2.1 and 2.0 (new), and writes' 4.3, 3.6 and 3.1 against 3.8, 3.3 and 3.2. Nobody was refused.

## Failovers

| | old | new |
|---|---|---|
| `crash`: served again after, ms | 67, 63, 90 | 87, 27, 33 |
| Other partitions' p99 over that before, reads or writes | 0.92 to 1.06 | 0.99 to 1.08 |
| `pause`: served again after, ms | 471, 500, 488 | 471, 431, 508 |
| Other partitions' p99 | 1.01 to 1.22 | 1.02 to 1.09 |

## The new build alone

| seeds 71, 72, 73 | ratio | |
|---|---|---|
| `no-surge` | 1.19, 1.06, 0.91 † | Longest wait 13, 8, 48 ms |
| `packed` | 1.44, 1.09, 0.92 † | 11, 8, 51 ms |
| `small-table` | 1.23, 1.52, 1.20 † | 38, 55, 28 ms |
| `crammed` | 1.08, 1.05, 54 | 428, 250, 933 ms. Reads' p99 in the surge was 26, 2.6 and 269 ms |
| `counter` | 1.33, 1.55, 1.65 | The crowd's p99 was 8.5, 7.9, 8.7 ms, and none failed |
| `prize-pool` | 1.67, 1.64, 2.73 | 19, 34, 24 ms, and none failed |
| `batches` | 1.53, 1.62, 1.70 | |
| `flood` | 3.65, 3.11, 3.41 | 18% of the scores were served |
| `consumers` | 1.26, 1.35 | 1.18 and 1.18 in the calm |

† lost 31 to 96 CPU-seconds to the host, and the calm p99 of the first two was 14 to 17 ms.

The simulation's scorecard refused 169 of 751,238 bystanders' requests, in 8 of its 45 shapes, and 4,572 took over 1 s. With the hot keys announced it refused none, and 567 took that long. It had 42 shapes when it [last refused 151](figures-on-the-way-to-0.5.md#announced-surges), so the two can't be compared.

[Control](busy-control.md#keeping-nodes-out-of-step), [following](following.md#measured) and [a backfill](bugs/f832-a-lost-zone-is-rebuilt-slowly.md#restores-and-backfills) are on their own pages.

## Not measured

`huge-items` didn't end within the 75 s that we allowed it, in any of three runs. Both builds then ran side by side, on only eight cores each, and both were stopped at 110 s. So the new build is not the slower to finish. It had just reported: no refusals, and a ratio of 3.2.

Point-in-time recovery, each call's latency and `peak --preset nodes` were not run. Their [older figures](figures-on-the-way-to-0.5.md), and those of `huge-items`, left the manual.
