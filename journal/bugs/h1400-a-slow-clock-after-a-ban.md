# H1400: a new client with a slow clock can't write an item that was lately hot

**Open.** It came with [bans](../bans.md), and gives no wrong answer.

**Found by** reasoning, as bans were designed. An independent check showed it on real processes: with a clock 2 minutes slow and its own IDs, 9 calls of 10 failed five attempts each, 12 to 32 s after a surge.

**Cause.** Nobody records which IDs were throttled under a ban. So for 41 minutes the leader must refuse every attempt in the banned lots that is dated up to the ban's end, or a copy that a proxy had held could be stored. A slow clock's new write has such a date.

**What is done about it.**

- A clock that is up to 5 s slow is served within 7 s.
- An SDK's retry under the SDK's ID passes, by its count.
- A router that meets a slow clock says so in that table's writes for a minute, and leaders then make no ban. At first only a leader's own writes counted, and the check's client, which wrote to another node, went unnoticed.
- The 503 says that the clock may be slow.

**What is left** is a client that first calls the table, or first does so in minutes, after a ban was made. It waits until its clock passes the last ban's date, which takes no longer than it is slow.

| way out (all only reasoned) | why not |
|---|---|
| Forget a ban 10 s after its end | A copy that is held for longer is stored, though it was throttled |
| Ban only the surge's dates | An earlier attempt can be dated 10 minutes before. And the slow clock comes to those dates later |
| Ban only SDKs' first attempts | It leaves only clients that never count a retry, but gains nothing under applications' own IDs. It takes a condition each in `Ban_Term.Stops` and `BanHint.Denies` |
| Routers report their throttles afterwards, and a term is dropped once all have | Exact, and the thing to try next. A term would still stay if a router dies or the leader changes before then |

**Tests.** `TestASlowClockThatComesAfterABanIsServedUnderItsOwnID` is marked. `TestSlowClocksAreServedSoonAfterASurge` and `TestLeadersAreToldOfAnySlowClockAmongATablesClients` show the rest.
