# D174: A transaction's retry is rejected after going back to 0.3

**Found by** an independent tester of backups and upgrades.

**How it showed.** A set from level 4 was restored into a new cluster of 0.3, which is the runbook's way back. All 30 retries of recent transactions got `IdempotentParameterMismatchException`, though 15 had committed and their items were there. This release answers them rightly, even at level 3.

**Cause**, by reading. Level 4 records a transaction under a new digest. A backup carries those records, and nothing in it tells 0.3 that it can't read them.

**Script.** `experiments/maintenance/retry_after_going_back.py`
