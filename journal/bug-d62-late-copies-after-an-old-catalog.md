# D62: late copies reach the next table, if the catalog has missed the first one's whole life

**Open.** Found by reading, and shown on real processes at the first try.

**How it shows.** The catalog is copied. A table is created, written to and deleted. Control goes back to the copy, and the name is used again. A copy of the old write is then applied to the new table, and a copy of the `DeleteTable` deletes it.
The copies must have been held up or captured, and must arrive within the 15 minutes for which their signatures last.

**Cause.** Control keeps the request IDs of calls, and the last writes of deleted tables, in the catalog, so they go back with it. It makes up for that by refusing old dates, but only [once it finds that it has missed something](catching-up.md#choices-within-it).
Here it finds nothing, since nodes list only the tables that they hold. If it has missed something else too, it refuses the `DeleteTable`, and still not the write. A call that was rejected, or that changed nothing, leaves no trace either (reasoned).

## What is open

No fix was tried. These were reasoned.

| option | against it |
|---|---|
| After every founding, refuse the calls that were signed before it, and the writes too in tables that are made later | It closes all the cases. But every power cut is a founding. Clients with slow clocks would then be refused for as long as they are slow, and everyone would be if control had started with its clock ahead |
| Nodes report the last table that they dropped, and control refuses old dates if it has never heard of that one | It costs nothing after a power cut, and is the likelier choice. It needs a new record on the nodes' disks, and leaves the rejected calls |

**What to do.** Reuse no name for 15 minutes after going back.

**Test.** `TestLateCopiesSpareTheNextTableThoughTheCatalogNeverKnewTheFirst`.
