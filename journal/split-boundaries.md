# Where to split

## The problem

A partition whose demand stays above its ceiling should become several that aren't, within 5 s of the surge's
start, and then stop. One key can be hotter than any ceiling, and must not cause endless splits.

## Options

All three split at the same moment: when demand, shed requests included, has been above 95% of the ceiling for
1.5 s and the budget could pay for more. They differ only in where.

- **Midpoint** halves the range.
- **Load median** halves the demand. It was given the exact median of the last second's requests, where a real
  one would sample.
- **Isolate and balance**, which was built. Every key that wants 40% of the ceiling is cut out on both sides,
  and what lies between is cut into as many pieces as it takes for each to want about 40%. All of it happens
  in one step.

They ran in `internal/lab/model` for two minutes of surge, within budget, with a ceiling of 500 and no limit
on the rivals' splits (`cd experiments/admission; go run . boundaries`). Worst of three seeds; "served" is out
of what hot keys asked for, up to one ceiling each.

| opening | boundaries | last split after | new partitions | hot served, 5 to 10 s | from 10 s on |
|---|---|---|---|---|---|
| 300 keys in 4 partitions | midpoint | 118.5 s | 97 | 93% | 99% |
| 300 keys in 4 partitions | load median | 86.8 s | 18 | 97% | 100% |
| 300 keys in 4 partitions | isolate and balance | 2.5 s | 23 | 99% | 100% |
| 300 keys in 1 partition | midpoint | 118.5 s | 98 | 79% | 99% |
| 300 keys in 1 partition | load median | 86.8 s | 18 | 85% | 100% |
| 300 keys in 1 partition | isolate and balance | 1.5 s | 18 | 99% | 100% |
| 300 equal keys in 1 partition | midpoint | 50.0 s | 21 | 87% | 100% |
| 300 equal keys in 1 partition | load median | 14.5 s | 16 | 89% | 100% |
| 300 equal keys in 1 partition | isolate and balance | 1.5 s | 18 | 100% | 100% |
| one key at 10 times the ceiling | midpoint | 98.8 s | 59 | 89% | 93% |
| one key at 10 times the ceiling | load median | 3.3 s | 2 | 97% | 100% |
| one key at 10 times the ceiling | isolate and balance | 1.8 s | 2 | 97% | 100% |

The midpoint needs some 60 splits to reach one hash, for each key that is hotter than the ceiling. The load
median ends in a good place, with as few partitions as ours or fewer, and isolates a single dominant key in
two steps, which we hadn't expected. But it takes one step of 1.5 s for each doubling, and leaves pieces just
under the threshold, which split much later, presumably when they cross it by chance. We pay up to five more
partitions for being done at once.

The 97% for one key is the same for both, and is not the split's doing. The model hands the new piece to
another leader 2 s later, whose ceiling starts empty.

## What went wrong

- **A fourth piece for one key.** A key's rate and its partition's total were smoothed differently. On a ramp
  the key's lag looked like demand spread over the rest of the range, which was then cut for nothing. The
  model and an end-to-end test both caught it. The rest is now measured directly, and keys' rates give only
  proportions.
- **Pieces sized too tightly.** The decision comes 1.5 s into a 2 s ramp, so it sees perhaps two thirds of the
  final demand. With pieces of 45%, and keys alone from 50%, one seed needed a second split 6 s into the
  surge. At 40% for both, 24 seeds were all done within 2.8 s.
- **Splits that served no more.** With the threshold at 90%, a piece just below it split 96 s into the surge.
  It is now 95%.

## When not to split

A range of one hash never splits. A spike of one second doesn't, because the watch counts whole
quarter-seconds and forgets twice as fast as it learns; a smoothed rate would stay high for long after a tall
spike. When the table's level says that a budget is spent, demand on it counts only as far as it was served.
Each decision leaves a sentence, which `heatsink partitions` shows.

One waste is left. If the ceilings bind first and the budget only afterwards, each partition splits for all
that it could have been paid alone. Twice the budget on four partitions, with tenfold retries, made 82 new
partitions on real processes, where about 20 should have served the same (reasoned). A leader doesn't know how
many others are about to split.

On real processes, on a quiet machine, 300 keys packed into four partitions were split 2.2 to 2.3 s after the
surge began, from 40 partitions into 57 to 60, and then got at least 99.7% of their room (five openings).
