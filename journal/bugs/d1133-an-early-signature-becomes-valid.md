# D1133: a write that was rejected for an early signature can be stored later

**Open.** The answer now warns of it, but the copy is still stored.

**Found by** an independent check, on real processes, in 3 runs of 3.

**How it showed.** A client's clock was just over 15 minutes fast, so its write got `InvalidSignatureException`, and the outcome *rejected*. The same bytes arrived six seconds later, and were stored.

**Cause.** The router rejects the date, and nothing is recorded. An expired date stays expired, but an early one becomes valid.

**What was done.** The answer no longer says that the write has no effect. For a write, or a change to the cluster, it has `X-Heatsink-Outcome: unknown`, its message says that a copy can still take effect, and it is counted as unknown. It keeps DynamoDB's status and error type, since SDKs correct their clocks by those. The copy is still stored.

| option that lost (only reasoned) | why |
|---|---|
| A rule with no record | Once its date has come, the copy has the very bytes of a new write from a right clock |
| A bar for that one date | A bar is kept for 41 minutes at least, and must outlast the date by 15. That covers clocks that are 15 to 26 minutes fast, and no wrong time zone. Its date, once forgotten, would also bar everybody's writes |
| A new kind of record that lasts until its date has expired | A clock can be years ahead, so it needs a bound, and this answer beyond it. So do a missing table, a full disk, and calls to control. Each write of a client with a wrong clock would take room for hours, which no budget pays for |
| A 500 | SDKs that correct their clocks only on DynamoDB's error would never write again |

**Why that is no fix.** It was first counted as one, and promise 4 was reworded to fit. An independent check then ran boto3 with a clock that was 905 s fast. It raised the 400 and didn't retry, and the copy was stored 8 s later, in 2 runs of 2. The SDK for Go corrected its clock, and its write applied once. So the promise has its old words again.

**A fix to try** (only reasoned). Log a bar for that ID and exact date before answering. Today's records would cover clocks that are up to 26 minutes fast, and one that lasts longer would cover wrong time zones. Only beyond that bound would the outcome be unknown.

**What is left.** A program that looks only at the status and the error's type sees what DynamoDB would tell it. And if an SDK corrects its clock and its retry is stored, a copy of the early attempt that is held until that result has been forgotten applies again. That is [K32's limit](k32-a-very-late-attempt-can-apply.md): the two are signed over 10 minutes apart.

**Cost.** None for other requests.

**Tests.** `TestAWriteThatWasRejectedForAnEarlySignatureIsNeverStored`, marked as expected to fail. `TestAWriteWithAnEarlySignatureIsUnknown` and `TestAnSDKCanCorrectItsClockByTheAnswerToAnEarlySignature` check the answer.
