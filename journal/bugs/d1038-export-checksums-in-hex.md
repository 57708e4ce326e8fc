# D1038: an export's `.md5` files were in hex

**Found by** an independent check. AWS's own validator of manifests rejected every export.

**Cause.** DynamoDB writes them in base 64. Heatsink never reads them, so no round trip could show it.

**Fix.** They are in base 64. For the same reason the exports of 0.5 are still imported.

**Test.** `TestAnExportHoldsItsTimeAndStaysInItsPlace`.
