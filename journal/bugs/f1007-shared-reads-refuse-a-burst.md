# F1007: shared reads refused a burst in an idle table

**Found by** an independent check of release 0.5, on real processes and with no fault.

**How it showed.** 80 readers fetched one announced item of 15 KB together, at 8% of the budget, and 27 to 47% were refused. Without the announcement none was.

**Cause.** One shared read is granted at most 0.05 s of the budget, and the rest of its readers were refused, however full the bucket was.

**Fix.** The leader reads again for the rest, until all have been paid for or admission refuses a read. Each of those reads begins after its readers arrived, so strong reads stay strong. Letting the rest join the item's next group would have needed a change in routers too, since one request can stand for many readers.

**Tests.** `TestReadersThatOneReadCannotCoverGetTheNext`.
