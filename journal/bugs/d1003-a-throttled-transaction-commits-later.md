# D1003: a throttled transaction committed later, after a change of leaders

**Found by** an independent check, by reading, and shown on real processes in 3 runs of 3.

**How it showed.** An application's call was held up at its second attempt. It made a new call under the same token in the same second, which was throttled. The leader changed, the held attempt arrived, and the purchase was stored.

**Cause.** Under a token each call counts from 1, so a count can't order two calls. The leader's memory knew which call it had throttled. The log had only the date and the count, and the code that read it took any higher count of that second for a later attempt.

**Fix.** Memory and log now go by [one rule](../one-rule-for-denials.md), in which a token's count shows nothing to be later unless the call is the same. From level 6 the log names the call too.

**Cost.** 4 more bytes for the denial of a token or an application's own ID. Until level 6, a transaction's retry that is signed in its throttled attempt's second gets a 503 from a leader that has to read the log, which as a rule is one in its first 3 s.

**Test.** `TestThrottledIsTrueForGoodUnderAnyLeader`.
