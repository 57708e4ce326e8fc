# One clock for writes

## The problem

A timestamp was both an order, which must never fall, and a date, which must be correctable. Leaders took it from their group's wall clocks, and detectors guessed afterwards which clock had been wrong. Each fix ([D781](bugs/d781-clocks-that-were-ahead-hide-writes.md), [D861](bugs/d861-one-fast-clock-stops-recovery.md), [D881](bugs/d881-a-lead-that-nobody-saw-end.md), [D883](bugs/d883-right-clocks-refuse-seconds.md)) left a rarer wrong restore, and a review then showed six more on six nodes ([D1016](bugs/d1016-two-slow-clocks-hide-a-lead.md) to D1020, H1002). No test had joined the nodes' half of that code to control's.

## The invariants

1. **Timestamps never fall**, in a partition or in the cluster's clock, whatever is set.
2. **No wall clock moves the clock** by more than 0.5 ms a second, except when it starts or an operator sets it.
3. **It starts from wall clocks only if nobody has it:** most nodes have been heard, none has timed the time since, and no unheard node could move the median. That is founding, the upgrade, and a reboot of every machine. It starts no earlier than most nodes saved it, and at most 180 days later.
4. **A minority can't move it**, by wall clocks, monotonic clocks or sleep. Control is such a minority.
5. **With right clocks it is exact**, whatever is restarted and however late messages are.
6. **A date is a timestamp less a lead of whole seconds**, which all tables share. So one second cuts every table at one timestamp, and transactions stay whole.
7. **A timestamp that didn't come from the clock is in the log as such before its write is.** No restore ends among those.
8. **While most wall clocks are 0.9 s or more from its date, nobody can tell who is right.** A restore to a time that this could affect waits. Only an operator ends that in the wall clocks' favour, and those seconds are then refused. No reboot ends it.

## How it works

Package [`clusterclock`](../internal/rpc/clusterclock/doc.go) has the clock. Each node carries it on its monotonic clock, and saves it with the boot's ID. Control keeps none, and tells each node between which bounds the median lies. A report echoes control's last answer, which bounds its delay, so the bounds are proofs. A node that first gets the clock takes its own wall clock if that lies within them, which makes invariant 5 hold. Later it creeps at 0.25 ms a second if it is just outside them, and jumps if it is far outside for 2 s.

A leader goes by its own copy, or by its group's majority if that is later, as after a sleep. If the majority has none, it guesses, from any member's copy or else from wall clocks, so that streams' dates are right in an ordinary power cut. It logs that first. When the clock comes and every guess was within 50 ms, it withdraws the note. Otherwise the seconds from the partition's last timestamp to the next round are refused.

`trust-clocks` moves the clock forward by under a second and adds to the lead, or takes from the lead and moves it forward. Nodes keep the settings, and the manifest notes the last that it has applied. A window's doubt lasts until all its leaders have answered a round by the new setting.

## Options

All but the first were only reasoned.

| option | why not |
|---|---|
| Date by the date that expiry remembers (the review's trial, about 15 lines) | It passed all six scripts. But the first writes were dated 1970, it is late by the outage after every power cut, and it needs routers. "Keep the later date" also runs at the rate of the fastest machine. |
| Judge by the median node, and keep the detectors | It ends four of the six, and is a seventh patch. |
| Control holds the clock | One machine's sleep or bad slew would move every date. |
| Take the median of the reports as it is | It is late by their delay, and that adds up as it goes round. After a pause it is late by seconds. |
| Give a write without a clock the last timestamp plus one | No wall clock could then cause a lead. But after an ordinary power cut, stream records would have dates from before it, and `AT_TIMESTAMP` would pass them. |
| Hold such writes until the clock comes | Partitions serve without control, and must go on doing so. |
| Follow the wall clocks once they have differed for some minutes | If they are the wrong ones, and slow, that gives up good history, and dates new writes into seconds that have passed. It is the old guess again. |
| No lead: step the clock back, and refuse until it has caught up | Far fewer edges, but a boot with the hardware clock in local time would stop recovery for hours. |
| Give the disputed seconds the new lead, and keep them | Rows are thinned by the second, so they would be off by the fraction. |
| Refuse the whole stretch whenever the clock is set | A step of 2 s would cost a month. So that is done only within an hour of a start, which is when a time server first steps a clock. |
| Let streams show the corrected date | It would fall within a shard. So an existing table's dates stand still, and a new table's are right. |

## What the trials found

[`lab/clocks`](../internal/lab/clocks/clocks.go) runs the real code on 3 to 9 simulated machines, from seeds. The shipper's stories run on six of them, and allow no error in a restore.

- **Control that sleeps** kept votes that were late by the sleep. Two of three nodes that had just rebooted took them, and were 43 s late. Control now drops its votes when a node has seen more time pass than it has, and gives no bounds to a node that it hasn't answered before. A message that takes as long as the sleep can still hide it: in 1 seed of 1,220, a rebooted node was then 68 ms late. Without sleeps, 2,000 seeds with delays of up to 4 s stayed within 20 µs.
- **A start that is ahead skips seconds**, in which writes are then made. The first version doubted only from the date at which the operator spoke, and offered those seconds with the table as it was before the power cut.
- **A dispute first gave `InvalidRestoreTimeException`.** The outside checker, without its excuses, called that a broken promise when most clocks were 9 s fast for a moment. It is a 503 now, since it passes.
- With one machine's clocks running 8% fast or slow, control's included, the others stayed within 6 ms, and that one within 0.6 s.

On real processes, the review's six scripts hold, and refuse no second. `every_machine_loses_its_uptime.py` reboots six nodes into time namespaces. With right clocks that cost no second. With clocks ten minutes fast, new seconds were restorable within 2 s of `trust-clocks`. `a_lead_outlasts_an_upgrade.py` rolls from 0.5 in both orders while timestamps lead by 25 s.

An independent check then found no wrong date under faults, but eight bugs at the design's edges ([D1201](bugs/d1201-trust-clocks-cuts-a-deleted-tables-end.md) to [H1208](bugs/h1208-two-clocks-and-no-third.md), which is open). Two came from treating "latest" as a date, and three from needing a majority where release 0.5 had guessed.

## What it costs, and what is left

- After a time server has stepped most clocks by a second or more, or all machines have slept, an operator must run `trust-clocks`. Release 0.5 followed by itself. That needs level 6.
- An error that most clocks share at a start, and keep for over an hour, stays in those writes' dates. So does one that is slewed into most machines. A step of under 0.9 s takes up to an hour to follow.
- While control is down, nothing corrects a leader whose monotonic clock gains. Without NTP that is a few seconds a day.
- If a whole group reboots, most of it with fast clocks, and writes before control answers, its guesses lead the clock ([H1200](bugs/h1200-a-guess-that-was-ahead.md)). The table has no new restorable time until that has passed. The same holds for a lead that 0.5 left. `status` says until when.
- Nodes of 0.5 date by wall clocks until they are upgraded. What they log is still honoured, but without the excuse for clocks that are apart.
