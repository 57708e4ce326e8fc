# D302: one table's history counted other tables' events

**How it showed.** Beside a table that had split into 200 partitions, `heatsink history` of an idle one listed nothing, and then said "182 more events aren't listed".

**Cause.** A minute keeps its first 12 events of each kind, and had one count for all the rest. That count was shown for any table.

**The fix.** A minute counts what it leaves out by table, for up to 100 tables. A table's history adds up its own, and those of members, which it lists too. What can't be attributed (beyond 100 tables, below level 5, or in a minute of 0.4) is reported apart, as events of unknown tables.

**Rejected.** Showing no count for one table would say that a table had no splits when another's had crowded them out.

**Test.** `TestATablesHistoryCountsOnlyItsOwnOmittedEvents`.
