# What ending the wrong answers cost a tournament

Many fixes landed together, and several touch the path of a request: every throttled write is checked, the shard's call has a stage, and replicas compare themselves. This asks only whether the main job got worse.

`heatsink bench tournament`, with its defaults and five openings a run, on an otherwise idle 32-core virtual machine. Release 0.4 (`539f7ade`) and `3723e2d2` ran alternately, three times each. Cells list the runs in order.

| | 0.4 | after |
|---|---|---|
| Bystanders refused, and wrong answers | 0, 0, 0 | 0, 0, 0 |
| Reads' p99 in the calm, ms | 2.89, 2.93, 3.05 | 2.67, 2.84, 2.87 |
| Reads' p99 in the surge | 3.08, 3.25, 3.36 | 2.92, 2.98, 2.91 |
| Writes' p99 in the calm | 4.27, 4.19, 4.34 | 3.82, 4.23, 4.16 |
| Writes' p99 in the surge | 4.37, 4.30, 4.65 | 4.10, 4.26, 4.12 |
| The surge's p99 over the calm's | 1.05, 1.05, 1.09 | 1.05, 1.06, 1.02 |
| A bystander's longest wait, ms | 17, 10, 11 | 19, 17, 12 |
| Cores | 5.5, 5.7, 5.8 | 5.5, 5.6, 5.5 |
| The benchmark's own targets that were missed | 1, 0, 2 | 0, 0, 1 |

It got no worse, except perhaps in the single longest wait. The p99s are a little lower, but nothing was meant to lower them, and we didn't look for the cause. Only the last line of each run was kept, so we don't know which targets were missed.

This benchmark's writes carry their own IDs, so 0.4 checked them already. [The storm of SDKs' first attempts](checking-every-throttle.md#what-it-costs) is where the new check shows. The peak was not timed.
