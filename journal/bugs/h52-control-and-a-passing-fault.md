# H52 in control: a failed read passed for damage

**Found by** an independent tester of the libraries that hold data, at `abcc0f6f`.

**How it showed.** After one failed read, control stayed down, and advised removing its intact catalog. Our own test then showed worse: if two processes of three failed to read, the third founded the catalog on its older log.

**Cause.** Any error from reading a log counted as damage, and the verdict lasted for the whole wait.

**Fix.** A log is damaged only if no system call has failed, and a second reading gives the same error. That second reading is for bbolt, which words a failed read of its first pages as an invalid file. Otherwise the process says what failed, and reads again.

A bad sector lasts, and must not keep the cluster down. The options:

| option | why not |
|---|---|
| Exit, as a node does | With one bad sector, the others would wait for that process after every power cut. |
| Give the log up after some seconds | A fault of shared storage can outlast any limit, and the first process to recover would then found. |
| **After 5 s, do without the log if a majority can read theirs** | Chosen. The folder is kept. |

Failing each of about 300 calls in turn then found one more case. If etcd's start fails midway it leaves its database locked, and our wait for that lock passed for damage. The process now starts afresh (`TestAStartThatFailsMidwayLeavesTheCatalogUsable`).

**Cost.** One unreadable log delays control's return from a power cut by 5 s.

**Tests.** `TestALogThatCannotBeReadIsDoneWithoutOnlyBesideASoundMajority`, and `TestNoFailedCallCostsTheCatalog`.
