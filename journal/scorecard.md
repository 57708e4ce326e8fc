# A scorecard in place of a test for each case

## The problem

Each surge that got a bystander refused had been given a test and then a rule. That left 150 constants, and closed none of F1, F3, F6, F9 or F17.
A test passes or fails on three seeds of one shape. So it can't show that a rule which mends its shape has made five others a little worse, and a rule can be tuned until those three seeds pass.

## What was chosen

`heatsink-lab scorecard` plays 35 [shapes](../internal/lab/sim/shapes.go) of surge in the simulation, and prints one row for each. Its seeds are fresh unless they are given.
With `--compare` it plays the seeds of a saved run, and shows each cell that has changed. Many of the shapes come from known issues, so the totals say nothing of how often a real opening refuses anyone.

CI plays twelve shapes on three fixed seeds, as a ratchet. The options for that were:

| option | why it lost, or won |
|---|---|
| A saved card that must match exactly | Any change to a message's size reshuffles every run, so the file would be rewritten with most commits, unread (reasoned) |
| A bound for each shape | A shape's refusals come in clumps, from a few unlucky keys, so the bounds would have to be several times the mean (reasoned) |
| **A bound on the sum of nine hard shapes, and none refused in three usual ones** | Over ten sets of three seeds, the nine refused 244 to 458, and kept 244 to 495 waiting for over a second. The bounds are 550 and 600 |

Parts for announced surges and large items were added as those were built, with bounds found in the same way.
The ratchet catches only a change that makes things about half as bad again. Smaller ones need the whole card.

## The baseline

This is `2ebfe65`, on seeds 201 to 210. It took 13 minutes of CPU. Times are in milliseconds, and count only requests that were served.
*Hot share* is what hot keys were served from 5 s into the surge, out of the room that budgets and ceilings leave them; it knows nothing of links. *Evenness* is Jain's index of their shares,
*hot wait* their longest wait for a refusal, and *peak* the most of a budget that was admitted in 10 s.

| shape | bystanders | refused | over 100 ms | over 1 s | calm p99 | p99 | longest | hot share | evenness | hot wait | peak |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| packed | 55582 | 0 | 0 | 0 | 3.7 | 3.7 | 13 | 100% | 1.00 | 1.0 | 82% |
| twice | 121698 | 0 | 0 | 0 | 3.7 | 3.8 | 4.7 | 99% | 0.96 | 165 | 104% |
| retries | 121698 | 0 | 0 | 0 | 3.7 | 3.7 | 4.8 | 98% | 0.91 | 31 | 104% |
| sudden | 120063 | 0 | 0 | 0 | 3.8 | 3.8 | 6.2 | 99% | 0.97 | 213 | 104% |
| shifting | 136299 | 147 | 9 | 0 | 3.7 | 3.8 | 511 | 101% | 0.70 | 413 | 105% |
| crammed | 21406 | 0 | 48 | 1 | 3.5 | 3.6 | 1079 | 100% | 0.88 | 2915 | 6% |
| warm | 21383 | 0 | 84 | 9 | 3.6 | 40 | 1806 | 95% | 0.20 | 3004 | 7% |
| small-table | 56371 | 0 | 85 | 0 | 3.5 | 7.3 | 463 | 102% | 0.87 | 2397 | 105% |
| returning | 28474 | 440 | 2622 | 42 | 3.5 | 511 | 1709 | 89% | 0.68 | 3004 | 107% |
| slow-ramp | 63379 | 622 | 6389 | 141 | 3.5 | 684 | 2991 | 103% | 0.67 | 3004 | 107% |
| joiners | 22692 | 0 | 0 | 0 | 3.9 | 4.0 | 4.7 | 100% | 0.99 | 1445 | 25% |
| no-past | 15477 | 4 | 115 | 0 | 0.0 | 38 | 551 | 100% | 0.99 | 801 | 105% |
| tiny | 2378 | 0 | 2 | 0 | 4.3 | 34 | 242 | 95% | 0.90 | 791 | 101% |
| slow250 | 7969 | 0 | 1570 | 236 | 4.0 | 1193 | 1508 | 98% | 0.66 | 2976 | 105% |
| slow250-return | 8277 | 164 | 1442 | 208 | 4.0 | 1200 | 2649 | 98% | 0.64 | 2999 | 105% |
| slow500 | 7969 | 125 | 2203 | 342 | 4.0 | 1234 | 1583 | 99% | 0.58 | 1492 | 107% |
| young-steady | 17116 | 0 | 2705 | 24 | 3.7 | 885 | 1075 | 100% | 0.92 | 3002 | 105% |
| long-crowd | 60132 | 250 | 2487 | 575 | 3.7 | 980 | 2619 | 99% | 0.91 | 3002 | 106% |
| busy-bystanders | 19100 | 1102 | 3578 | 769 | 3.9 | 1397 | 2936 | 91% | 0.38 | 3004 | 106% |
| cold-overload | 0 | 0 | 0 | 0 | 0.0 | 0.0 | 0.0 | 100% | 0.40 | 591 | 108% |
| ticks3 | 8112 | 100 | 90 | 0 | 3.8 | 105 | 611 | 99% | 0.61 | 609 | 106% |
| ticks10 | 8112 | 128 | 258 | 0 | 3.9 | 254 | 548 | 100% | 0.60 | 716 | 105% |
| ticks-together | 6000 | 0 | 115 | 0 | 3.9 | 508 | 512 | 30% | 0.28 | 3035 | 20% |
| waves | 72530 | 502 | 7095 | 158 | 3.5 | 489 | 2713 | 81% | 0.62 | 2404 | 107% |
| large-hot | 55582 | 0 | 0 | 0 | 3.7 | 3.6 | 29 | 99% | 0.86 | 1756 | 103% |
| large-both | 3426 | 0 | 454 | 128 | 4.5 | 1796 | 3006 | 93% | 0.26 | 2376 | 104% |
| large-cold | 1477 | 179 | 46 | 39 | 475 | 2477 | 3001 | 133% | 0.93 | 2796 | 96% |
| huge-slow | 11016 | 0 | 3 | 0 | 4.0 | 4.3 | 183 | 76% | 0.45 | 3442 | 100% |
| links20 | 47632 | 0 | 35200 | 0 | 170 | 361 | 685 | 15% | 0.93 | 570 | 19% |
| links300 | 47632 | 1 | 46254 | 634 | 170 | 1074 | 2700 | 22% | 0.75 | 3093 | 22% |
| links-neighbours | 48110 | 596 | 46413 | 7012 | 196 | 2819 | 3954 | 27% | 0.53 | 3989 | 20% |
| failover | 90173 | 0 | 494 | 0 | 3.6 | 4.3 | 454 | 92% | 0.93 | 59 | 101% |
| crowd-failover | 23131 | 0 | 2640 | 47 | 3.5 | 691 | 1583 | 82% | 0.66 | 42 | 5% |
| stalling | 5241 | 32 | 2173 | 1292 | 4.0 | 2457 | 2959 | 100% | 0.49 | 3569 | 108% |
| backlog | 22152 | 0 | 3790 | 1477 | 3.7 | 1515 | 2714 | 70% | 0.89 | 1979 | 88% |

In all, 4,392 of 1,357,789 requests were refused, and 13,134 took over a second. Fifteen shapes refused some, and 24 had a p99 over 1.1 times calm.
