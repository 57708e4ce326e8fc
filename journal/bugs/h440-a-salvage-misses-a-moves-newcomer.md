# H440: a salvage missed the newcomer of a move that had ended unheard

**Found by** an independent tester, on real processes. It is fixed.

**How it showed.** A replica was moved off a node that was down, and control was killed as the move began. The move ended without it. Then the other two disks were lost, and everything restarted.
A salvage in the next seconds took the old replica's copy, though the newcomer was up and had every write. It lost about four in five of the run's acknowledged writes, in 2 runs of 2, and listed none of those as doubtful.

**Cause.** Control chose among the members in its map. It knew that it had invited the newcomer, and waited for that node to be up, but never asked it. A replica tells of itself only after 3 s without a leader, and a shard tells of 256 at a time.
So the window is short, but a script meets it. Control need not crash: a leader that dies before its next report is enough (reasoned).

**Fix.** Before it chooses, control asks each invited node what it holds, as it already did before vouching for a descriptor. If that changes the map, it begins again for each piece.
The rest of a partition that has split now inherits its invitations. Without that, only the first piece was salvaged from the newcomer. The same run then kept every write.

**Tests.** `TestASalvageFindsTheNewcomerOfAMoveThatEndedUnheard`. Its control, in which the order never arrives, passed before the fix too.
