# D36: a control process that was missed in the upgrade made every copy of the catalog pass for damaged

Found by a tester.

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

**Cost.** One founding, a second or two, at the first start. A process that comes later keeps its old copy as `overruled-*`. One that is restarted again before the founding has lost its proof, as after a reboot.
A control process that is upgraded alone isn't ready until a majority are, so a rolling update stops there, and the old ones go on serving.

**Tests.** `TestAnUpgradeLeavesTheClusterThatRelease02Ran` and `TestNoBuildWithTheOldFormatsIsUnderstood`; and `TestTwoOfThreeServeAfterAnUpgradeAndTheThirdJoinsLater`, which shows that the proof is kept.
By hand, on real processes, with `8412c88` and with a build of wire version 2: in 7 runs of 7 the missed process never had a leader, and when it was upgraded it joined, with no table missing. Six ordinary upgrades, four of them under load, lost nothing.

**Wrong guesses.** The founding alone was tried first. `8412c88` then asked to join the new cluster, was let in, and did the same harm in 4 runs of 4.
A version in the peer port's handshake would close only one direction: etcd's own client makes the calls, and can be given neither a header nor a protocol's name.

## What is open

With five processes, a missed one may get a stand-in, which has its peer URL. A joining etcd takes its cluster's ID from the first member that answers, so while the missed process runs, another may join the old cluster in place of the new.
It then doesn't become ready, and in one run it panicked. Three processes have no stand-ins. `TestAStandInNamesItsProcessAndDoesNotLeadToIt` is marked.

**Tried.** A stand-in's URL that leads nowhere (`unixs://`) cured it in 2 runs of 2, and was undone: `TestThreeOfFiveServeThoughOneMissedTheOthersReboots` then failed once on a busy machine, with three of five up and no leader.
Most likely (reasoned) a promotion added a stand-in for a process just as that joined, which made six voters. Only etcd's refusal of a second member with the same URL prevents that.

A tester also showed that the proof is lost if a process is restarted again before the founding, which lasts until a majority have been upgraded (`TestAProcessKeepsItsProofThoughItIsRestartedAgainDuringAnUpgrade`, marked).
The old mark could be left until a new member starts. That was not tried, since it wouldn't cover a pledge made meanwhile, and the wait is safe.
