# The torture's clients queued for a lock, and the routers were blamed

`TestTorture` under the race detector passed on a quiet machine, and failed in all five parts in a run of CI. There were two causes.

1. **The test's clients shared locks.** Thousands of them queued for those, and that wait was recorded as a router's late answer. They now share none.
2. **The run had too few cores.** Its six were nearly full whenever the rest of the machine was busy. It now gets twelve.

No check, limit, rate or seed changed. All figures are rough: they come from a virtual machine of 32 cores that was busy with other work.
The failed run's own output was lost, so that it failed in the same way is an inference from its times, which match.

## How we knew

With all 32 cores in use, the unchanged test failed at once, with no steal and a quick disk. It broke "every request is answered in 5 s", between 1,925 and 63,758 times in a part. The full-size run broke it 152,094 times, and took 8 minutes in place of 5.

The history held attempts that were *done* after 12 to 17 s, although a client gives up after 10 s. So the time had gone inside the test's process.
A profile of its mutexes showed 82 hours of waiting in a run of 74 s, all in the one `http.Transport` that every client used.

A fault parks a thousand requests, and its end frees them together. Once a waiter has waited for 1 ms, Go's mutex is handed from one waiter to the next, and each must get a core before the next can.
The race detector probably makes that worse, since it sends half of the goroutines that are woken to the back of the run queue.
Some 750 requests a second got through, where the clients asked for about 1,500, so the queue never ended. The relays ran in the same process, so the cluster's network lagged too.

## What was tried

| change | cores | parts that passed | how the others failed |
|---|---|---|---|
| none | 6 | 0 of 10 | late answers by the thousand; once no recovery in 90 s |
| a pool of connections without a lock | under 3 | 0 of 1 | the queue moved to the record's mutex (249 hours), where it held back the load |
| and a record that nobody waits for | 2.4 to 3.8 | 0 of 4 | 437 to 14,362 bystanders refused; late answers too under 3.5 cores |
| the same | 6 | 4 of 6 | 5 bystanders refused in each, and no late answer. One of the two may have met the machine out of memory |
| and the relays in a process of their own | 6 | 10 of 10 | |
| the same | 10 | 10 of 10 | |

The last two rows flatter the change: the machine was 45% to 80% busy then, and nearly full for the others. A whole run took 270 s on six cores, and 230 s on ten.
The rows with under six cores were meant to have six. Jobs of the idle scheduling class took the rest: with the kernel's autogroups on, they did not yield to another shell's jobs.

Waiting for mutexes fell from 82 hours to 60 s. The clients now keep up their rate after a fault, so the test is harder on the store than it was.
Each attempt writes and reads on its own goroutine, with `net/http`'s parser but not its transport ([`connections.go`](../../internal/lab/workload/connections.go)). It also waits for the connection that it dialled, where the transport would have handed it any that came free.

## Why six cores were too few

CI had measured 3.9 busy cores. That is a mean over the start, the outages and the final checks, which are nearly idle. Under load on a full machine, the run kept 5.3 to 5.7 of its six cores busy.
A cluster that is so full works off an outage's backlog too slowly, and refuses as `busy` a few bystanders that have waited for 3 s. With half the cores it serves under a third of its usual rate, since refusals and their retries take the CPU. No run gave a wrong answer or showed a data race.

## Wrong guesses, and what was left alone

- **A slow disk.** With every sync 10 ms or 50 ms slower, the plain build passed 4 parts of 4, on three cores.
- **Waste.** The profile is flat. The race detector takes 38% and the kernel 26%. By process, nodes take 43%, routers 20%, the test 20% and control 17%. The test's polling of partitions takes 0.5%.
- **Excusing a slow machine.** The test could measure steal, or its own lateness, and record that as a fault. There was no steal, and its lateness came from its own locks and the store's own load, so such an excuse would have hidden this bug. It was not built.
- **Several transports**, each for some of the clients, would shorten the queues but keep them. This was only reasoned.

## An excuse that never expires

A bystander's refusal is excused if any item that has *ever* shared a transaction with it has no majority ([`placement.go`](../../internal/lab/torture/placement.go)). Soon that is true of every entrant and the prize pool, although a lock lasts for seconds.
We judged 23 parts again, with the excuse ending after 15 s and with no such excuse at all. They held 4,030 refusals of bystanders, and the number without an excuse was the same each way.
So it hid nothing there. But they had four nodes, where partitions mostly lose their majorities together, and the full size was not tried. It stays as it is, since a lock can rightly outlast such an outage, and so few runs can't show what limit is safe.
