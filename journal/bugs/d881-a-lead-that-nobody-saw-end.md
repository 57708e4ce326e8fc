# D881: if clocks were ahead just before a power cut, restores to the outage lacked writes

**Found by** reading [D781's fix](d781-clocks-that-were-ahead-hide-writes.md), which notices a lead only while clocks are right again and it lasts. `e2e/scripts/recovery/clocks_leap_before_a_power_cut.py` then showed it. Clocks leap 15 s between two rounds, 30 writes follow, and every process is down for 20 s. A second of the outage was offered, and its restore was wrong.

There were two causes.

**Nobody noted the leap.** Each replica now compares its group's date with its monotonic clock. A leader logs a leap of over 3 s, and the seconds from there to the next round are refused. Until it has logged that, it dates writes by the monotonic clock, so no crash can keep a write and lose the note. Reports that come late make the others' clocks seem slow, and their catching up must not pass for a leap. So the reference falls only as far as the replica's own clock does.

**Control cut the refusal short**, which the script showed by failing again. It allows a lead only as many seconds as have passed, so that a boot in 1970 doesn't cost all of them. But it times its own absence by the agreed date, which a young cluster lacks, and which stands still in a power cut. After an election it now allows as many as the clocks say, up to 35 days. The same flaw had hidden most of a lead that a partition did see end.

| option | why not |
|---|---|
| Control reads the clocks every second | It is down too. |
| A replica that has restarted doubts the round before | With right clocks it would refuse the seconds before each crash. |
| Compare with the date that has surely passed | That can step back, or stand still, with right clocks. |

**What no process can see.** If one starts with its clock ahead, it sees no leap. And if clocks stay ahead for rounds, until a power cut that outlasts the lead, they are never seen to be wrong. Writes then keep the dates that those clocks gave them.

**Tests.** `TestNoWriteIsDatedBeyondALeapOfTheClocksUntilTheLogHasThat`, `TestNeitherLateReportsNorOneWrongClockPassForALeap`, a story in `TestNoLeadOfTheClocksMakesARestoreWrong`, and the script.

These detectors, and their tests, have since given way to [one clock for writes](../one-clock-for-writes.md).
