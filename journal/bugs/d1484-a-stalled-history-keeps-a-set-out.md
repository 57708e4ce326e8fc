# D1484: `--at latest` restored a lost cluster's stalled history, and kept a newer set out

**Found by** reading.

**Cause.** The command compared tables' latest times only with each other. If all had stalled, it succeeded at that old time, and the runbook's next step found the names taken.

**Fix.** For another cluster it fails if one of that cluster's sets was begun over three minutes later, which is more than shipping's usual lag. It names the set, and the time to give to `--at`. Telling which sets are that cluster's took [a second try](d1486-a-newer-set-under-another-id.md). With no newer set, the old time is the best that there is.

**Test.** `TestAStalledHistoryDoesNotKeepANewerSetOut`.
