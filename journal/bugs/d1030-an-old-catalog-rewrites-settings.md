# D1030: an old catalog overwrote a deleted table's settings in the store

**Found by** an independent check. The table was restored without its index and tags, and with a time to live that deleted all its items.

**Cause.** The shipper described every table of the catalog to the manifest, even one that control had yet to catch up with. A deleted one was never described again.

**Fix.** A table is neither described nor shipped until the catalog is known to have its latest record.

**Test.** `TestAnOldCatalogDescribesNoTableToTheStore`.
