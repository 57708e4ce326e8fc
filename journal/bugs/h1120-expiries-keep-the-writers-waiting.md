# H1120: items that expired during a cutover kept the writers waiting for 70 s

**Found by** an independent check. 3,000 items expired together in a table with a budget of 100.

**Cause.** Slow writes raised the budget only during the cutover's first step.

**Fix.** They do so for as long as the stream runs. The same run takes 7 s.

**Test.** `TestABacklogThatArisesDuringACutoverRaisesTheBudget`, in `e2e/backup/standby_test.go`.
