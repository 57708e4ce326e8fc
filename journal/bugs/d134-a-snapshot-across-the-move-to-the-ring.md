# D134: a snapshot that straddled the move to the ring could cost the store

A review of the code suspected it. A unit test showed it; it was not tried on real processes.

**How it showed.** A store without a ring finished receiving a snapshot, moved to [the ring](../ring.md), installed the snapshot, and was killed before its next flush. The next start set it aside as damaged.

**Cause.** With a ring, a snapshot's files get second names, so that a replay can ingest them again. Whether to make those was decided once, when the last file was written, and the lock that keeps the move out is taken only to install.

**Fix.** The installation asks again under that lock.

**Test.** `TestASnapshotThatStraddlesTheMoveToTheRingOutlivesAKill`.
