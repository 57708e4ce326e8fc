# H1030: nobody was paged for a table whose first copy kept failing

**Found by** an independent check. The nodes lacked the store's mount. After 12 minutes the table had no restorable time, and there was only a ticket.

**Cause.** The rule used the age of the latest restorable time, which such a table doesn't have.

**Fix.** `HeatsinkRecoveryBehind` also fires once a table has waited for ten minutes while a job on backups is failing. Waiting alone doesn't count, since a large table's first copy takes hours. So a copy that hangs without failing still pages nobody, and another job's failure can page during a long one.

**Test.** `and for a first copy that keeps failing`, in `deploy/prometheus/alerts_test.yml`.
