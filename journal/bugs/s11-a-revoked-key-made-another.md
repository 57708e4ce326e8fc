# S11: a revoked key could make itself a successor

Found by a tester.

**How it showed.** Straight after `RevokeAccessKey` had been answered, the revoked key made a new administrator's key, in 30 tries of 30, with no fault.
Calls that it left waiting at a router that was cut off were made when the cut healed, seconds after the revocation. They made a key, deleted a table and a backup, and revoked another administrator.

**Cause.** Only routers checked the key, and they hear of a revocation about 50 ms late, or not at all while they are cut off. Control looked the key up only where it had to apply its limits.

**Fix.** Every change names the key that signed it. Control checks that against its keyring in the same turn as it makes the change, so a change comes either before the revocation or not at all. A repeat of a change that was made before still gets its first answer.

**Cost.** One more field. What needs no decision of control's is as before: until a router has heard, the key can use items there, split partitions and describe things.
A merge that the key began takes no further step, but one that the nodes have been given may be finished, so its call gets a 500. At first that call was rejected though it had merged, as another tester showed.

**Test.** `TestAKeyCannotMakeItselfASuccessorOnceItHasBeenRevoked`, on real processes.
