# Tests that could not fail, and checks that had been loosened

A review found guards that no test missed, scenarios that ignored the simulation's verdict, and checks that were changed after a failure. A model that had made none of those changes judged each.

## Guards

We took each out, and ran its packages' tests.

| the guard | what fails without it |
|---|---|
| A snapshot, a removal or a yield waits for a logged split (three guards) | `TestNothingDeletesAReplicasDataAheadOfACommittedSplit` |
| Only the run that conceived a piece founds it | `TestAnOldDiskDoesNotFoundAPieceAgain` |
| A store with a later replica gives no empty answer | `TestAStoreWithALaterReplicaDoesNotSayThatItKnowsNothing` |
| A heartbeat that overrates the log starts a new term | `TestAReplicaYieldsThoughItHasLoggedASplitThatIsLongSettled`, by a panic in Raft |
| A replica that may be on an old copy takes no snapshot | Nothing did. Now `TestAReplicaTakesNoSnapshotBeforeItHasRuledOutAnOldDisk` |
| A write in doubt doesn't queue for a full window | Nothing did: in the older test the router had to look for the leader again, which takes another path. Now `TestAWriteInDoubtDoesNotQueueForAFullWindow` |

## Verdicts

`sim.Play` returned a verdict that one scenario looked at. It now takes the test, and fails it. No scenario had lost a write or given a wrong answer.
Those that passed 110% of a budget were [F4](bugs/f4-large-items-pass-the-budget.md). The rest broke only promises to bystanders, and only those can be excused:

- `NoBystanders`, where ordinary keys alone ask for more than there is. The test then says what they are owed.
- `OpenBug`, for waits and refusals while a surge fills the links ([F1](bugs/f1-crowd-fills-the-links.md)), for a few long waits for tokens and the seconds before a late leader is replaced ([F9](bugs/f9-bystanders-that-wait.md)), and for a brief relapse ([F12](bugs/f12-slow-recovery.md)).
  Such a mark fails the run once its bug has left the known issues. It doesn't notice if its own scenario comes right sooner.

## Changes after a failure

The counts are over 337 default seeds of five families.

| what was changed | judgement | now |
|---|---|---|
| A bystander could wait 3 s for 3 s after any trouble | Weaker, and no seed needed it | Put back: 1.5 s |
| Two members that were in trouble at different moments excused a refusal | Weaker, and no seed needed it | They must have been so together |
| The calm limit went from 1 s to 1.5 s | Weaker, for one bystander. But nothing promises 1 s, and admission's tests already had 1.5 | Kept |
| Trouble lasts a second beyond its end | Right: until TCP tries again, no router can know that a cut has healed | Kept |
| A bystander's partition is also judged as it was when the request was sent | Right: two of its voters must be in trouble at that very moment | Kept |
| A client's strong read may stand for a probe | As strict: only in a partition of one hash, and it proves the same | Kept |
| The bound on work grows with the run | Weaker only after 14 minutes of simulated time. What it hid is [H21](bugs/h21-work-in-a-long-outage.md) | Kept |
| Control's moves fail while silence is checked | Right for idle groups. But this check can't see a control that never stops moving partitions | Kept |
| The ceiling allowed one large item's debt | Weaker | Put back, with the fix of [F4](bugs/f4-large-items-pass-the-budget.md) |
| The test that a catch-up pauses for all of a large item was turned round | Weaker: large items are [charged too little](plateau.md), and no test shows what that costs | Not mended |
| The pool's tests left the whole cluster, and changed their seed | Weaker: 5 seeds of 30 fail | Marked, as [F20](bugs/f20-messages-of-a-slow-key.md) |
| Under the race detector the large rebuild writes a quarter as fast | As strict: as many bytes come during the snapshot, and the other runs have the full rate | Kept |
| The strangers' siege has no relays | As strict: it cuts no link, and they were starved in the test's own process | Kept |
| `TestANewLeaderKnowsAHotKeyFromItsFirstRequest` waits for its answer | As strict: the key still gets only one request | Kept |
| Outside the torture, a fault excuses any refusal until 5 s after it | Weak. Those tests have other subjects, and the torture and the simulation judge bystanders | Not mended |
| The simulation excuses everyone during an overload, and for 6 s after | Right where no key is hot. Scenarios such as `TestACrowdOfHotKeysThatFillsTheLinksIsRefusedFirst` now show who pays first | Kept |
| The light `TestOverloadCausesNoElectionAndEndsWithTheStorm` doesn't ask for a refusal | It offers five times what it has measured, and at full size it does ask | Kept |
| The siege passed if the router's memory couldn't be read | Weaker | It fails |

## A second reading

Another model then read this release's changes to tests, and listed what each excuse hides. All but these are as strict as before, or stricter.

| what was changed | judgement | now |
|---|---|---|
| `TestNoScheduleOverspends` has a fixed seed | Each run is as strict, and no failure led to it. But repeated runs no longer find anything new. 700 schedules from seven other seeds passed | Kept |
| The raced torture, and three tests in `httpd`, run alone | The same checks, with less competition for the cores. That avoids their failures and mends nothing: a cluster whose cores are full can still answer after 5 s | Kept |
| `TestLeadersThatAreAllEquallySlowStay` claimed to have no bystanders | Its load is light, and 115 requests were refused because one router's links were 700 ms late | Marked, as [F11](bugs/f11-a-delay-that-fills-nothing.md) |
| `TestNoItemPassesTheCeiling` judges large items only over a second or more | Stricter there, which is what is promised. Within a fifth of a second it allows up to 100 units more than the older test did | Kept |
| The torture's `last-copy-*` uses `--trust-disk`, and not `trust-disks` | Stricter about who may wait. The torture now runs the command only after a power cut | Kept |

## The last fixes' tests

Three models that had written none of these changes judged them, mostly by planting faults in the code.

| what was changed | judgement | now |
|---|---|---|
| `TestATableRestoredFromAnotherClusterBarsEarlierDates` has another backup | As strict: its old input now means a backup of 0.2, which other tests cover | Kept |
| `returnWithASplitOfRelease02` drops some answers | As strict: that restores its premise | Kept |
| `loseLeaderAfter` restores the old doubt | As strict. But two guards of [H8](bugs/h8-full-disk-and-a-crash.md)'s fix had no test | Kept, and both have one |
| The test of [H25](bugs/h25-all-restart-with-clocks-ahead.md) | As strict: it has the same steps, and fails for the same reason. But it wouldn't notice a fix in the router alone | Kept |
| `TestNoSpanIsGivenMoreThanItsLength` got a fifth kind of event | Weaker: that thinned out the others. Three planted faults were caught by 56, 11 and 46 seeds of 60, and before by 60, 31 and 57. Neither version caught three more, in the margins and clearing of pages | It runs with and without that event |
| The table of scans has more rows | As strict. But it missed a case, so [F8](bugs/f8-scans-split.md#what-is-open) is open again | Kept |
| The `lenders` harness logs pledges at once | As strict: the older tests count the same | Kept |
| `TestControlRelievesANodeWhoseLinkStaysSlow` is new | Its limit of 10% is loose, but tells the fix (0%) from its absence (19%) | Kept |
| A restored backup of 0.2 bars retries for longer ([D10](bugs/d10-a-late-copy-of-a-write.md)) | As strict: a bar that is 5 s longer fails. But nothing tested the cap of 25 minutes | `TestWritesLongAfterAnOldBackupBarRetriesForOnly25MinutesFromItsEnd` |
| A test waits for [a pause to take effect](tests-that-fail-by-chance.md#a-pause-that-had-not-yet-taken-effect) | As strict: it only waits for its premise. Other tests had the same race | `Pause` itself waits |
| A test is skipped where relays aren't supported | As strict: on Linux it always runs | Kept |
| `NoBystanders` in `onNarrowLinks`, in two tests of keys that tick together, and in that of slow loans | Not needed, and it could have hidden refusals | Removed |
| `NoBystanders` in `TestASteadyKeyWithoutABaselineIsSoonServedByANewLeader` | Mislabelled: those refusals are [F9](bugs/f9-bystanders-that-wait.md) | `OpenBug` |
| `NoBystanders` in `TestAnAdvanceIsMadeUpForThoughLeadersKeepChanging` | Right, since the load exceeds the budget for a while. But later waits went unchecked | It checks them |
| `NoBystanders` in `TestALargeItemIsServedInTheEndThoughLeadersKeepChanging` | Right: the load is twice the budget | Kept |
