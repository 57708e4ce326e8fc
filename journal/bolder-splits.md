# Splitting within a second

## The problem

A partition had to stay hot for 1.5 s before it split, because a split was for ever. Hot keys then had their room 2.3 s after the partition passed its ceiling (`bench season`, five openings, 1.7 to 2.5 s).
With [merges](merges.md) a needless split costs little, and the target became 1 s.

*Time to room* runs from when a partition's demand first passes its ceiling to the first moment from which the hot keys get 95% of their room over every span from 0.4 to 5 s.
Our first measure was the last 0.4 s window under 95%. A key that is held at its ceiling dips below that by chance, so it measured noise: 6 s for one key that was cut out after 1.5.

## What it took

We expected the shorter wait to be all of it. In the model, worst of five seeds, each column adding to the last; in brackets, the most splits that any seed made:

| opening | 1.5 s wait | 0.55 s wait | routers told at once, new ceilings full | planned for growth | no shedding for 0.4 s |
|---|--:|--:|--:|--:|--:|
| 300 keys in 4 partitions, over 2 s | 2.05 (4) | 1.10 (5) | 0.95 (5) | 0.95 (4) | 0.95 (4) |
| the same at once, 200 routers | 2.00 (4) | 1.35 (4) | 0.80 (4) | 0.80 (4) | 0.80 (4) |
| the same over 8 s | 4.80 (6) | 1.20 (7) | 1.00 (7) | 1.00 (7) | 1.00 (7) |
| 300 keys in one partition, over 2 s | 2.85 (5) | 2.00 (7) | 1.75 (7) | 1.05 (5) | 0.70 (4) |
| the same at once | 2.90 (1) | 2.00 (1) | 1.45 (1) | 1.45 (1) | 0.85 (1) |
| ten keys in one partition | 1.60 (2) | 1.25 (5) | 0.65 (5) | 0.65 (2) | 0.65 (2) |
| one key at nine times the ceiling | 1.35 (1) | 0.55 (1) | 0.40 (1) | 0.40 (1) | 0.40 (1) |

- **The wait.** Demand is known for each quarter of a second, and a spike of half a second can touch three of those. So the first and the last count only in proportion to their neighbour. Half a second never splits, at any height or phase,
  and a surge that lasts does within 0.8 s of a step. A spike of a whole second, which used to pass, now splits: it can't be told in time from one that stays.
- **Routers went on shedding** until the next review, a quarter of a second after the split. They are now told with it.
- **A piece's ceiling began as empty as its parent's**, and hot keys waited up to 0.3 s for it to rise to their watermarks. New pieces start full. The parent doesn't, nor does a key that is cut out, since both have had their burst.
- **An early split is planned for too little.** At 0.7 s a ramp has reached a third of its height, so pieces split again. Busy keys are now taken as they will be a second later, up to three times their rate.
  That makes up to 28 partitions where there were 19. Scaling all the demand made no opening quicker than scaling the busy keys did.
- **The refusals of the first moments restarted the shedding**, which then took four reviews to double its way out. For 0.4 s after a split a key is let through up to one ceiling, whatever is refused.
  Before, it was let through without limit for a quarter of a second, which was the worse deal in a flood.

On real processes, on a shared machine, five packed openings each: 0.60 to 1.05 s with the ramp of 2 s, and 0.70 to 0.75 s without one.

The price of planning for growth: beside one very hot key, steady keys are tracked too, and are taken to grow with it. That opening made up to 9 partitions, not 3, though still in one split.
