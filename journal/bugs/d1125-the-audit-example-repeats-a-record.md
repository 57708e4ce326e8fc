# D1125: the example consumer repeated a record at each resume

**Found by** an independent check. Ten payments of 100 added up to 1,200 after two restarts.

**Cause.** `audit.py` yielded a record before it noted its place, so a place that was stored with the result was one behind.

**Fix.** The two lines are swapped.

**Test.** `.ci/clients` runs the example again, and resumes it after each record.
