# Leads that nobody has settled

Independent testers left these, at `82ef80ec` and just after. None has been repeated with a control, so none is a known issue yet.

**From reading**

- If a copy of a cluster finishes a backup set and the original never does, the set holds the copy's writes.
- `import --from` doesn't wait for the target's own indexes to catch up. That is so, but no promise seems to ask it: a global index may lag after any write.

**Seen once or twice**

- After a false start was undone, with both new nodes dead, a new table wasn't `ACTIVE` within 60 s.
- Deleting three items of 30 KB in a batch, on a budget of 5, took 41 s for 18 s of units.
- On full cores, transactions were `unreachable`, and one unknown, with no fault.
- On busy cores, [a failover refused more bystanders](costs-of-0.4.md#all-the-fixes-up-to-a1711433) than before. A developer saw this.

**Not tried**

- Backups or restores of 0.2 that are under way at its upgrade, `secrets new-key`, and the runbooks for disks, alerts and a tournament's day.
- Whether splits stop under a hot key that changes every second. By the code they do, at 1,000 partitions plus four times what the table needs.
