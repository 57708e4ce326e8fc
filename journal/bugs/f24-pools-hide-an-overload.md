# F24: a table over its budget served slowly, because its clients' pools hid the overload

**How it showed.** Game servers with pools of 50 connections held a table at three times its budget, with no hot key. What was served had a p99 of 78 to 99 ms, and at `8412c88` it had 3 to 9.
The smaller the pools, the worse: with five servers and a budget of 500, `bench neighbour --preset over-budget` gave 1.9 s.

**Cause.** A limit refuses at once when its queue *stands*, and the quick test for that was that the queue kept growing. `235fba69` lengthened that test from 0.2 s to 0.5 s, to spare bystanders as a crowd arrives.
But a queue can hold only as many requests as its clients have connections. Once the pools are full, clients send only as fast as they are answered. The queue stops growing, and the demand looks equal to the budget.
So the limit waited for its slow test, of 3 s, while the excess piled up inside the game servers, in front of their other tables' requests too.

The simulation had no pools, and so couldn't show it. With them (`Scenario.GameServers`) the wait was 2 s, and undoing that one constant removed it. Pools small enough to leave each leader under 64 requests had the wait with either value.

**Fix.** A queue also stands if, after half a second, it isn't draining and nothing is relieving it ([`pressure.go`](../../internal/fairness/admission/pressure.go)).

- It isn't draining if it is as long as at each of the last three looks.
- A short queue takes longer: it must have held as much waiting in all as 64 requests do in half a second.
- It is being relieved if the limit has refused a hot key since the queue formed, or over two fifths of those who found no room.

## What we tried

The first figure is bystanders' refusals in the scorecard's ten slow shapes, on three seeds. The second is whether four shapes of pools were served promptly from 2 s into the overload.

| a queue stands if it isn't draining, and | refused (821 before) | pools |
|---|--:|---|
| nothing else | 1,173 | those tried were mended |
| it holds over 64 | 910 | small pools still waited |
| most who wait have no evidence against them | 1,054 | mostly mended |
| the same, and it isn't growing either | 1,056 | most still waited |
| the same, but only after 1.2 s | 943 | about half |
| the limit has refused nothing for a second | 816 | those whose players return within seconds still waited |
| the limit has refused no hot key | 977 | mended |
| **no hot key, and under two fifths of all** | see below | mended |

With three tenths in place of two fifths, one shape of pools still waited. With 45%, `slow500` refused 77 for 47. So that constant lies in a narrow range, and was chosen on those seeds.

**Wrong guess.** We expected a flat queue to be the mark of a pool. But a crowd's queue of ordinary requests is flat too, as its keys turn suspect. And once one leader refuses, the pools' connections move to the others, whose queues then grow.

**On six fresh seeds** of all 35 shapes, with the fix of [F23](f23-demand-in-pulses.md), 2,704 of 814,295 bystanders' requests were refused, for 2,739 before, and 7,567 waited over a second, for 8,063. `stalling` refused 17 for 10, and `ticks10` 87 for 83.
On real processes, the run above went from a p99 of 1,930 ms to 12.8, beside 7.8 in the calm. That is one run of each on a busy machine.

**What is left.** An overload's first second is still slow, where it was 0.2 s at `8412c88`. For that long it can't be told from a crowd of slow keys.

**Test.** `TestATableThatPoolsHoldOverItsBudgetServesAtItsUsualSpeed`.
