# H1102: after a power cut, a store that refused writes stopped the restores of live tables

**Found by** an independent check of 0.5.

The store served reads and refused writes, and restores worked. After a power cut they got a 500, which blamed reading, until the store took writes again.

**The cause.** A founding commits its new line in the catalog before it writes that line's first manifest. The catalog then led to no manifest at all.

**The fix.** `ShippingRecord.parent` (level 6) keeps the old line until a round goes on from a manifest of the new one. Restores and the next attempt both fall back on it. Within a term, the past that was to be inherited is also kept in memory, which needs no level.

**Test.** `TestAFoundingKeepsItsPastWhileTheStoreRefusesWrites`.
