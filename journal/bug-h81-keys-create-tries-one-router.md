# H81: `heatsink keys create` tries only the first of its endpoints

**Found by** an independent tester of the operator's tools, at `abcc0f6f`.

**How it showed.** With the first router down the command failed, and blamed both.

**Cause**, from reading. `callOnce` tries one endpoint, even if no connection was made.

**It is open.** No fix has been tried. `TestKeysCreateTriesEveryRouter` shows it.
