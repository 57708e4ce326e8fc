# D1133: a write that was rejected for an early signature can be stored later

**Open.** No fix has been tried.

**Found by** an independent check, on real processes, in 3 runs of 3.

**How it shows.** A client's clock is just over 15 minutes fast, so its write gets `InvalidSignatureException`. The same bytes arrive six seconds later, and are stored.

**Cause.** `sigv4.CheckDate` rejects the write at the router, and nothing is recorded. An expired date stays expired, but an early one becomes valid. The [promises](../../docs/promises.md#retries-and-late-copies) say that such a rejection covers only its attempt, but the answer to an SDK's first attempt doesn't.

**A fix to try.** The signature is good, so a bar could be logged for that date. It would have to last until the date has expired, however far ahead that is. It must also spare an SDK that corrects its clock and retries under the same ID.

**Test.** `TestAWriteThatWasRejectedForAnEarlySignatureIsNeverStored`, marked as expected to fail.
