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
- A process follows a jump of its clock only as far as the other role had said *before* the jump. That lets clocks which started wrong be corrected.

| option (reasoned) | why not |
|---|---|
| Only ignore jumps, in each node | Nodes that restart while the clocks are wrong never saw a jump. |
| Believe a jump if control and the routers agree | A bad time server usually serves them too. |
| Control's clock as the witness | One wrong clock would then stop all expiry. It only breaks a tie among routers. |
| Keep the date in each partition's log, and advance it by the partition's clock | That clock stops in every outage, and nothing could say when it may catch up. |
| Believe a jump once it has lasted for some hours | A wrong time can last too, and an item may be late but never early. |

## What else goes by the date

Read, and not changed: request IDs are forgotten by the partition's monotonic clock alone, and the wall clock can only make a write be rejected. Tokens and leases are monotonic. Backups and keys don't expire.
Control's history of refusals drops minutes that seem 25 to 50 hours old, so a jump of that size still shortens it. It holds no client's data.

## The cost

- Nothing expires for about 4 s after a cluster starts. Nothing expires in a group whose nodes have mostly restarted while control, every router or half of the nodes are down.
- If all clocks started behind and are stepped forward, or all machines sleep, that looks just like a bad time server. Items expire late by the step until the nodes and routers are restarted. Nodes log this, if it is over a minute.
- Items are as late as most routers' clocks are slow.
- Pings, reports and routers' calls to control carry one more date.

**What can't be told:** most nodes and most routers that all start with the same wrong time, or one role that starts with it while the other jumps to it later. Items then expire early, as before.

## The tests

`TestAJumpOfTheNodesClocksDeletesNoItem`, `TestAnItemStillExpiresAfterTheNodesClocksHaveJumped` and `TestNodesThatRestartWithWrongClocksDeleteOnlyWhatIsDue` run on real processes.
`TestNoJumpMakesTheDateEarlyOrLeavesItLate` tries eight orders of jumps and restarts, each with four sizes, on a fake clock.
