# D23: settings that the catalog had lost stayed in force

Found by a tester.

**How it showed.** Control went back to a catalog that had been set aside, as the documents describe. One table had been given time to live since, and now showed it as `DISABLED`, but its items were still deleted.
Another showed its earlier budget, and was admitted 425% of it. A third, which had been deleted, was back, and stayed `DELETING` for good when it was deleted again.

**Cause.** Control took a partition that reported later settings than its own for one that was up to date. And a deletion waited for a leader to log it, though the nodes had dropped the table, which they didn't say.

**Fix.** Control answers later settings with its own, under a version well above them. It turns the table's time to live off as it does so, and logs that, because the lost change may have been to turn it off.
A node says that it has dropped a table, and that ends the wait for a deletion.

**Cost.** After such a step back, time to live must be turned on again for the tables whose settings had changed. An answer of the nodes has a new field.

**What remains**, by reasoning. The lost settings hold until control has heard from the table's partitions, which takes about a second. A change that is made within that second can get the same version as a lost one, and then doesn't take effect.

**Tests.** `TestSettingsThatTheCatalogHasLostDoNotStayInForce`, `TestTimeToLiveThatWasTurnedOffDoesNotComeBackWithAnOldCatalog`, `TestATableWhoseDeletionTheCatalogHasLostCanBeDeletedAgain` and `TestANodeSaysThatItHasDroppedATable`.
