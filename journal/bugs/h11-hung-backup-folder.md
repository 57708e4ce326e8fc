# H11: a backup folder that hung took all of control down

**How it showed.** A restore read from a folder that didn't answer, as a hard NFS mount doesn't while its server is away. After three or four changes of the elected process, none served, though all three ran.

**Cause.** `bucket/folder.go` ignored its context. A control process waits for its jobs before it begins another term, and a node for its agent before it stops.

**Fix.** Each call on a folder runs on a goroutine of its own, and is given up when its context ends, or after the 2 minutes that S3 gets (`bucket/limited.go`). At most 64 are under way.
A call that was given up may still take effect. So a process's changes to one name take turns, and a `Put` looks at its context once more before its rename.

**Cost.** One copy of each object that is written. After 64 calls have hung, all others fail until some return. A rename that hangs can still land after another process has deleted the backup, as a late `Put` can on S3.

**Tests.** `TestACallOnAFolderThatHangsEndsWithItsContext`, `TestAHungFolderHoldsOnlySoManyCallsAndServesOnceItAnswers`, `TestAPutThatWasGivenUpUndoesNoDelete`.
The case that showed the bug was run again on real processes, with a named pipe for the manifest, and control served after each of four pauses. No real NFS mount was tried.
