# Runs of the independent check

[docs/promises.md](../docs/promises.md) has the latest results. This is how they came about, and what came before.

## At a6e4dc9

The machine was shared, with a load of 30 to 60 on 32 cores. Tortures ran with `--duration 1s`, which is each fault once, but for these:

| seed | flags |
|---|---|
| 1903 | `--ceiling 60 --faults outage-longer-than-an-id` |
| 1904 | `--duration 180s`, and the faults marked `keepsMajority` |
| 2902 | `--duration 150s --faults pause-leader-and-router,last-copy-crashes,forgetful-majority,power-cut` |
| 2906 | `--cluster cluster.json --calm 40s --duration 280s` |

### What the check lacked

- **Backups were in no history**, and met faults in one test, with eight counters. The promise is just that of a slow strong read, so each key of a restored backup is now recorded as one, and Porcupine needed no change.
- **Rotation met no fault and no hot key.** It is now a fault of its own, in which a leader misses the middle step.
- **Any fault excused a throttled bystander.** A client can't see whether a partition has a majority, so the fault says whether it could cost one, and counts as if it could while any node isn't ready.
  That is coarser than the promise: the excuse covers all partitions, and 5 s more. By the letter the store misses it. Those that are throttled have waited 2.5 s or more, and are refused by a leader,
  so we infer that the majority is back by then, and that the queue is more than the tokens.

### A test that overloaded nothing

The long suite was run twice. With seed 1905 it passed 70 tests and failed `TestOverloadCausesNoElectionAndEndsWithTheStorm`, which wants some requests refused: all 9,153 were served.
The test took one request's latency for its cost, and sent five in that time. That was no longer an overload, and at its light size it had been passing without one.

Our first guess was that long jobs now run on several cores. With one runner for them, all were still served. The test now measures the rate at which a busy leader answers, and sends five times that.
The excess was then refused as `hot-key`, as four keys should be, and not as `busy`. So the test takes either, and at full size it also wants every ordinary key served.

### Other fault tests that had changed

| test | finding |
|---|---|
| the router's and dispatch's storms, and writes in doubt | The old ones wanted a hot key held for seconds, which the interface now forbids. The new ones bound its wait, and count what is held exactly. Joining copies has gone, with its tests. |
| `TestABacklogShutsOutNoKey` | Its bound on steady keys had been dropped, and they get 62 where 23 was allowed. That is right, since they are ordinary keys, but nothing bounded it. It now wants half, to a tenth. |
| control, with one member dead and another's disk lost | **The old test was right of the old design**, which dropped the dead member and needed no operator. The new one wants silence until one command. Only one disk is intact, so no promise is broken, but it is less service. |
| tests that restart a member and expect it to wait | They now drop its mark, which is what every restart used to be. Half of the torture's kills do, and all its power cuts. |
| the simulation's minting | Stricter: the excuse for a firewall has gone. |
| its stalled jobs, and its probe in a total outage | Both exceptions are to faults that didn't exist before. |
| its machines that stay down | It has two excuses, and both are real gaps in promise 8, which the promises list. It now counts the probes that it excuses. |
| old disks below their floor, missed splits, a new leader's hot key, the partition tests' merge | Only the setting has changed, and not what is asserted. |
| pings in the calm | An exact count still, of twice as many. |
| followers of a build without rounds | Rightly deleted: such a build is turned away by its version. |
| the ceiling of a table that shares reads | A client can't count the leader's reads, so another test does. |
| `bench failover`'s verdicts | "Met" now needs the whole interval under the limit. But a ratio over it can be "not enough data", which must not be read as a pass. |
| the siege of unread responses | As strict: the same 200 responses and the same assertion, on keys that aren't refused as hot. |
| a large rebuild, skipped under the race detector | Unchanged without it. With it, this is less coverage, and nothing replaces it. |
| the race detector's four cores a cluster | No limit has changed. But it steps around the lateness below, and doesn't mend it. |

### Two runs that were late

Two tortures of builds shortly before, on a machine with a load above 100, had 118 and 163 answers that took over 5 s, and up to 6.0 and 7.0 s.

The load's generator was not stalled: it never paused for more than 77 ms, and some answers took 10 to 50 ms throughout. Most of the time went behind the routers.
In the first run the answers pile up at 4.25 s, just past a router's own limit. In both, the median refusal of a hot key took 2 to 4 s, in the second before any fault.
The links between members pass through relays in the clients' process, so this doesn't tell starved nodes from starved relays.

The rest is outside a router's clock. In the first run there is a second pile, one second after the first, and the machine had counted 12,495 overflows of listen queues, by all its programs.
So we suspect connections that had to be tried again, because a starved router accepted too slowly. That is not shown. Histories now record how long each attempt waited for its connection.

### The clients froze

The first run on separate machines had 4,285 answers that took up to 7.9 s, all at the last power loss, through every router and on open connections. It looked like the store's fault.
But the clients had sent next to nothing for those seconds either. Their silences of over 0.2 s came after 310,390, 388,106, 606,892, 948,757 and 1,186,260 attempts,
and Go regrows a slice of them at 606,890, 948,754 and 1,186,171, the last time by copying 244 MB. The record now grows in chunks. The same seed and faults were then run once more, with no violation.
The first run had 929,339 operations, 11 bystanders throttled, and no other violation. This doesn't explain the two late runs above, whose clients never paused.

### Four seeds

| seed | what broke | cause |
|---|---|---|
| 731882 | No write to the probe's key for 1.76 s, around a one-way cut. | Writes had been waiting at the leader for half a second before the cut, and the first at the next leader waited 0.6 s. Not traced further, and not mended. |
| 7000731258 | A replica needed another snapshot 0.58 s after one. | Not traced, and not mended. The second was lost on its way, and the third arrived. |
| 7000731125, 7000731441 | A learner's bytes differed from its leader's. | The check's own: a move had begun after the cluster was found whole, and the learner's snapshot was still on its way. It now waits for that, and both pass. |

## At 28ead10

All of commit 28ead10, and each run made once. **There was no violation**: in 4.3 million operations on real processes, or in 10,000 seeds of the simulation.
Some bystanders were [throttled during faults](../docs/promises.md#where-the-promises-stop), which the check counts but allows.

Counts repeat only roughly, since on real processes a seed fixes the faults and requests but not their timing.

### On one machine

The long end-to-end suite passed all 42 tests, with 1,686,220 operations. Here are its largest, and one more torture,
with `--faults pause-leader-and-router,last-copy-crashes,forgetful-majority --duration 150s`.

| test | faults | operations | splits, replicas moved | most of a budget | violations |
|---|---|---|---|---|---|
| torture, seed 3264964404 | each of the 26 kinds once | 289,730 | 46, 255 | 99.9% | 0 |
| splits under 5,010 writes a second | none | 120,123 | 49, 0 | 50.6% | 0 |
| the leader fails during splits and moves | 30 kills, 30 pauses | 122,716 | 60, 304 | 9.1% | 0 |
| one key at ten times the ceiling, for 2 minutes | none | 676,432 | 2, 0 | 51.1% | 0 |
| the other torture, seed 71552789 | 9, 9 and 8 of those three | 387,662 | 53, 419 | 92.9% | 0 |

The 26 kinds are seven of kills, a rolling restart, two of pauses, six of cuts, a storm in which those overlap, seven of old or empty
disks on nodes, and two on control. In the first torture 8,172 writes were replayed, and 191 were left undecided.

Upgrades from 1091ebf and from a707217, and back, refused nothing. All 62 one-off checks passed.

The simulation (`go test ./internal/lab/sim -run Seeds -seeds 10000 -timeout 40m -v`) made 76 million attempts, under 206,762 faults of 18 kinds and over 9,000 of each,
with 59,350 splits and 46,572 moves. The most that it used of a budget was 105.6%. Its authors had used these seeds to find bugs, so they are not a fresh sample. They then ran 500,001 to 520,000, which passed too, at 106.0%.

### On separate machines

Six virtual machines of two cores ran a node each, in three zones with no added delay, and three of them control too. One more ran three routers, and one the clients.
`heatsink-lab torture --cluster cluster.json` loads and checks such a cluster, while you inflict the faults by your own means. It can't see them, so it
excuses bystanders' refusals for all of the run but the first `--calm`. A power loss dropped unsynced writes.
A disk, with its node's and its control's folders, was wiped or put back only once `heatsink status --check` had passed.

| run | faults | operations | splits, replicas moved | most of a budget | violations |
|---|---|---|---|---|---|
| 170 s, seed 128857195, all of it `--calm` | none for a minute, then 15 jumps of clocks. The routers': 10 minutes ahead, back by 20, and 50 years each way. The three control machines', wrong at once by an hour, 400 days and 50 years. One node's, and then all six, by 50 years. A control machine's and the routers', 10 years in opposite ways | 436,049 | 81, 763 | 105.2% | 0 |
| 335 s, seed 984594441 | power loss of one machine (6: one with an old copy put back, one wiped, one while another's disk was full, one while all were) and of all six (4: one with an old copy, one 4 s after that restart, one with a disk wiped); cuts (4: a zone, two of one machine and one way, all zones apart); a pause; a slow disk; 5% packet loss; a disk filled to the last byte for 18 s, and all six for 22 s | 841,960 | 148, 792 | 105.3% | 0 |
| 140 s, seed 2858294524, `--routers-fail` | power loss of the routers (1) and of one machine (1), each starting again 50 years wrong; all of control paused while the routers' clock jumped three times; power loss of all six while their disks were slow (1), and of all six and the routers, with a copy seven minutes old put back (1) | 355,028 | 61, 312 | 103.8% | 0 |
| 160 s, seed 1233039517 | power loss of all six (5) and of one machine (3: it was wiped after the first, and was being refilled in the others). Before seven of those, nodes were frozen just as they installed a snapshot of over 256 KB: 19 times in all | 394,516 | 72, 210 | 104.2% | 0 |

No process exited by itself, and each run ended with every partition healthy. The slowest answer took 4.5 s, of the 5 allowed.

- The first run excused nothing, so it checks promise 6. None of its bystanders' 103,317 attempts was refused.
- In the second, writes stopped for about as long as all zones were apart, and as all disks were full. Many were also refused while one disk was full and another machine was down.
- In the third, the longest that a table took no write was 3.5 s, when everything lost power.
- For large snapshots, the second and fourth had one more table, in partitions of about 5 MB with items of up to 150 KB. Each key had one client, which knew the only right answer to every read, condition and replay,
  and to a last scan. All 216,733 were right, while 235 replicas of over 256 KB moved. With a bug planted that drops items from large snapshots, that client found 61 wrong.
  It is a script that isn't in this repository, and nor are the one-off checks.

### Planted bugs, then

`e2e/planted/run.sh` builds each of [the bugs](../e2e/planted) into a copy of the code, and runs both tests against it.
It counts only violations of the promise that the bug should break. At commit 97a5a0c, with torture's seed 1:

| bug | breaks | the simulation's 200 default seeds that caught it | `heatsink-lab torture` with | its violations |
|---|---|--:|---|--:|
| an acknowledgement before the sync | a write is lost | 24 | `--faults last-copy-crashes --duration 90s` | **0: missed** on a disk in memory; 2 on a real one |
| the same, with a fault added for it since | | | `--faults last-copy-is-unsynced --duration 30s` | 194, 382 and 184, in memory |
| a read without confirmation | linearizability | 24 | `--faults pause-leader-and-router --duration 60s` | 190 |
| request IDs left behind by a split | at most once | 102 | each fault once | 801 |
| a rolled-back disk that votes | a write is lost | 23 | each fault once | 18 |
| a token minted twice | the budget | 154 | each fault once | 2 |
| a merge that doesn't wait for the freeze, at 3c980f8 | a write is lost | 28 of the first 60 | each fault once | 35 |
| a strong read that joins a shared one under way, at 0989561 | linearizability | 30, of those that share reads | `--faults pause-leader-and-router --duration 90s` | 5 |

The first two need a narrow race, so they get the fault that is aimed at them: one round of all the faults has missed the second.
At the older commit cf6db6a, two power losses of all on separate machines caught the first bug too.

## The race detector's suite

With the end-to-end tests in seven packages, 14 clusters ran under the race detector on 16 busy cores, and most broke "answered in 5 s". None gave a wrong answer.
CI now gives each cluster four cores. Two tests still failed. The siege of unread responses read one key, and 93 of its 200 reads were refused as hot, so there was no siege; it now reads 200 keys.
The rebuild under 8 MB/s of writes failed three times of three, with its routers' cores full and a tenth of the writes served. It is skipped under the race detector, and runs unchanged otherwise.
That the snapshot never finished under that overload is a weakness that we haven't traced.

## On two cores

At `4371dbf`, `go test ./...` on two cores of a busy machine kept every end-to-end package under five minutes, but `TestTorture` failed in two of its cases (seeds 1911156700 and 3525305201):
thousands of answers came after 5 s, and three bystanders were refused. No answer was wrong. Another package's cluster was sharing those cores. This is not fixed, and was not run again.
