# K27: control's folder and backups aren't encrypted, and metrics need no key

**Found by** an independent reader of the documents and the journal, at `abcc0f6f`. It has not been shown on real processes.

**Secrets lie in the clear.** Control's folder holds every key's secret. Backups aren't encrypted. The metrics port has no authentication, and names tables. A router that crashes during a change logs no audit line.

Plain use. Source: `docs/security.md`.

**The audit line is fixed.** A router logs `audit=attempt`, and waits for that line to be written, before it tries a change. That costs a short line for each such call, even a rejected one, and 2 s if the log is blocked (`TestAChangeIsAuditedBeforeItIsAnswered`).

**The rest is open** (`TestControlsFolderShowsNoSecret`, marked), and no fix has been tried. A key for control's folder would lie on the same machine, since the process must restart unattended. One for backups would have to outlive the cluster, as they do, and losing it would lose them.
