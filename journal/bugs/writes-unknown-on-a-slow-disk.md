# Writes ended as unknown on a slow disk, with no fault

**How it showed.** In the simulation's seed 4000418338, every read of one table takes about 200 ms, and the table asks for more than the disk can do. 186 writes ended as *unknown*, which is allowed only after a fault.
It was not rare: 20 of the 90 seeds from 4000418330 did the same. The three seeds that the tests run happened not to.

There were two causes.

**A refusal waited for its job.** [The fix of D43](d43-throttled-but-stored.md) refuses a write that hasn't been evaluated in three quarters of its time. But a queue noticed that only when it came to the write.
Jobs are taken in order of arrival, and a write that had first waited at its router has an earlier deadline than those ahead of it. Its refusal came up to a second after the router had given up.

Now the shard has one timer for all its writes, and refuses any that isn't in the log shortly before its deadline, wherever it waits. The write keeps its place and its ticket until its queue or job gives it up, so admission still bounds the jobs.
A job that has evaluated such a write is done again without it.

| option (the first two were only reasoned) | |
|---|---|
| Take jobs in order of their deadlines | It does nothing for a job that is running, or for the writes behind it. |
| Refuse at admission what is expected to take too long | It needs an estimate of the disk, and a wrong one leaves writes unknown again. |
| **The shard answers, whatever its jobs do** | Chosen. In calm it searches its writes once every few seconds. |

**A handover put writes in doubt.** We expected the timer to be the whole fix, but it left 139 of the 186. Control had moved a leader, which is no fault. Routers heard of the new one, took their tries back from the old one, and so had to assume that those might apply.
The old leader then answered that they hadn't, but nobody was listening. The new leader refused them for its slow disk, and a write in doubt can't be refused.

Now a router counts the tries that are in doubt, and a late answer that one had no effect takes it off the count. A leader that hands over also answers its writes at once, and not when their jobs end.

With the timer and the count, none of the 90 seeds leaves a write unknown.

**Tests.** `TestAWriteIsRefusedInTimeHoweverLongItsJobTakes`, `TestALateAnswerFromTheLastLeaderEndsAWritesDoubt` and `TestALeaderThatHandsOverDoesNotKeepAWriteForItsJob` need no seed.

**What is left.** In 7 of those seeds a flooding key waited up to half a second, and in 4 before, which is a case of [F10](f10-hot-keys-wait.md). In the one that we traced, a new leader had inherited the evidence against the key, and yet admitted its first writes as not hot.
We think that it passed for the mildest of the hot keys. `TestAFloodingKeyIsNotKeptWaitingByANewLeaderWithASlowDisk` shows it.
