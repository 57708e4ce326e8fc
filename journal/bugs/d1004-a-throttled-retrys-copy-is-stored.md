# D1004: a copy of a throttled retry was stored, if the retry had the earlier date

**Found by** an independent check, by reading, and shown on real processes in 3 runs of 3.

**How it showed.** An SDK's attempts 1 and 2 were both throttled, and its clock stepped back a second between them. A proxy's copy of attempt 2 was then stored.

**Cause.** The leader's memory merged an ID's denials into the latest date and the highest count. That was attempt 1's date with attempt 2's count, which named no real attempt, so the copy neither preceded it nor tied with it. The logged denial would have stopped the copy, but a leader that remembers doesn't read those.

The same merge also erred the other way. Under a token it kept an old call's highest count with a new call's date, and refused that call's retries for about 3 s.

**Fix.** Memory keeps a join of denials whose verdict is [exactly that of the strictest](../one-rule-for-denials.md).

**Tests.** `TestAJoinedDenialIsExactlyAsStrictAsItsParts` and `TestThrottledIsTrueForGoodUnderAnyLeader`.
