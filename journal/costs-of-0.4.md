# What the fixes of 0.4 cost

0.3 (`abcc0f6f`) and `83ab95cf` ran in turn, three times each, on a virtual machine with 32 cores of an AMD EPYC. Each cell has the runs in order.

| `heatsink bench` | | 0.3 | with the fixes |
|---|---|---|---|
| `transactions --preset latency` | median of an update, ms | 2.59, 2.12, 2.07 | 2.35, 2.23, 2.02 |
| | of a transaction in one partition | 2.84, 2.30, 2.26 | 2.58, 2.39, 2.22 |
| | in two | 4.83, 4.02, 3.76 | 4.50, 4.12, 3.79 |
| `peak --runs 1 --parts peak,rate` | CPU for a request at 5,000 a second, µs | 712, 719, 773 | 710, 683, 727 |
| | p99 at that rate, ms | 4.6, 4.6, 7.9 | 24, 29, 11 |
| | requests a second at the peak | 73,202, 78,933, 50,600 | 86,950, 29,710, 39,982 |
| | seconds that the cores waited for their host, in the whole run | 46, 5, 459 | 43, 1,106, 746 |

Transactions and CPU show no cost. **The peak and the p99 are unsettled.** Both look worse, but the host starved the machine in three of the runs, and the load itself was sent over 1 ms late in those and a fourth. They need measuring again.

Each run of `peak` followed one opening of `tournament --preset quick`, and one each with `packed`, `retries` and `warm`. No bystander was refused in any of the 24.

## The later fixes

`27c4f313` and `f34440c4` ran in turn on such a machine, three times each. **Every run reached its time limit before the parts that measure latency and the peak, so those fixes are untimed.**

| bystanders refused in `tournament` | `27c4f313` | `f34440c4` |
|---|---|---|
| `quick`, of 201,624 | 0, 0, 0 | 0, 0, 0 |
| `quick,packed`, of about 30,000 | 2 (the host starved this run), 0, 0 | 0, 0, 0 |

## All the fixes up to a1711433

0.3 and `a1711433` ran in turn on such a machine, three times each. That commit still had the fix of [F135](bugs/f135-a-deposed-leader-forgets-its-grant.md).

| `heatsink bench` | | 0.3 | `a1711433` |
|---|---|---|---|
| `peak --runs 1 --parts peak,rate` | requests a second at the peak | 80,357, 62,477, 78,861 | 77,313, 76,336, 76,183 |
| | CPU for a request there, µs | 116, 142, 117 | 122, 122, 123 |
| | p99 at 5,000 a second, ms | 6.0, 5.1, 3.7 | 4.5, 4.5, 3.8 |
| `failover --runs 1 --preset crash --surge 10s --fault-at 6s` | served again, ms | 71, 64, 71 | 80, 107, 95 |
| `tournament --openings 1 --preset quick,retries` | a bystander's longest wait, ms | 22, 23, 27 | 105, 15, 19 |
| | seconds that the cores waited for their host, in the whole run | 4, 7, 7 | 41, 2, 3 |

By the medians, the peak is 3% lower, which is within 0.3's range, and **a failover takes 24 ms longer**, which isn't. [More runs](#the-failover-again) didn't bear that out. The p99 shows no cost.

No bystander was refused in any run, with the presets `quick`, `packed`, `warm` and `retries`, or in the failover.
On five busy cores, though, that failover refused 23 to 292 bystanders in four runs of five, where `82ef80ec` refused 8 in one of four.

## The failover again

We had guessed that [F15's change](bugs/f15-onset-of-a-plateau.md) made failovers slower. So 0.3 and `7c52815d` ran that failover in turn, seven times each, on such a machine.
Each time four clusters ran side by side, on cores of their own. The host starved the machine in over half of the runs of each, by up to 70 s in all.

| 14 runs each | | 0.3 | `7c52815d` |
|---|---|---|---|
| on 11 cores | served again, ms: least, median, most | 66, 89, 182 | 67, 103, 194 |
| | runs that refused a bystander | 0 | 0 |
| on 5 cores | served again, ms | 117, 208, 4,601 | 135, 278, 1,907 |
| | bystanders refused, in the runs that refused any | 1, 2, 2, 3, 2,237 | 1, 2, 74 |

**These show no regression.** Both take about 70 ms in some runs and over 100 in others, so three runs could fall either way. The medians are higher, but by far less than the runs differ, so a cost of tens of milliseconds is neither shown nor ruled out.
On too few cores both refuse bystanders now and then, which is [F9](bugs/f9-bystanders-that-wait.md). Nothing was changed.

## All the fixes up to ec24f451

0.3 and `ec24f451` ran the commands of `a1711433`'s comparison in turn, three times each.

| | 0.3 | `ec24f451` |
|---|---|---|
| requests a second at the peak | 86,262, 84,361, 88,406 | 88,735, 81,771, 84,493 |
| CPU for a request there, µs | 112, 112, 110 | 110, 116, 115 |
| p99 at 5,000 a second, ms | 3.8, 3.7, 3.9 | 3.6, 4.0, 4.0 |
| CPU for a request there, µs | 671, 675, 678 | 682, 701, 692 |
| served again after a crash, ms | 105, 86, 64 | 71, 68, 73 |
| a bystander's longest wait in `retries`, ms | 16, 14, 17 | 55, 18, 45 |
| seconds that the cores waited for their host, in the whole run | 2, 7, 5 | 30, 14, 15 |

By the medians, the peak is 2% lower, which is within 0.3's range, and a request at a steady rate takes 2.5% more CPU, which isn't. A failover is no slower.
The longest wait in `retries` is higher in all three runs. The host starved those runs more, but we didn't show that to be the cause.

No answer was wrong, and no bystander was refused, with the presets `quick`, `packed`, `warm` and `retries`, or in the failover.
