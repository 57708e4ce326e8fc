# H441: replicas that were all down were said to agree

**Found by** an independent tester, on real processes, before any release had these commands. It is fixed.

**How it showed.** A partition had a disputed item, and its three nodes were killed. After naming the nodes that didn't answer, `compare` said "The replicas agree", `disputes save` said that no item was disputed, and `disputes choose` said that the dispute had ended already. All three exited with 0. The item itself stayed refused.

**Cause.** The commands add up what the running nodes say, and took no word of a partition for good news.

**Fix.** With two nodes or more down, they do their work and then fail, and name those nodes. With one down, a partition that nobody tells of has lost two disks, and is a case for `salvage`. `choose` still succeeds if it has ended every dispute in its file.

**Cost.** Nodes that are gone for good must be removed before `compare` succeeds, even if they hold nothing. Asking control would be exact, but these commands work without it.

**Tests.** `TestItemsWhoseReplicasDifferAreRefusedUntilACopyIsChosen`.
