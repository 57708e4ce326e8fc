# K11: an import that is begun afresh can be overwritten by a late batch of the stopped one

**Found by** an independent reader of the documents and the journal, at `abcc0f6f`. It has not been shown on real processes.

**A stopped import can overwrite later writes.** If its checkpoint is deleted and it is begun afresh within 15 minutes, a batch that a router still holds can land late.

Loss; operator's action and a delayed request. Source: a warning in `docs/migration.md`.

**It is open.** No fix has been tried. It has no test yet.
