# D1103: a clone's restore of its own table gave the original's items

**Found by** an independent check of 0.5.

A cluster was started from copies of another's disks, and took a write before its store was mounted. Its restore to that time had the original's write, and not its own.

**The cause.** A new line went on from the *latest* manifest of the old one, which the original had kept writing. The partitions' marks broke the window, but only at its end.

**The fix.** No window can pass the clock at which one of its partitions was last shipped. If one has, in a round that no partition here has seen, the disks are copies, and `shipped.Shared` cuts every window off at the marks' latest clock. Calls that come before the new line's first manifest get the same cut.

Comparing rounds alone would also cut the past of a cluster that has only lost its catalog, since a round need not ask every table. The catalog's own round is no help: each failed attempt to begin a line raises it past the original's. Cutting at the founding's start would need that time stored, and would keep the original's items for the seconds before it. These were only reasoned.

**What it costs.** A cluster that has gone back to old disks can't be told from a clone, so it needs `--from-cluster` with its earlier ID to restore its lost future.

**Limit.** If no partition that has a mark answers, nothing shows that the disks are copies, and the whole past is inherited.

**Test.** `TestACopyInheritsNothingThatTheOriginalShippedAfterItWasMade`.
