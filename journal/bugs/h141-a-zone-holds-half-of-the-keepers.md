# H141: with uneven zones, a catch-up needs the largest

**Found by** a reader of the fix of [H121](h121-one-zone-stops-all-changes.md), as a lead. It was shown on the controller, and not on real processes.

**How it showed.** Zones had eight, one and one nodes, or two, one and one. With the largest down, every partition had its majority. But after a founding, control made no change and gave routers no keys.

**Cause.** That zone had two of the four keepers. Two suffice to write, but a catch-up takes three. For the same reason a change could be acknowledged by that zone alone.

**Fix.** With three zones or more, each has under half of the keepers.

**Cost.** Such a cluster has one keeper fewer. With three, changes wait while two of them are down, where it took three of four.

**Test.** `TestAnOldCatalogCatchesUpWithoutTheLargestOfUnevenZones`.
