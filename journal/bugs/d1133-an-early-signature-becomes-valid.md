# D1133: a write that was rejected for an early signature could be stored later

**Found by** an independent check, on real processes, in 3 runs of 3.

**How it showed.** A client's clock was just over 15 minutes fast, so its write got `InvalidSignatureException`, and the outcome *rejected*. The same bytes arrived six seconds later, and were stored.

**Cause.** The router rejects the date, and nothing is recorded. An expired date stays expired, but an early one becomes valid.

**Fix.** The answer no longer says that the write has no effect. For a write, or a change to the cluster, it has `X-Heatsink-Outcome: unknown`, its message says that a copy can still take effect, and it is counted as unknown. It keeps DynamoDB's status and error type, since SDKs correct their clocks by those. The copy is still stored.

| option that lost (only reasoned) | why |
|---|---|
| A rule with no record | Once its date has come, the copy has the very bytes of a new write from a right clock |
| A bar for that one date | A bar is kept for 41 minutes at least, and must outlast the date by 15. That covers clocks that are 15 to 26 minutes fast, and no wrong time zone. Its date, once forgotten, would also bar everybody's writes |
| A new kind of record that lasts until its date has expired | A clock can be years ahead, so it needs a bound, and this answer beyond it. So do a missing table, a full disk, and calls to control. Each write of a client with a wrong clock would take room for hours, which no budget pays for |
| A 500 | SDKs that correct their clocks only on DynamoDB's error would never write again |

**What is left.** A program that looks only at the status and the error's type sees what DynamoDB would tell it. And if an SDK corrects its clock and its retry is stored, a copy of the early attempt that is held until that result has been forgotten applies again. That is [K32's limit](k32-a-very-late-attempt-can-apply.md): the two are signed over 10 minutes apart.

**Cost.** None for other requests.

**Tests.** `TestAWriteWithAnEarlySignatureIsUnknown` replaces the marked test, which demanded that the copy be refused. `TestAnSDKCanCorrectItsClockByTheAnswerToAnEarlySignature`.
