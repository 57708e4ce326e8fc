# F17: beside a router that keeps stalling, a crowd keeps bystanders waiting for seconds

**Open.** No answer is wrong. Requests wait for 2 to 3 s, though they come through sound routers.

**How it showed.** A tester who was attacking the fixes of [F9](bug-f9-bystanders-that-wait.md) paused one router of three for 0.7 s in every 1.7 s, on real processes. 500 writes a second then fell on 250 keys, in a table with a budget of 200.
Of about 2,450 attempts by bystanders through the other two routers, 874 and 834 waited for over a second in two seeds, the longest for 4.8 s. In one run without the pauses 147 did.

An earlier build (`bee05a1`) had 337 and 605, and 19 without the pauses. So the bug is older than those fixes. The build that did worse held a change that has [since been undone](bug-f9-bystanders-that-wait.md#a-players-retry-waited-twice), and real processes have not been run again.

**Cause.** A queue for tokens that keeps growing [stands](../docs/fairness.md), and its excess is then refused at once. A backlog is exempt, since it drains by itself.
But one waiting request that its router held for over 30 ms counts as a backlog for the whole table ([`Table.serve`](../internal/fairness/admission/waiting.go)), and every line then forgets how long it has been growing.
A router that keeps stalling keeps such requests in the queue. So no line stands, and the queue grows until its requests' time is up.

The tester reasoned this. A throwaway patch that took the exemption away confirmed it. These are sums of 16 simulated seeds, with about 8,500 writes by bystanders through the sound routers:

| | waited over a second | refused | longest wait |
|---|--:|--:|--:|
| no stalls | 134 | 443 | 1.4 s |
| stalls | 3,283 | 27 | 3.5 s |
| stalls, and no exemption | 138 | 510 | 1.9 s |

**Why that is no fix.** It trades waits for refusals. With 150 keys it got 160 bystanders refused, where the stalls alone get none refused. The backlog of a real outage also needs the exemption (reasoned).
A fix might leave only the late requests out of a line's count. That was not tried, and would probably make the same trade.

The first row is a fault too: with no stalls, such a crowd gets one bystander in twenty refused. Its keys come so seldom that they take seconds to be found (reasoned), as in [F10](bug-f10-hot-keys-wait.md).

**Wrong guesses.** It is not mainly the rule that asks for more evidence in an outage's wake: without that, 821 waited on real processes.
Admission alone didn't show it, with a third of the requests held in the same rhythm: the longest wait was 99 ms. Why not was not traced.

**Tests.** `TestARouterThatKeepsStallingKeepsNoOtherRoutersBystandersWaiting` is marked as expected to fail. `TestFewBystandersWaitBesideACrowdThatOverloadsTheBudget` is its control, without the stalls. Both limit only the waits.
