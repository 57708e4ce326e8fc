# D8: a jump of the nodes' clocks deleted live items, or kept expired ones for ever

## How it showed

Every node's clock was stepped 30 days ahead for 10 s, as by a bad time server, and an item with a week to live was gone. After a step of 50 years the item stayed,
since a date over five years old means "never", but the entry by which it would be found was dropped, so it never expired.

## The cause

Time to live went by the best guess at the date, which is [what most nodes say](clocks.md). Each node saw its own clock jump, and was then outvoted by the others, which had jumped too.
A best guess suits a signature, whose sender can try again. A deletion needs a lower bound.

## The fix

There is now a second date, which has surely passed ([`passed.go`](../internal/sys/clock/passed.go)), and only that expires items.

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
- If all clocks started behind and are stepped forward, or all machines sleep, that looks just like a bad time server. Items expire late by the step until the nodes and routers are restarted. Nodes log this, if it is over a minute.
- Items are as late as most routers' clocks are slow.
- Pings, reports and routers' calls to control carry one more date.

## What a second look found

| hole | fix | test |
|---|---|---|
| The five-year rule went by the date that has surely passed, which may be years late: a lone router with a wrong clock is enough. An item dated six years ago, meaning "never", was then deleted. The first fix had caused this. | An item that is too old by the best guess is kept, and so is its entry, until both dates agree. | `TestAWrongDateNeitherDeletesWhatIsTooOldNorForgetsWhatIsDue` |
| A wrong time that reached one role by a restart, and the other by a later jump, was believed. A lone router's restart was enough for the first. | A witness that has agreed once isn't listened to again. | `TestNoJumpMakesTheDateEarlyOrLeavesItLate` |
| Control broke a tie between two routers with its wall clock, jumps included. | It uses a steady date too. | The same |
| Control's date followed the nodes' jump. A busy table that was deleted meanwhile [barred all dates up to it](bug-d10-a-late-copy-of-a-write.md), so the next of its name would refuse every write for 41 minutes. A jump back would set the bar too low. | Control keeps a clock that was right and hasn't moved, as a router does. | `TestControlsDateIgnoresWhicheverClocksHaveJumped` |

The bar on forgotten catalog calls holds (reasoned): a date that is ahead widens it only to signatures that have long expired.

## Still open

- Items expire early if most nodes and most routers have all *started* with the same wrong time, or if one role starts with it and the other jumps to it before the two have ever agreed.
  After a cold start nothing could tell that from an outage of that length. A rolling restart could be told, but it is also how an operator says that a new time is right. `TestNothingExpiresEarlyIfAllRestartWhileTheirClocksAreAhead` shows it.
- A control process that is elected while the nodes' clocks are wrong, or whose clock jumps with theirs, still takes their date for a deletion's. `TestControlThatIsElectedWhileTheNodesAreAheadKeepsItsDate` shows it.

## The tests

`TestAJumpOfTheNodesClocksDeletesNoItem`, `TestAnItemStillExpiresAfterTheNodesClocksHaveJumped` and `TestNodesThatRestartWithWrongClocksDeleteOnlyWhatIsDue` run on real processes.
`TestNoJumpMakesTheDateEarlyOrLeavesItLate` tries eleven orders of jumps and restarts, each with four sizes, on a fake clock.

## A router whose own clock had just been put right

The check of the promises found this on real processes, in the release before these fixes too. A router's clock jumped 30 days ahead and came back, and two seconds later every node's clock jumped as far.
That router rejected 114 sound signatures. It had not heard from control between the two changes, so it still blamed itself, and went by the nodes alone.

A clock that was wrong is now cleared if it agrees with what the cluster *last* said, carried forward: it is then the cluster that has moved. That costs nothing.
`TestAClockThatHasJustBeenPutRightIsKeptThoughTheClusterJumps` shows it.
