# D272: a flood of writes whose keys don't fit gets 503s in place of 400s

**Found by** an independent tester of [D96's fix](d96-rejected-after-an-effect.md#a-key-that-doesnt-fit), which causes it.

**How it showed.** Of 3,600 puts with a key of the wrong type, sent to one partition at over 256 a second, 898 were refused as `busy`. So were 8 of another client's 60 such transactions. Sound writes were all served.

**Cause.** A rejection is final, so its ID must first be on record. No budget pays for that, and a leader logs only 256 such records a second.

**It is open.** We kept the fix, since a rejected write that is stored is worse than a refusal, which claims nothing about other attempts.
Charging the budget for these records would lift the limit, but would let bad input get sound writes throttled (reasoned). `TestEveryMisfitOfAFloodCanBeRejected` is marked for it.

**How it ended.** Fixed, with [D96](d96-rejected-after-an-effect.md#how-it-ended): a misfit is no longer put on record. `TestEveryMisfitOfAFloodCanBeRejected` is now in package dynamo, and passes.
A batch or transaction that also has items which do fit still logs bars for those, within the same 256 a second.
