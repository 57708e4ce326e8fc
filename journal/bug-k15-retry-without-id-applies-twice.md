# K15: a retry applies twice if its SDK sends no request ID

The documents had called this a limit. **Shown on real processes by** an independent tester of the promises, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** wrong answer.

**Promise:** P4, as the brief gives it: a retried write takes effect at most once.

**What it takes:** a router with `--private-network`, and a client that sends no `amz-sdk-invocation-id`, as older SDKs do. It ignores the first answer to an `ADD`, as if that were lost, and sends the write again. No real SDK is used.

**Expected:** 1.

**Got:** 2.

**Runs:** 3 of 3. The control, in which the write has an ID, passed 2 of 2.

**Cause:** a write with no ID counts as its only attempt (`internal/router/dynamo/attempts.go:42-43`). Nothing tells it from a second write, so only rejecting it would help.

**It is open.** No fix has been tried. `TestARetryWithoutAnIDDoesNotApplyTwice` shows it.
