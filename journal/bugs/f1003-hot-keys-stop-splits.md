# F1003: hot keys stopped an on-demand table from splitting

**Found by** an independent check of release 0.5, on real processes and with no fault.

**How it showed.** Three hot keys spent the spare budget, and players then grew to five ceilings, well within it. Partitions were "not split: the table's budget is the limit", and 35 to 46% of the players were refused until the run ended.

**Cause.** A budget counted as spent whenever it had refused anything in the last second, a hot key's request too. That did little harm while every table had partitions for its whole budget.

**Fix.** A budget is spent only if it has refused a key that isn't hot. Until then a partition's demand is what its other keys ask for, and what its hot keys are served. The separate veto on splits is gone: a partition that is served at its ceiling splits, whatever the budget refuses.

On real processes, none of about 15,000 players was then refused, with shared reads or with an announcement.

**Tests.** `TestHotKeysDoNotStopAnOnDemandTableFromSplitting`. The scorecard has the shapes `on-demand` and `on-demand-crowds`.
