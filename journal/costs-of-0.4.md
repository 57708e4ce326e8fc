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
