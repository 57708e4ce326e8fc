# What the fixes of 0.6 cost

**The question.** Over a hundred fixes touched admission, denials, the dating of writes and the router's answers. Did single-item calls get slower? *Old* is `be649a7d` and *new* is `754202dc`. They ran in turn, three times each, on an idle AMD EPYC virtual machine of 32 cores:

```sh
heatsink bench peak --runs 1 --duration 4s --cores 9 --generator-cores 7
heatsink bench tournament --preset quick,twice --openings 1
```

| | old | new |
|---|---|---|
| Peak, thousands a second | 102, 129, 118 | 111, 118, 111 |
| CPU for each at the peak, µs | 75, 58, 64 | 68, 64, 70 |
| p99 at 5,000 a second, ms | 3.1, 2.8, 2.9 | 3.1, 3.2, 3.3 |
| CPU for a refusal, µs | 29, 25, 29 | 27, 30, 29 |
| Refused at the peak | 0, 0, 0 | 0, 0, 1 |
| `twice`: bystanders refused | 0, 0, 0 | 0, 0, 0 |
| Their reads' p99, calm → surge, ms | 2.5 → 3.6, 2.5 → 3.3, 2.5 → 3.2 | 2.6 → 3.4, 2.4 → 3.3, 2.6 → 3.5 |
| Steady bystanders' p99 in the surge, of 511 requests, ms | 4.0, 3.6, 3.7 | 4.3, 4.3, 3.8 |
| Their longest wait, ms | 12, 17, 9 | 12, 10, 10 |

**Result.** The new peak is within the old build's range, which is wide. Its median is 6% lower, and the p99 at 5,000 a second is 0.3 ms higher. Three runs can't tell either from noise, and can't rule it out. No answer was wrong.

Pages, transactions, streams, imports and tables with recovery were not timed. Each fix's page gives its other costs.
