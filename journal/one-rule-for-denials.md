# One rule for denials

## The problem

Before a write is throttled, its leader [logs a denial](bugs/d51-an-attempt-that-was-given-up.md), which stops the attempts so far. The rule for which attempts those are had been patched three times, and existed twice: in the leader's memory, and in the reading of the log. Each had facts that the other lacked.

| | memory | log |
|---|---|---|
| which SDK call was throttled | knew | didn't, and trusted a token's count: [D1003](bugs/d1003-a-throttled-transaction-commits-later.md) |
| each attempt's own date and count | merged them into one that nobody had sent: [D1004](bugs/d1004-a-throttled-retrys-copy-is-stored.md) | knew |

4.7 million attempts under random faults had met neither. Both were found by reading.

## The design

`wire.Denial` is all that is logged of a throttled attempt, and `Place` is the only rule. The log applies it to each record. Memory applies it to one `Join` for each ID, whose verdict is exactly the strictest of its parts'.

An exact join has a fixed size, 24 bytes, because the rule looks at only three things: the latest date with its calls, the highest count of each of the last three seconds, and the highest count of all with its latest date.

Memory still knows two things more. One is the reason for the throttle, which only changes the refusal's words. The other is when the denial was made, for which a new leader assumes the worst.

| option (only the last was built) | why not |
|---|---|
| Always read the log | A seek for each write to a hot key, and it misses a denial whose entry is still being committed |
| Keep each ID's denials as a list | One client that repeats an ID makes it as long as it likes. Pruning is no simpler than a join, since "stops" isn't transitive: of two calls in one second, each stops the other's first attempt, and only the other's second |
| Under an SDK's ID, refuse an equal count at any date | Every first attempt's denial would need a key of its own on the disk, and a client whose count never rises, or has reached 127, could never write again. A copy has its original's date, so that is enough |
| Don't log the call, and let the log refuse a token's whole second | Safe, needs no format, and is what level 5 does. But every SDK transaction has a token, and retries within the second. One fast clock keeps a new leader reading the log for up to 15 minutes, and those retries would get 503s all that time |
| **One rule, an exact join, and the call in the log** | Chosen |

**Cost.** A cached denial takes 40 bytes in place of 32. A logged one takes 13 in place of 9 under a token or an application's own ID, and is unchanged under an SDK's.

## The property test

`TestThrottledIsTrueForGoodUnderAnyLeader` plays applications against three real shards, at levels 5 and 6. It mixes attempts, calls, dates and throttles with late copies, crashes, handovers, splits, merges and lost memory. It checks three things:

- No attempt is stored once it or a later one was throttled. That goes by the order in which the client made them, and so doesn't trust the rule.
- Every leader gives the verdict of the logged denials.
- An honest retry is served, once.

`-denial-seeds` sets how many seeds it plays. The default of 40 takes 3 s.

**Wrong guess.** Its first version gave each ID a long story, and passed 2,000 seeds. It also passed with D1003 put back: with a dozen denials of one ID, some other always stopped the attempt. Now stories are short, and every attempt that must be refused is sent after each throttle and each fault.

| bug put in | of 40 seeds, failed at first | and now |
|---|--:|--:|
| A token's higher count is later, if the call is unknown (D1003) | 0 | 9 |
| Memory drops denials, and doesn't say so | 0 | 17 |
| A merge doesn't send the leader to the log | 1 | 5 |
| The highest count loses its date (like D1004) | not tried | 23 |

It gives each inquiry one write, and sends lone writes, not a transaction's steps. The simulation's seeds with proxies cover routers.
