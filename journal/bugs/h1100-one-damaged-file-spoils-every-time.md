# H1100: one damaged file of links spoiled every restorable time of every table in it

**Found by** an independent check of 0.5.

Two bits were flipped in a file of 461 bytes. All ten restores, of two tables to five times, stayed `CREATING`. Four were to times from before that file was written.

**The cause.** Each round writes one file with all tables' links. Links are found only by walking back from the newest, so each was the only way to all earlier ones.

**The fix.** A file of links is written twice, and a damaged or missing link is read from `NAME.spare`. That saves the later times too, and needs no new format: 0.5 ignores the spares, and prunes them with their folders. It costs one more small object a round. A second pointer in each link would have needed a level, and saved only the earlier times.

**Limits.** Links that 0.5 wrote have no spare. Changes are still stored once, so a damaged file of those costs its tables the times from there to their next full copy.

**Test.** `TestNoOneFileOfLinksIsNeeded`.
