# Which keys are hot

## The problem

Bystanders must be safe from the first second of a surge, so there is no time to detect anything. The rule is
that a request may take from a limit only while the limit is fuller than its key's *grade*. What remains is to
grade well, and counting requests isn't enough. On a small table a hot key's fair share is about 1.3 requests
a second, while an innocent player sends eight in 70 ms, and a steady key has been sending ten a second all
day.

Figures are from `internal/lab/model` unless they say otherwise. See [admission.md](admission.md) for what it
is.

## Counting: exact and forgetful, not a sketch

A sketch errs by adding strangers' counts to a key, which is the one error that we can't afford: it refuses a
bystander. So counts are exact, and memory is bounded by forgetting (reasoned; no sketch was built). A first
request leaves a 16-byte glimpse for 2 to 4 s. A second makes a record, of which a table has at most 4,096 on
a node; the coolest of eight gives way. Forgetting can only make a key look cooler than it is.

## Three classes

| class | who | at a limit |
|---|---|---|
| ordinary | first requests, bursts, players who return, steady keys | may take the last token; waits, lowest grade first |
| suspect | back for the third time within about half a second | leaves the ordinary keys' reserve; waits until it is either hot or quiet for 0.4 s |
| hot | eight visits within about 5 s, and well above its usual rate | graded by the units admitted to it; refused |

Whether a key is hot depends on its **visits**. Up to 16 requests, each within 30 ms of the last, are one
visit. How hot it is depends only on the **units admitted** to it, reads and writes apart. Keys that are held
to one grade therefore get equal shares.

## Bursts of eight

The design's own model left this case open, with 3.1% of bystanders refused. It took four versions.

| version | players come once | players return |
|---|---|---|
| a quiet key's first 250 ms are excused | 0 refused | 3.8 to 4.2% refused |
| bursts count as one visit; hot after three quick visits | | 0.24 to 0.28% |
| three quick visits make a suspect, which waits | | 0 in most seeds, 0.17% at worst |
| requests beyond a burst count a quarter each | | 0 refused; up to 1.6% wait |

The first version looked finished. The benchmark on real processes then refused 1% of the bursts, because its
players come back, as real ones do. The model was given returning players and agreed.

How far we got: **refusals are gone, and latency is not.** In a surge's first two seconds, the hot keys' first
few requests are more than a small table can serve, and nothing can yet tell them from players. Some
bystanders wait behind them, for up to a second. With mixed item sizes as well, up to 9% wait, and one seed in
three refused 0.02%. On real processes (`--preset small-table`, one run) none of 12,232 was refused, but their
p99 rose from 5 to 52 ms, and one waited 572 ms. The same happens when 300 hot keys share one partition that
may not split: no refusals, but a player who is taken for a suspect can wait over a second.

## Wrong guesses

- **Refusals as heat.** The design counted up to 32 refused units as heat. The hottest keys reach that cap and
  the milder ones don't, so the hottest got *less*: among keys that wanted more, the 90th percentile was
  served 16 times the 10th. Without the term it was 1.2. Once classes depended on visits it had no job left.
- **The benefit of the doubt.** A new leader knows no habits, so at first it presumed every unannounced key to
  be steady. Hot keys that began just then were excused for good, and crowded out the bystanders of a small
  table. A fault test on real processes found it, and the model then did in ten seeds of ten
  (`TestOnATinyBudgetBystandersStillGoFirst`). Doubt now only makes a key a suspect.
- **Habits learned by waiting.** A mild hot key that waited, and so was never refused, learned a usual rate
  and kept it. Jain's index on the small table was 0.41 to 0.55. No key now starts a habit while its partition
  or budget is at the limit: 0.93.
- **The hottest key starved.** It takes a great deal before the others arrive, and was then refused everything
  until that had faded. A starved key's heat now fades faster.

A steady key needs one whole epoch of 2 s in calm to be known as one. At first it needed two, and a benchmark
whose surge begins after 5 s refused one: the model did in 50 runs of 150. With one epoch, and with a falling
level counted as contention before anything is refused, it is 9 of 150, all of them keys at 2 a second that
had barely shown themselves. A key that starts during a surge competes like any other.
That rule was later replaced: see [habits](habits.md).

## Telling routers

A leader tells routers what share of a hot key to shed: all but 1.3 times what it is serving, plus 2 a second.
While it refuses none of the rest, what may pass doubles four times a second. Hints go into one ring on each
node, and each router's stream keeps its place in it, so 200 routers cost no more bookkeeping than one.

The design had routers report what they shed. They don't: each request that passes says how many were shed in
its place. That needs no message, no timer and no routing, and a stale hint describes itself. The same stamp
carries a key's heat and usual rate, which is how a new leader knows them from its first request.

Routers make 83% of the refusals at twice the budget, and 97% under tenfold retries, with 200 routers as with
4. They make almost none when the hot keys are mild (5% on the small table), since hints would cost more than
they saved.
