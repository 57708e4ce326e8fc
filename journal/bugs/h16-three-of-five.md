# H16: three of five control processes never served

**How it showed.** In two ways.

- After a power cut two of five didn't return. `trust-disks` exited 0, and the other three founded the catalog and then waited for ever.
- One process was stopped while two others rebooted in turn. The remaining two died, and the first was started again. All three had proof of their disks, and they never elected a leader.

**The causes.** Nothing is written until Raft's quorum is a majority of all the processes, and three voters have a quorum of two.
In the second case the stopped member knew only the others' old member IDs, so it opened no stream to the new ones, and without a leader nothing told it.

**The fix.** Once a majority of the processes vote, the leader adds a *stand-in* for one that has no member: a voter that never runs. Four voters have a quorum of three.
It does so too before it removes a voter, so the quorum never falls below three again. A process that joins replaces its stand-in as it would its old member.

And proof now counts as much as an operator's word. A majority that have proof of their disks hold every acknowledged change, so if they can't form a quorum as they are, they found the catalog anew without waiting for the rest.

**Rejected, by reasoning only.** Acknowledging a commit once all three voters hold it: two of them could still elect a leader and admit a third, after the other three had gone on without them.
Accepting Raft's messages by POST from members that have no stream: those leave their sender before its mark has advanced.

**The cost.** None with one or three processes. With five, a founding has two more changes of members. If one of the first three dies before the fourth has joined, the others wait for it or for `trust-disks`.

**The tests.** `TestOneCommandEndsTheWaitOfThreeOfFive`, `TestThreeOfFiveServeThoughOneMissedTheOthersReboots`.

**The first test once ran into that cost.** This is read from the logs of one run, and was not reproduced. The test paused one of the three while another had been promoted but had yet to finish joining.
A joiner that loses its leader gives up its member, so the catalog was founded again, and this time the fourth process got in first. The test took its readiness for everyone's, and rebooted the founder while two others were still joining.
No majority then had proof or an operator's word, so all four waited for the fifth and advised `trust-disks`. The test now waits until all four are ready before the reboot. The wait after a reboot during a founding remains.
