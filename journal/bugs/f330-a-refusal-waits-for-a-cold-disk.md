# F330: on a very slow disk, a hot key's write can wait for two reads to be throttled

**Found by** making the simulation [check every throttled write](../checking-every-throttle.md#a-slow-disk), as routers do. Writes under an application's own ID have always been checked.

**How it showed.** Six keys flood a table whose every job takes about 200 ms. A refusal may take one job and 100 ms. 6,740 took longer, up to 390 ms.

**Cause.** An inquiry is a job that reads the disk. They probably took all the node's runners, and so waited for each other.

**It is open.** Routers now ask less often while a node owes them many inquiries, which left 160, of up to 380 ms. Those that we looked at were among the run's first requests. What remains was not traced. `TestACheckedRefusalWaitsForOnlyOneReadOfAColdDisk` is marked for it.
