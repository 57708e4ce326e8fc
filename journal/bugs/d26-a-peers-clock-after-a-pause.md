# D26: sound UUIDv7s were rejected after a long pause of the nodes

Found by a tester.

**How it showed.** All six nodes were paused for 320 s, and woken 150 ms apart. With every clock right, up to 45 writes with fresh UUIDv7s were rejected as dated over 5 minutes ahead, in two runs of three.

**Cause.** A leader judges dates by the middle one of its group's clocks, and knew its peers' only as their last pings had shown them. One that woke first went by two readings that were 320 s old.

**Fix.** The time since a ping came is added to its reading. The date by which items expire is another, and is not advanced in this way.

**Cost.** None known. By reasoning, it doesn't help if the whole machine was frozen, since its monotonic clock then stands still too. But then so does its date, until it is set.

**Test.** `TestAPeersClockGoesOnWhileThisProcessIsPaused`.
