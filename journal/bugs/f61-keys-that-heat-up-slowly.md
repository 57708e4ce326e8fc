# F61: keys that heated up over six seconds got their neighbours refused

**Found by** an independent tester, at `abcc0f6f`.

**How it showed.** A thousand players each called about every 5 s. Ten other keys grew from nothing to 56 requests a second each, within 6 s. At a budget, 1 to 5% of the players' requests were refused, and at a ceiling 9 to 12%. Their p99 was 3 s. If the same keys turned hot at once, no player was refused.

**Cause.** The keys earned baselines on the way up, while no limit was near, and those went on excusing them, as in [F66](f66-steady-keys-whose-items-grow.md).
They hardly outgrow those baselines, because requests under 30 ms apart are one visit. At random times, 17 requests a second make about 10 visits, and so do 56 (calculated). That fits the simulation, where one key on the same ramp did no harm, and thirty slower ones did little.

**Fix.** The same as F66's: see [overdrawn baselines](../overdrawn-baselines.md). In three runs at each limit, on real processes, no player was refused, and their p99 was 22 to 52 ms on a busy machine, against 22 to 37 ms with no ramp.

**A wrong guess.** At first only keys that kept strictly to their baselines could be blamed beside a crowd. In a ramp of 20 s, the four keys that had turned hot then passed for a crowd, and shielded three more at 45 requests a second. Players waited up to 1 s. The new test found that on its first run.

**Cost.** As for [F66](f66-steady-keys-whose-items-grow.md).

**Tests.** `TestKeysThatHeatUpSlowlyDoNotGoAheadOfPlayers`, and the scorecard's shapes `heating` and `heating100`.
