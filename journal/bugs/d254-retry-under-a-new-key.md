# D254: a change applies twice if its retry is signed with another access key

**Found by** an independent tester of the operator's tools, at `82ef80ec`. It breaks P57.

**How it showed.** A client's key was rotated between a call and its retry, under one request ID. `CreateBackup` made two backups, and a repeated `DeleteTable` deleted the next table of that name, with an acknowledged item.

**Cause.** Control knew a call by a digest of its access key, contents and ID. A write to an item is known whichever key signs it.

**Fix.** The router also sends that digest without the key, and control files the decision under both. The old digest stays, so retries are still known across an upgrade. Only a key that may make the very same call gets the first one's answer. A `ValidationException` isn't shared, since it may be for a limit of the first key's.

**Cost.** A decision takes 18 bytes more. Two clients that send the same call under the same ID now count as one, as they do for items. Below level 4 it is as before. A split is remembered by its table, and still only for its own key.

**Test.** `TestARetryUnderAnotherAccessKeyMakesNoSecondChange`. The script is `experiments/runbooks/retry_under_a_new_key.py` (at `539f7ade`).
