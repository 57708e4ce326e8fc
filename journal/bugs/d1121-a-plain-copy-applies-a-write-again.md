# D1121: a table that moved in without `--follow` applied a UUIDv7 write again

**Found by** an independent check. The retry of a write to the source succeeded after `import --from`, and after loading an export.

**Cause.** Control dated the opening only of tables with the tag `heatsink:standby`.

**Fix.** It dates the end of every import. A copy opens no sooner than 3 s after the command began, and an export no sooner than 3 s after its newest file was written. So a tiny copy now takes 3 s. `ImportTable` already rejected such IDs, as a restore without IDs does.

**Test.** `TestTheSourcesLastWriteIsNotAppliedAgain`, in `e2e/backup/cutover_test.go`.

**What is open.** Control of 0.5 still dates only standbys. The command could give every table that tag just before it opens, but a paused run's tag could then land on a later, half-filled table of that name, which `promote` would open. That was only reasoned. `TestATableThatIsImportedIntoRelease05RejectsItsSourcesUUIDv7s` is marked as failing.
