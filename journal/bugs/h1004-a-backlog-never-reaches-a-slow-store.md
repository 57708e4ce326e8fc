# H1004: a backlog was never shipped to a slow store, for any table of its node

**Found by** an independent check. A table got 20 MB in a burst, and the store took 250 KB a second. Every round uploaded the same rows, and was cut off.

**Cause.** A node read rows until its time was up, which is quick while they only fill a buffer of 16 MiB. The upload then outlasted the call, and a call that fails moves no cursor.

**Fix.** A node sizes its uploads by the time that the last took, so reading waits for the store. It starts at the full size, so a quick store still gets one object a round, and a slow one costs a failed round or two after each start of the node. On a slow store, the partitions that a call has no time for wait for the next. Smaller files for every store would have been simpler, and multiplied the objects.

**Tests.** `TestABacklogReachesAStoreHoweverSlow`.
