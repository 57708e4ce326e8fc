# Tests that can fail, and a quick tier

A review of 0.4 found three ways to pass without testing, and no way for a newcomer to test at all.

- **A marked script that crashed passed.** Python exits with 1 for a bad import, which was also a script's word for its bug. The review showed it with a planted import.
- **Marked scripts ran only in `.ci/explore`.** So even a crash that was noticed would have failed nothing that a change must pass.
- **A skip never failed CI.** Without root all 91 tests of scripts skipped themselves, and in a shallow clone so did the real upgrades.
- **`go test ./...` takes about 90 CPU-minutes**, and `.ci/run` needs 14 cores.

## Scripts

`experiments/` had 26 folders of testers' scripts, named after the round of testing that wrote them. We kept the 90 or so that a test runs or an open bug cites, sorted them by subject, and deleted about 13,000 lines. `539f7ade` has the rest.

| option for the rig | |
|---|---|
| One cluster and one client for all scripts | Only reasoned. Their clients name and retry calls differently: with an ID of their own, with an SDK's headers, or not at all. That is part of each workload, so 90 fault tests would have changed at once. |
| **One core, with thin layers** (chosen) | One signer, one verdict and two launchers replace ten, nine and ten. Each layer keeps its flags, headers, timeouts and retries. The shared code went from 2,200 lines to 1,450, some of that by deleting loads that nothing used. |

Some things did change. Every script now has its own mounts as well as its own network. The scripts that cut links no longer have a user namespace. Every cluster is killed at the end, where some were stopped. All requests sign their content type, for one region.

| option for the verdict | |
|---|---|
| Another exit status for the bug, such as 3 | Only reasoned. A script that checked nothing, and fell off its end, would still pass. |
| **A printed line that must agree with the status** (chosen) | A crash in any thread also withholds it. Before, a load's thread could die unseen, and leave a script with nothing to find. |

The marked scripts now run in `.ci/run`, as the part `marked`. They took 18 to 83 s each. Another test imports what every script imports, and looks for names that are defined nowhere. It can't see a missing attribute: merging the rigs left one, which only a run found.

**What running everything found.**

- The failing disks' library was never downloaded, and the scripts built them inside a namespace with no network. So two of CI's tests passed only on a machine that had fetched it by hand. `run` now downloads it first.
- Of the 14 scripts that no test ran, one already failed in its set-up on 0.4. It was K12's, and is deleted.

## Skips

| option | |
|---|---|
| List tests by name | Every slow test of an open bug would need a line, and a listed test could skip for any other reason, such as a lack of root. |
| Allow skips only through one helper | Only reasoned. The runner would still have to read the output, to catch the others. |
| **List patterns of part, test and reason** (chosen) | `.ci/skips` began with 13 lines. The runner reads `go test -v`, so it sees subtests too, and drops the messages of those that passed. |

Three lines allow any test that gives their reason, so a skip that copies one of those word for word would pass. Skips inside a marked test's subtests aren't seen, since they are only quoted.

We planted a bad import in H183's script, and a skip in a script's test and in a unit test. `.ci/run` failed for each. `internal/lab/ci/planted_test.go` keeps such cases.

## The quick tier

These were run once each, on two cores of a busy machine, as `nobody`, with no network, no git history, and only `go`, `sh`, `cat`, `sleep` and `grep` on the path. They include linking and `vet`.

| left out | time |
|---|--:|
| Clusters of processes but one, and simulations but ten seeds | over 6:45: the disk engine's tests were stopped after four minutes |
| Also the disk engine but for its conformance test, nodes in one process, eight of those seeds, and three slow tests | 3:22, for 1,774 tests |

We then left out the benchmarks' tests too, which took 21 s.

We had meant to skip in `clustertest.Start`, but the tests of control start their processes in another way. So a package's `TestMain` names the tests that `-short` keeps, and any new test there is left out. Simulations in other packages skip in `sim.Play`.
Nothing limits the time of the other unit tests. The line for `check/short` in `.ci/costs` shows how it grows.

## What CI takes

`.ci/costs` had no line for 64 scripts' tests, and others still said 1 s from when they had been skipped. We entered the times of one plain run, for the raced jobs too, and left their cores alone.
The measured jobs then came to 32 minutes on 32 cores, and all jobs to 35.5, by calculation. The quick tier and the marked scripts are about a minute of that. **The test of the total allowed 30 minutes, and now allows 35.**
