# D36: a control process that was missed in the upgrade made every copy of the catalog pass for damaged

Found by a tester. It is partly open: the damage is fixed, but [a wait is left](#what-is-open).

**How it showed.** One control process was paused while the rest of the cluster was upgraded from 0.2. It woke as an ordinary voter, and won a later election. From then on each process, at its next start,
said that its database lacked its last write. All three waited for a copy of the catalog to be put back, and there was none. That happened in 5 runs of 7.

**Cause.** Two doors were open.

- etcd's peer port knows nothing of Heatsink's versions, and the upgraded processes resumed their members of the old cluster.
- The tester's old build, `8412c88`, has 0.2's formats but already speaks wire version 3. So every one of its calls was accepted too.

Once elected, the old process began its term with a write that had no stamp. The check of a database's last write (`catalog/applied.go`) expects none after a stamped one.

**Fix.** A control process's mark now has the wire version. A member whose mark has another, or none, doesn't resume, though the mark still proves its disk. So a majority that have been upgraded found the catalog anew, without waiting for the rest.
The new cluster has another ID, and etcd refuses Raft's messages between two clusters, in both directions. The wire version is now 4, which shuts out old nodes and routers too. The check for damage is as it was.

**The fix could lose tables**, as another tester showed. 0.2 had done without one process, whose log had the higher term. When all three were upgraded, that log won the founding. 0.2's terms can't be compared between foundings,
so among its logs a majority with proof now chooses from its own (`TestAnUpgradePrefersAProvenMajorityToALogThatRelease02DidWithout`). After a reboot there is no proof, and such a log can still win, as it could under 0.2: `status --check` must pass before the upgrade.

**Cost.** One founding, a second or two, at the first start. A process that comes later keeps its old copy as `overruled-*`.
A control process that is upgraded alone isn't ready until a majority are, so a rolling update stops there, and the old ones go on serving.

**Tests.** `TestAnUpgradeLeavesTheClusterThatRelease02Ran` and `TestNoBuildWithTheOldFormatsIsUnderstood`; and `TestTwoOfThreeServeAfterAnUpgradeAndTheThirdJoinsLater`, which shows that the proof is kept.
In a one-off trial, on real processes, with `8412c88` and with a build of wire version 2: in 7 runs of 7 the missed process never had a leader, and when it was upgraded it joined, with no table missing. Six ordinary upgrades, four of them under load, lost nothing.

**Wrong guesses.** The founding alone was tried first. `8412c88` then asked to join the new cluster, was let in, and did the same harm in 4 runs of 4.
A version in the peer port's handshake would close only one direction: etcd's own client makes the calls, and can be given neither a header nor a protocol's name.

## With five processes

Found by a tester.

**How it showed.** While a missed process ran, another never became ready, and in one run it panicked. Three processes were not affected.

**Cause.** With five, a process that has no member may get a [stand-in](h16-three-of-five.md), which had that process's peer URL. A joining etcd takes its cluster's ID, and its own, from the first member that answers.
If that was the missed process, it joined the old cluster in place of the new.

**Fix.** A stand-in's URL names its process and leads nowhere (`unixs://`).

That had been tried once and undone, since three of five then once had no leader. The guess was that a promotion had added a stand-in for a process just as that joined, which made six voters and a quorum of four.
Only etcd's refusal of a second member with the same URL had prevented that. The guess was right, or at least that does happen: with the new URL alone, a process had two voters in one of three runs of 12 foundings.
So a promotion now holds the same lock as a join, and all changes of members follow one another. A join also looks again once its learner has been added, in case a stand-in whose addition had timed out has taken effect since (reasoned, and with no test).
No process then had two voters in 72 foundings. Those numbers alone prove little: the lock is the argument.

**Cost.** A promotion waits while another process asks to join, or while the leader verifies its database.

**Tests.** `TestAStandInNamesItsProcessAndDoesNotLeadToIt` and `TestNobodyIsPromotedWhileAnotherIsBeingLetIn`.
In a one-off trial, five real processes of `8412c88` were upgraded but for the one with the lowest address, which a joiner asks first. Before the fix another wasn't ready within 20 s, in 3 runs of 3.
After it all four were ready in 28 runs of 28, one of them rejoined after a reboot, and the missed one joined when it was upgraded. Two others were then killed, and the remaining three served in 26 runs.
In the other two the script's client lacked the last process's address. The same error showed later, just when that process was the elected one.

## A second restart

Found by a tester, attacking the first fix.

**How it showed.** A process that was restarted again before a majority had been upgraded counted as rebooted. Control then waited for all of its processes, or for `trust-disks`.

**Cause.** The first start removed 0.2's mark, and kept the proof only in memory.

**Fix.** The mark is left for as long as it is true. The process removes it just before it pledges itself to a founding, or stops waiting in order to found or join.
Until then it has promised nothing that a copy of its disk could lack. That leaves [a restart during the founding itself](#what-is-open).

**Cost.** None.

**Tests.** `TestAProcessKeepsItsProofThoughItIsRestartedAgainDuringAnUpgrade`, and `TestAMarkOfRelease02EndsWithTheFirstPromise` for the other side.
In 9 of the runs above, one of only three upgraded processes had been started and killed twice, and they served. Before the fix they waited for the other two (one run).

## What is open

Found by a tester, attacking that fix. We had known of the gap, and had wrongly listed the bug as fixed.

**How it shows.** A bare majority is upgraded, and the rest stay down. One process is restarted, by SIGKILL or SIGTERM, 0.3 to 0.8 s after the last has started (with five processes, 0.4 to 1.3 s).
Control then waits for those that are down, in 9 runs of 9, which breaks promise 8. With the restart earlier or later it served, in 5 runs of 5. Starting the rest ends the wait, and so does `trust-disks`. No data was lost.

**Cause.** A process's pledge ends 0.2's mark, and it gets no other until the new cluster has a majority and a leader. A restart in between looks like a reboot.
A restarted process also no longer counts as pledged, so the founder doesn't let it in. Nor does the founder give up, since a process that is down might be pledged to it.

**Why it isn't fixed** (reasoned; no fix was tried). Leaving the mark would vouch for a copy of the disk that lacks the pledge, and two foundings could then both succeed.
Putting the pledge in the mark would cover only the start of the gap. For the rest the process has two logs, and its new member may have voted and taken entries. The mark would have to prove both, and yet let neither resume,
since a founder that resumed alone could lead a second cluster. A mistake in that can lose changes to the catalog, which is worse than this wait.

**Test.** `TestTwoOfThreeServeAfterAnUpgradeThoughOneIsRestartedDuringTheFounding`, on real processes, expected to fail. It showed the wait in 5 runs of 5.
