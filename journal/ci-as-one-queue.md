# CI as one queue

`.ci/run` took 45 minutes on 32 cores, and could fail by chance. Its steps ran in series. The full-size step ran all 207 tests on real processes two at a time, though only about 50 have a full size.
Each package linked its own program, and every run drew new seeds, so a change could be blamed for an old bug.

## What we tried

| option | what we found |
|---|---|
| Raise `-parallel` | With four tests on one core, 3 of 18 failed on deadlines and refusals. A starved node looks like a fault that the test didn't inflict. |
| One core for each light test | They kept 0.58 cores busy on average, where a sample had suggested 0.35. Seven of 215 failed, on cores that other work was also using. One core also gives a node one shard, so the least is now two. |
| Four cores for each raced or full-size test | Three of about 165 jobs failed: the full torture, merges at 5,000 requests a second, and a raced test with 20 KB items. All had saturated their cores, so they get eight. |
| **Cores by measurement** (chosen) | A test gets 1.6 times what it kept busy, rounded up to an even number. One that has not been measured gets 2, 4 or 8 by its part. The average hides peaks, so a line of `.ci/costs` can be raised by hand. |
| Longest first, skipping what doesn't fit | Only reasoned. Narrow jobs would take each core as it came free, and the torture would start last. A job may now pass a wider one only if that is not expected to delay it. |
| Simulations and linters at idle priority on the tests' spare cycles | Only reasoned. It would save about two minutes, but they would share caches and memory with tests that must not be slowed. |
| Deal the torture's faults among three clusters | Not needed. It takes under eight minutes, starts first, and keeps its unbroken sequence. |
| Note at run time which tests ask for the full size | Only reasoned. The longest jobs could then start only after the light ones. The runner follows names through the source instead, which can only err toward running a test twice. |

## What each change gains

These are calculated from the jobs' times, in core-minutes. A minute on 32 cores is 32 of them.

| change | saves |
|---|--:|
| Running at full size only the tests that have one | about 190 |
| Cores by measurement, in place of eight for each full-size test | about 110 |
| Racing the simulations only in `.ci/explore`: they have one goroutine, and the plain run plays the same seeds | about 40 |
| Not letting each raced process sleep for a second as it exits | about 12 |
| Moving the slow tests of open bugs to `.ci/explore`: they pass whether or not their bugs show | not measured |

The rest comes from keeping all cores taken. The recorded jobs reserve about 560 core-minutes, and use well under half of them, so there is more to gain only by risking starvation.

**The times are rough.** They were taken on eight cores of a machine whose load was 50 to 110, and the light tests' on one core. About a hundred short raced tests have a time that was estimated from their plain run.
The figure for 32 cores was calculated by playing the queue with those times. Tests still share the disk.

**Wrong guesses.** We expected 15 minutes, from an estimate that raced tests mostly wait. Many keep two or three cores busy.
`TestANodeThatIsStuckInItsDiskIsGivenUp` failed with only 1.4 of four cores busy, which looked like a bug. Its history showed 38 s of overload, in which 60 probes in a row outlasted the node's 30 s of patience, and then 90 s of idle waiting.

## More cores to spare, for five more minutes

Two runs in a row then failed on code that had passed before. In the second, both tortures failed and one package hung. The causes were
[a lock in the tests' clients](bugs/clients-queued-for-a-lock.md), [bugs of the store](bugs/f9-bystanders-that-wait.md), and a test that waited for something that need not happen.
But they showed only when cores were short, and the queue had let them become so:

- **The costs were stale.** A line keeps its cores when it is recorded again. The full torture had grown from 3.3 busy cores of 8 to 5.6, and the raced one used 5.5 of 6 while under load.
- **A virtual core has no fixed speed.** A fixed loop took from 34 to 79 ms of its own CPU time, with almost no steal. We believe that cores share their hardware with their neighbours.

| option | calculated minutes on 32 cores | |
|---|--:|---|
| Record the costs again, at 1.6 cores for each busy one | 19.5 | It leaves no room for a core at half speed. |
| 2 | 21.4 | It leaves none for bursts at that speed. |
| **2.4** (chosen) | 23.7 | The tortures get 14 and 12 cores. Tests that flood a process or measure its memory keep theirs, since more cores would change what they test. |
| 3 | 27.4 | |
| Retry a failed job, or move the tortures to `.ci/explore` | under 20 | Rejected. Either would have hidden the store's bugs. |

This gives up the aim of 20 minutes, and the test of the total now allows 30. A machine with fewer than 14 cores also leaves out more jobs, and says which.
The end of the output now repeats the gist of each failure, because only that end had been kept of the run that failed.

## A machine that is too small

With fewer than 14 cores, the run used to pass without the tortures, and only printed a note.

| option | |
|---|---|
| Run every job on the cores that there are | The jobs reserve 13 core-hours, which is most of a day's work on two cores. Starved tests also fail by chance. |
| Run what fits, and then fail | It takes an hour to say what was known at the start. |
| **Fail at once, unless the caller asks for a part** (chosen) | `.ci/run --within 1h` runs what fits, and lists the rest. Whoever settles for that has to say so. |

The gist of a failure used to name only the test and the promise. It now has the test's last messages too, or a script's last lines.
