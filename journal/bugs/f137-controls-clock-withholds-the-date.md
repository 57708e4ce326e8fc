# F137: jumps of control's clock kept the date from a node, and expiry then stopped

**Found by** CI, once, at `b12e3428`: in `TestOneMachinesClockJumps`, an item never expired while control was down and its leader's clock was an hour slow.

**Cause.** A leader deletes by the date that most of its group are sure has passed. Its own was an hour early, as it should be after such a jump. So both followers were needed, and one had never heard a date.
Control gives one only after it has had routers' votes for 3 s, and it forgot every vote whenever its own wall clock jumped, in case the machine had slept.
The test's jumps come 3 s apart. A node that missed the first second in which there was a date got no second chance.

**Wrong guesses.** The run's summary showed only the first line of the failure, so the last jump was blamed, and with it control's restart. Looping that for two minutes on three clusters showed nothing.
Races between a pass over the dates and writes were then read for, and none was found. The full output showed that two more jumps had failed after it.

**Making it fail.** With one follower paused through the first jump, the test's script failed in 2 runs of 2. With the fix it passed in 4 of 4.
Two earlier runs with the fix failed at another step, since the pause came before the nodes had agreed on any time. The pause was then put 1.5 s later.

**The fix.** The tally of dates that have surely passed ages its votes by the monotonic clock alone. After a sleep they are early for at most 5 s, which is the safe side.
The poll for the cluster's time still forgets them, since there an early date is as wrong as a late one. It costs nothing.

**Tests.** `TestANodeLearnsTheDateThoughControlsClockKeepsJumping` fails without the fix. `TestASleepOfControlsMachineLeavesTheDateRight` passes either way, and guards what the old rule was for. `TestOneMachinesClockJumps` is unchanged.
