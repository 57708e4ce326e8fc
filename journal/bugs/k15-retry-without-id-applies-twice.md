# K15: a retry with no request ID applied twice

**Found by** a review of 0.3's documents, which called it a limit. An independent tester of the promises then showed it.

**How it showed.** A client with no `amz-sdk-invocation-id` sent an `ADD` again, as after a lost answer, and it counted twice.

**Cause.** The router made up an ID for such a write. Nothing else can tell a retry from a second write: a retry is signed anew, and two honest writes can be alike.

**Fix.** The router rejects it, and says what to do. `--accept-writes-without-id` brings the old way back, and `dev` sets it.

**Cost.** Older SDKs can't write until they set a header, or the operator sets that flag.

**Test.** `TestEveryKindOfWriteNeedsAnIDByDefault`, in `internal/router/dynamo`.
