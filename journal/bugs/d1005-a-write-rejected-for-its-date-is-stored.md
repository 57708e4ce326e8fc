# D1005: a write that was rejected for its UUIDv7's date was stored seconds later

**Found by** an independent check, by reading, and shown on real processes in 3 runs of 3.

**How it showed.** A client's clock was 5 minutes and 3 s fast. Its write got "dated more than 5 minutes ahead. This attempt had no effect". The same bytes, 6 s later, were stored.

**Cause.** Rejections for dates were not logged. That is sound for a date that has expired, since it stays so. A date that is ahead becomes valid.

**Fix.** That rejection is now a result like any other, for lone writes, batches and transactions, and a bar or a token's claim under such an ID is logged too. Its record is kept until the signature has expired.

The record must not note the ID's date, which can be a year ahead: once it was forgotten, every UUIDv7 before that date would be rejected. So it is filed as if the ID were random.

**Cost.** The rejection now takes a log entry, and is charged as a failed condition is. A transaction's is recorded as a cancellation, which routers report as the same `ValidationException`. Routers of release 0.5 report the cancellation itself.

**Test.** `TestARejectionForADateAheadOutlastsItsCauseAndBarsNoOtherID`.

## Signatures that are dated ahead

A router rejects a signature that is dated over 15 minutes ahead, and a copy of it becomes valid in the same way. One that has expired says nothing of an earlier attempt that was in time.

Both are now [obstacles](d96-rejected-after-an-effect.md): an SDK's retry that meets one is *unknown*, where it had been told that the write was rejected. A first attempt that is dated ahead is [still open](d1133-an-early-signature-becomes-valid.md).

**The limit.** The copy of a first attempt can still be stored when its date comes. It then has the same bytes as a new write from a right clock, so only a record could stop it, and that would have to last for as long as the clock was ahead, which has no bound. These options were only reasoned:

| option | why not |
|---|---|
| A bar or a denial | Both stop all earlier dates, and so the retry that an SDK makes once it has corrected its clock |
| A bar for that one date | It ends with its volume, so it covers no clock that is an hour ahead. Its date, once forgotten, would bar everybody's writes when that time came |
| Answer *unknown* | Some SDKs correct their clocks only on this error, and would never write again |
