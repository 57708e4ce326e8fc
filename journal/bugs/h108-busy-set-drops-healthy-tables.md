# H108: A backup that only waits its turn counts as stalled

**Found by** an independent tester of backups.

**How it showed.** The nodes were restarted one by one during a set of 36 tables, at a `--backup-rate` of 1. Though all were healthy again, `status --check` went on failing for backups that were "held up". In the one run that was followed to its end, the set ended as `INCOMPLETE`, without 12 healthy tables.

**Cause.** `Manager.note` clears a job's problem only when it next finishes a segment, and it may queue behind the other jobs' segments for long. `giveUpHeldUp` drops a table whose problem has stood for ten minutes.

**Script.** `experiments/maintenance/busy_set_drops_healthy_tables.py` (at `539f7ade`)

**Fix.** A job's problem is forgotten once it has not failed for 20 s, and all its calls only wait their turn.

**Cost.** If a store fails every call slowly, a set's jobs queue behind each other, and it takes longer than ten minutes to give them up.

**Test.** `TestAJobThatOnlyWaitsItsTurnIsNotHeldUpByAnOldFailure`.
