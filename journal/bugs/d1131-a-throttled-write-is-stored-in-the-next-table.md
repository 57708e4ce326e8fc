# D1131: a throttled write was stored in the next table of its name

**Found by** an independent check, on real processes, in 3 runs of 3.

**How it showed.** An SDK's attempt 1 was held up, as by a proxy, and attempt 2 was throttled. The table was deleted and made again. Attempt 1 then arrived, and was stored.

**Cause.** A deleted partition listed its results and bars for the next table, but not its denials.

**Fix.** It lists the denials too, under the same limit, and no format changes. Their dates count as two seconds later than they are, since an SDK can set its clock back by that much between attempts. A denial doesn't record how far ahead it was dated. So one that is well after the stored writes' dates is listed as a fast clock's, and doesn't by itself make the next table wait.

**Cost** (reasoned, not measured). A table that had a storm of throttles now counts as busy, so the next of its name stays `CREATING` for a few seconds. If the storm's clients had fast clocks, that lasts until their dates have passed.

**What it doesn't cover, from reading.** The next table bars a listed write only up to a date. A held attempt passes if it is dated after the deletion and over two seconds after every throttled one, which takes a fast clock that is then set back. A table that is restored from a backup has no denials of its own.

**Test.** `TestTheNextTableOfANameRefusesAThrottledWrite`.
