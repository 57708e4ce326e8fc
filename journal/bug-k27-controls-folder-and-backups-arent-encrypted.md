# K27: control's folder and backups aren't encrypted, and metrics need no key

**Found by** an independent reader of the documents and the journal, at `abcc0f6f`. It has not been shown on real processes.

**Secrets lie in the clear.** Control's folder holds every key's secret. Backups aren't encrypted. The metrics port has no authentication, and names tables. A router that crashes during a change logs no audit line.

Plain use. Source: `docs/security.md`.

**It is open.** No fix has been tried. It has no test yet.
