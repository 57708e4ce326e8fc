# F1003: hot keys stopped an on-demand table from splitting

**Found by** an independent check of release 0.5, on real processes and with no fault.

**How it showed.** Three hot keys spent the spare budget, and players then grew to five ceilings, well within it. Partitions were "not split: the table's budget is the limit", and 35 to 46% of the players were refused until the run ended.

**Cause.** A budget counted as spent whenever it had refused anything in the last second, a hot key's request too. That did little harm while every table had partitions for its whole budget.

**Fix.** If the budget stands in a split's way, the leader plans again as if there were no hot keys: without their demand, and without their refusals. [The three rules](../three-rules-for-bystanders.md) has a simpler design that lost.

On real processes, none of about 15,000 players was then refused, with shared reads or with an announcement.

**Tests.** `TestHotKeysDoNotStopAnOnDemandTableFromSplitting`. The scorecard has the shapes `on-demand` and `on-demand-crowds`.
