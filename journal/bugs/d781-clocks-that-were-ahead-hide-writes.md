# D781: after clocks had been ahead, restores lacked every later write

**Found by** an independent tester, with `e2e/scripts/recovery/clocks_that_were_ahead_hide_writes.py`.

Timestamps never fall, and each round of shipping dates every partition. The nodes' clocks were a day ahead for 4 s. For the next day every second was then said to be restorable, but a restore to it held the table as it was when the clocks jumped. The clocks were right by then, `heatsink status` was healthy, and no alert fired, since the rounds were whole and the latest time was not behind.

## The first fix

A partition told control when its clock led its members' by over 15 minutes, which is as much as routers allow a signature. The window then recorded a span, from its last whole round to that clock, whose seconds couldn't be restored or exported. The lag counts from the span's start, so the alert fires, and `heatsink status` gives the cause and the end.

Clocks that are slow now look the same to a partition, and machines that boot in 1970 must not hide a month of good seconds. So the partition said nothing if its clocks were behind a date that has surely passed. And control believed it only if the table's clocks had leaped by at least half that much, against the time that it had measured.

| option | why not |
|---|---|
| End the window | The history is whole. And it would be ended again each round, with a new base each time. |
| A smaller tolerance | Machines whose clocks stay two minutes apart would have no recovery at all, and not one that is two minutes off. |
| Let commit times fall | An item's later write would be restored without the rest of a transaction that came before it. |
| Map each second to a timestamp, with the cluster's lead | It would keep those seconds restorable. But every node would have to date by that lead, and all tables would have to share it. It was [tried later](#restorable-again). |

That left a lead of under 15 minutes, and a window that ended while clocks were ahead. Reading for the second fix found four more:

- A lead that came and went between two rounds, or while the store or control was down, was never seen.
- Clocks that were ahead from the start had made no leap, so they were taken for slow once they were put right.
- Until the next round, the last manifest offered its false end.
- The converse. A quiet partition's timestamps lag by up to a round, so after clocks fell its writes were dated into seconds that had passed. A restore held later writes.

## The second fix

**A second is refused if the nodes' clocks showed it while the table's timestamps were already beyond it.** Two observers apply that.

Each replica compares its timestamps with its members' clocks once a second, and a leader logs any lead of over 3 s. The state keeps that until a manifest has it, so no outage or restart loses it. It logs a fall of the date too.

Control keeps the span of the nodes' clocks in the manifest, and compares each reading with the last, by measured time. That covers the windows that have ended. It does so again for each caller, so an old manifest offers nothing false. A lead that is no more than the distance between the clocks is their own error, which transactions carry from fast nodes to slow ones. So clocks that stay minutes apart cost nothing.

**Nothing can tell clocks that were put right from clocks that have turned slow.** A cluster that starts an hour fast and is corrected sees just what one sees that starts right and loses an hour. The first fix guessed by leaps, and so gave wrong answers in the first case. Now both lose the seconds that were shown twice, and the round in which the clocks fell. The seconds that are about to be shown are refused too, and come back if the clocks leap over them. A boot in 1970 costs only that round.

| option | why not |
|---|---|
| Only control looks | It is blind while it is down, and between rounds. |
| Only compare each write's timestamp with its date | A write that was dated ahead agrees with its date. If none follows, nothing shows. |
| Keep what a node has seen in its memory | A restart during an outage of the store would lose it. |
| Give back the seconds that were shown twice, once clocks leap forward again | A time server that is wrong, right and wrong again looks the same. |

The bound of 4 s is the 3 s and the second between two looks. While control is away, reports wait for it, looks are up to 4 s apart, and the agreed date that times the absence may be 5 s off.

## Restorable again

**This part was built, and taken out again.** It is `experiments/backups/smear.patch`, and the wait is [D880](d880-no-restorable-time-until-a-lead-has-passed.md).

Refusing is right, but after a lead of 100 days a table had no new restorable time for 100 days, and `restore-all --at latest` went back to before the jump. So if the lead is over an hour, control ends every window, and gives the next ones a *smear*: a timestamp is then halfway between the date and a fixed later one, at which the two meet. It starts above all timestamps, and still tells the date. A restore to a second goes to the second of timestamps that stands for it, which is the same in every table. So transactions stay whole, whatever the clocks do.

| option | why not |
|---|---|
| Add a constant to every date | Each second would be exact, but streams' dates would stay ahead for good. |
| Smear only the tables that lead | A transaction between one of those and another would be cut at two timestamps. |
| Change the smear within a window | It would save the bases. But each partition takes it up at its own moment, and control would have to track which seconds all had. A window's first command already does that. |
| A quick tick of all partitions each round, as one restorable second | One second a minute, and a list of them to keep. |

These were reasoned, and only the smear was built. It costs every table a base and a gap until that is made. Changes are thinned by the second of their timestamps, so every other second is rounded down to the one before. And all these tables' streams are dated ahead, by less and less, for twice the lead.

Slow clocks must not begin one, or new writes would be given seconds that have passed. So the clocks must be within 10 s of the agreed date, which no jump moves, and that must not have fallen. A cluster whose clocks were ahead when it first agreed on a date therefore gets no smear, and waits.

A review took it out, since it gave wrong answers while every clock was right, where there had been refusals. A restore to every other second lacked a second of writes. And after a lead of a day, a table that was made later had a stream record dated 86,396 s ahead, against 0 s without the smear. Both could be mended, by turning timestamps into dates as rows are shipped and read. But a stream's records from before and after a smear would need different rules, and none of it had met faults, splits or the simulation.

**Tests.** `control/backups/shipping_clocks_test.go` writes once a second through stories of wrong clocks, and judges every second that is offered. `TestAPartitionKeepsEachLeadOfItsTimestampsUntilAManifestHasIt` has the partition's part. The script now has a lead of 12 s and a window that ends. Both gave wrong restores before the second fix. The simulation has the partitions' part, but gives control no clocks.

These detectors, and their tests, have since given way to [one clock for writes](../one-clock-for-writes.md).
