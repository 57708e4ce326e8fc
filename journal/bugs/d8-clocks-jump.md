# D8: a jump of the nodes' clocks deleted live items, or kept expired ones for ever

## How it showed

Every node's clock was stepped 30 days ahead for 10 s, as by a bad time server, and an item with a week to live was gone. After a step of 50 years the item stayed,
since a date over five years old means "never", but the entry by which it would be found was dropped, so it never expired.

## The cause

Time to live went by the best guess at the date, which is [what most nodes say](../clocks.md). Each node saw its own clock jump, and was then outvoted by the others, which had jumped too.
A best guess suits a signature, whose sender can try again. A deletion needs a lower bound.

## The fix

There is now a second date, which has surely passed ([`passed.go`](../../internal/sys/clock/passed.go)), and only that expires items.

- Each node and router carries the date that it started with forward on its monotonic clock, and tells control.
- Control takes the latest date that most nodes have reached, and the same for routers. Nodes go by the earlier of the two, or by their own reading if that is earlier still.
- A leader uses the date that a majority of its group has. So a change of leader changes nothing, and a node that has restarted knows no date until control tells it.
- A process follows a jump of its clock only as far as the other role had said *before* the jump. That lets clocks which started wrong be corrected. Once the other role has agreed with it, it holds that role to its word.

| option (reasoned) | why not |
|---|---|
| Only ignore jumps, in each node | Nodes that restart while the clocks are wrong never saw a jump. |
| Believe a jump if control and the routers agree | A bad time server usually serves them too. |
| Control's clock as the witness | One wrong clock would then stop all expiry. It only breaks a tie among routers. |
| Keep the date in each partition's log, and advance it by the partition's clock | That clock stops in every outage, and nothing could say when it may catch up. |
| Believe a jump once it has lasted for some hours | A wrong time can last too, and an item may be late but never early. |

## What else goes by the date

Read, and not changed: request IDs are forgotten by the partition's monotonic clock alone, and the wall clock can only make a write be rejected. Tokens and leases are monotonic. Backups and keys don't expire.
Control's history of refusals drops minutes that seem 25 to 50 hours old, so a jump of that size still shortens it, if control's own clock jumps too. It holds no client's data.

## The cost

- Nothing expires for about 4 s after a cluster starts. Nothing expires in a group whose nodes have mostly restarted while control, every router or half of the nodes are down.
- If all clocks started behind and are stepped forward, or all machines sleep, that looks just like a bad time server. Items expire late by the step until the whole cluster is stopped and [told to forget its date](../../docs/operations.md). That includes a laptop that sleeps under `dev`, where a restart of `dev` is enough. Nodes log this, if it is over a minute.
- Items are as late as most routers' clocks are slow.
- Pings, reports and routers' calls to control carry one more date.

## What a second look found

| hole | fix | test |
|---|---|---|
| The five-year rule went by the date that has surely passed, which may be years late: a lone router with a wrong clock is enough. An item dated six years ago, meaning "never", was then deleted. The first fix had caused this. | An item that is too old by the best guess is kept, and so is its entry, until both dates agree. | `TestAWrongDateNeitherDeletesWhatIsTooOldNorForgetsWhatIsDue` |
| A wrong time that reached one role by a restart, and the other by a later jump, was believed. A lone router's restart was enough for the first. | A witness that has agreed once isn't listened to again. | `TestNoJumpMakesTheDateEarlyOrLeavesItLate` |
| Control broke a tie between two routers with its wall clock, jumps included. | It uses a steady date too. | The same |
| Control's date followed the nodes' jump. A busy table that was deleted meanwhile [barred all dates up to it](d10-a-late-copy-of-a-write.md), so the next of its name would refuse every write for 41 minutes. A jump back would set the bar too low. | Control keeps a clock that was right and hasn't moved, as a router does. | `TestControlsDateIgnoresWhicheverClocksHaveJumped` |

The bar on forgotten catalog calls holds (reasoned): a date that is ahead widens it only to signatures that have long expired.

## Restarts

The first fix left two holes. A process that restarted forgot the time before the jump, so a rolling restart under wrong clocks deleted items early. And a control process that was elected while the nodes were ahead took their date.

Once nodes and routers have agreed on the date, every process now remembers it, carries it forward on its monotonic clock, and tells control. Control takes what most of those that remember say, and hands it to those that have restarted.
The date that expires items is never later than that, so one node or router that lives through the trouble is enough. A clock that shows that date is not blamed for differing from the nodes', which mends control's date and [a router's](h24-a-right-clock-was-blamed.md).

The votes may move the remembered date on by less than 5 s at a time. It is made of messages that took time to arrive, and would otherwise stay late for good by the slowest start that the cluster ever had.

**The cost.** A rolling restart was how an operator said that a new time is right, and a test required that. Nothing tells it from a rolling restart under a wrong time, and an item may be late but never early.
So it now takes a stop of all processes at once. Reports and routers' calls carry one more date.

**A stop of every process**, with the clocks ahead, still deleted items early, though the machines had stayed up and their monotonic clocks knew better. It had been left so that operators had a way to say that a time is right.
But a restart for another reason, or a crash of everything on one machine, says no such thing. Each node now leaves the date, with the kernel's monotonic time, in a mark that is believed only until the next reboot.
It only ever caps the date, so a wrong one can't make an item expire earlier than it would without. The operator's way is now to delete those files during the stop, and the nodes' warning says so.
That costs one write to memory for each report, and a step more in the remedy.

Time asleep is not counted (reasoned). The kernel may take it from the machine's battery clock, which can be wrong, and an item may be late but never early.

## What no fix can reach

Take two clusters whose machines are all switched off at noon. One is switched on a minute later with its clocks a month ahead, and the other a month later with its clocks right. Their disks, clocks and messages are the same,
so they do the same. Either the first deletes early, or the second is a month late, and so is every cluster by the sum of all its outages. We first believed the clocks after a reboot of everything. [K7](k7-items-expire-early-if-most-machines.md) reversed that choice, and moved the date from its mark to the disk.

A step of under 5 s, followed by restarts, is believed too, since it looks like a delayed message.

## The tests

`TestAJumpOfTheNodesClocksDeletesNoItem`, `TestAnItemStillExpiresAfterTheNodesClocksHaveJumped` and `TestNodesThatRestartWithWrongClocksDeleteOnlyWhatIsDue` run on real processes.
`TestNoJumpMakesTheDateEarlyOrLeavesItLate` tries eleven orders of jumps and restarts, each with four sizes, on a fake clock.
For restarts: `TestNothingExpiresEarlyIfAllRestartWhileTheirClocksAreAhead`, `TestOneSurvivorKeepsTheDateFromBeingEarly`, `TestControlThatIsElectedWhileTheNodesAreAheadKeepsItsDate`,
`TestTheDateOutlivesAStopOfEveryProcess`, and on real processes `TestARollingRestartWithWrongClocksDeletesOnlyWhatIsDue` and `TestAStopOfEveryProcessWithWrongClocksDeletesOnlyWhatIsDue`.
