# H1103: an export with one unusual item couldn't be imported

**Found by** an independent check. A legal item with 130,000 times the number `1E-130` has a line of 18 MB, and the import failed with all its other items.

**Cause.** Numbers are written without exponents, and a line could have 16 MiB.

**Fix.** It may have 32 MiB. No item's text is longer than about 20.

**Test.** `TestTheItemWithTheLongestTextIsReadAgain`.
