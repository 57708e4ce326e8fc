# Usage by table and team

Nothing gave a table's consumed units over time. Metrics count requests for 20 tables, `history` keeps a day of the 20 worst, and `tables` showed one moment in whole units. So nobody could size 30,000 budgets, or bill a team. [The manual](../docs/usage.md) has the result, and [package `usage`](../internal/control/usage/doc.go) the design.

Only the design that was chosen was built. The others were judged by the arithmetic here.

## Who counts

| | for | against |
|---|---|---|
| Leaders, in the load that nodes already report | no new message | That is a smoothed rate in whole units, reads and writes together, and has no sum. Leaders don't see what routers shed. A count would have to follow its partition through elections, splits and merges. The simulation would see every change |
| Leaders, in their logs | outlasts a crash | Reads would have to write |
| Routers, in the traffic that they report each second | no new message | It lists 256 tables, and a report that fails is dropped |
| **Routers, in reports of their own** | A call is answered once, whatever it met. The price is already worked out, for `ConsumedCapacity`, so clients can check a bill | A router that crashes loses up to 12 s of its counts |

Nodes report nothing new: sizes are those that control already had. A call costs one more atomic addition, beside the one for its outcome.

## Where 25 million table-hours go

| | |
|---|---|
| In the catalog | Even at 25 bytes each that is 600 MB. etcd reads its whole database at a start, Heatsink checks it, and a joining member is sent all of it |
| In a table of the store's own | It would need a budget, and would show in counts, backups and limits. Adding exactly once would take transactions over 30,000 items a minute, and a bill would be out of reach just when nodes are in trouble |
| In the store of backups | Not every cluster has one |
| Each control process keeps its own | Two that were down at different times can't be merged into a whole |
| **Files on a majority of the control processes, and an index in the catalog** | The catalog decides which files count, so there is no second consensus. The index says how far each router has been counted, so sums and marks change in one commit |

An hour's file has no names, which would double it. A day's file of labels has them, with the tags, and a retagged table gets another label. That is why a bill for January doesn't change when a table changes teams in February.

## The peak

Budgets save nothing up, so a minute's mean would size them too low. A second's would have 200 routers report up to 1.5 million entries a second, and need their clocks to agree to a fraction of that. Ten seconds is at most 600,000 entries a second.

A peak is a sum over routers, and then a maximum over time. A save can fall between two routers' reports of the same ten seconds. Saving those partial sums would take another file. Routers keep each slot for a minute longer instead, and send it again to a successor, which adds it to the peak but not to the sum. After an outage no router may run more than two minutes ahead of the slowest, so control holds 12 slots and not an hour's.

## What is missing is said

The first idea for a silent router was to mark every hour until it returned. Under an autoscaler it never does, and every later bill would be marked. So the mark ends when another process takes its address, or after an hour, as `status` forgets it then. If it does return, its counts are added, unless they might have been already.

A size is the hour's last measurement and not its largest, and none is taken until every partition has reported. Control knows no sizes just after an election, nor a piece's just after a split.

## What it costs

`go test ./internal/control/usage -v -run xxx -bench . -cpu 1` fills 35 days of 30,000 tables, all busy in every hour, in three folders of one disk. These are two runs on one core of an overloaded machine, with the files in its cache.

| | |
|---|--:|
| Each control process's disk | 610 MB |
| The index, with one router | 24 KB |
| Opening the ledger after an election | 0.1 ms |
| A report of all 30,000 tables | 390 KB, and 3 ms to add |
| A save, with its three copies | 133 to 179 ms |
| A day by table | 0.11 to 0.12 s |
| 35 days by table, for each page of 10,000 | 2.7 to 3.1 s |
| 35 days by tag | 2.4 s |
| 35 days of one team, or one table | 0.9 to 1.2 s |
| A page of 10,000 table-hours | 29 to 40 ms |

Before a save, describing 30,000 tables holds the controller for 42 ms in all, and 5.5 ms at most at once (`BenchmarkDescribingTablesForTheLedger`). Charging a call takes 11 to 14 ns on one thread (`BenchmarkCharge`). The peak was not timed before and after.

## Checked

- `TestSumsAndPeaksAreExactThroughRetriesAndFailovers` loses, repeats and delays reports, and ends terms before and after commits.
- `TestUsageIsWhatClientsWereToldThroughFailures` makes every kind of call on real processes, through a split, a merge, a leader's kill and control's. In one run clients were told of 3,316 read and 11,592 write units on a table, and 559 and 10,810 on its index, in 4,092 calls. The ledger had the same.
- By hand, with boto3, on a cluster that was rolled from 0.4: 630.5 of 630.5 units after a router's stop, and 2,466.5 of 2,466.5 after all three control processes had been dead for 75 s. A router that was killed lost its last 3 s of reads, and a gap of 7 s was shown around them.

The tests found one mistake. After every copy of a day's labels was lost, the same labels were made again, had the same digest, and so were taken to be stored already.
