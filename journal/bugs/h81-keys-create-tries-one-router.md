# H81: `heatsink keys create` tries only the first of its endpoints

**Found by** an independent tester of the operator's tools, at `abcc0f6f`.

**How it showed.** With the first router down the command failed, and blamed both.

**Cause**, from reading. `callOnce` tries one endpoint, even if no connection was made.

**The fix.** `callOnce` is gone. It dated from before control made each change at most once, and the command now retries through every router under one request ID, like all others.

**What it costs.** Nothing. If an answer is lost, the retry names the key that was made, so that it can be revoked.

**The test.** `TestKeysCreateTriesEveryRouter` runs the tester's script.
