# One budget for background work (H37)

## The problem

With 5 GB on a node in 498 partitions, turning on time to live took reads' p99 from 59 ms to 2.3 s. Each leader's census read 128 KiB every 50 ms, so 167 leaders asked for 430 MB a second.
Snapshots (32 MiB a second) and backups (16) each had a fixed pace of their own, which was too slow for an idle server and too fast for a busy small one.
And one key that wrote 390 KB 25 times a second took its neighbours' p99 from 21 ms to 71, within every limit.

## What was built

[`background.Budget`](../internal/node/background/budget.go) replaces all three pacers. It times the ordinary requests that a node leads, from arrival to answer, and learns their p98 while background work is at the floor or below.
Ten times a second it cuts the rate if too many took 1.5 times that, and otherwise raises it. Each kind of work that is active gets an equal share, and the floor of 8 MiB a second keeps any from being starved.
A job joins by setting `Terms.Background`. A hot key's large writes are one more kind, and are refused at once beyond their share.

## Options

Only the last was built. The others were rejected by reasoning.

| option | why not |
|---|---|
| One fixed rate | Our two machines differ about fivefold in what they can spare |
| Rest for a multiple of each step's own time | A snapshot's writes return before the disk has done them, and a sweep's cost is partly its followers' |
| Go by the times of the node's own reads and syncs | Large writes lengthen their own syncs, so they would throttle themselves with nobody else there |
| A fixed target for latency | A slow disk would always be at the floor |
| First come, first served between kinds | Work that waits keeps the budget in debt, so a write that can't wait would never pass |
| Requests' times against their own calm | Chosen |

**A wrong guess.** A cut first counted from what was being used. In the package's model, one slow period by chance then refused about a seventh of the large writes on a disk with 70 times the room. It now counts from twice that.

## Figures

`heatsink bench disk --cores 16 --mb 400 --memory 128 --partitions 120 --warm-up 2s --calm 6s --surge 6s`, old and new in turn, three runs each, on a 32-core virtual machine.
The new build also had [separated values](separated-values.md), so the two gains are not told apart here, and it did not yet have the fix above. Ratios are of p99s, for the worse of reads and writes. One below 1 means a disturbed calm.

| | old | new |
|---|---|---|
| Beside the large key | 1.95, 1.89, 2.11 | 1.08, 1.38, 1.24 |
| Its writes served, of 26.5 a second | 26.5 | 20.5, 19.3, 21.0 |
| In a census | 1.34, 1.09, 1.23 | 1.06, 1.10, 1.05 |
| In a backup | 1.60, 1.59, 2.37 | 1.38, 0.34, 1.36 |
| In a refill | 1.32, 0.89, 0.62 | 1.06, 0.82, 1.06 |
| The refill, MB a second | 30, 30, 30 | 61, 59, 66 |
| Reads' calm p99 before the census, ms | 2.6, 3.2, 3.7 | 4.7, 4.9, 4.8 |

The last row flatters the new ratios: in a census the reads' p99 itself was 3.4 to 4.3 ms before, and 4.1 to 5.0 after.
With 480 partitions the new build's census gave 1.08 and 1.40. The old one's runs at that size outlasted the time that we allowed them, so **H37's stall was not reproduced side by side**.

In the model, work takes 18, 58 and 290 MB a second of disks that have 50, 200 and 1,000, and the p99 rises 1.4 to 1.7 times.

## What is left

- A node that leads nothing has no requests to go by, so only the senders slow its refill.
- The simulation runs without the budget.
- An ordinary key's large writes are never refused. They only make background work give way.
- Flushes and compactions keep [their own pace](tail-latency.md), since writes stall if they fall behind.

## Small writes that were taken for large

`TestARebuildKeepsToItsPace` failed once at full size: for 0.8 s, small writes were refused as `hot-key` with 9% of the budget in use. Its 200 keys come ten times a second, and so count as hot.
A write's size was guessed from the mean of its partition's items, and 64 items of 64 KiB kept that over 16 KiB until enough small ones had been written. Such a write now gives way only by its own key's price.
With two copies of the test on each four cores, 16 runs of 16 failed before, and none after.
