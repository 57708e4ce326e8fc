# D37: of two changes to a table at the same moment, one was lost

Found by a tester.

**How it showed.** One client set a table's `MaxReadRequestUnits` as another set its `MaxWriteRequestUnits`. Both got a 200, and in 19 rounds of 20 one limit kept its old value.
A switch to `PROVISIONED` was undone in the same way, by a call that named no billing mode. And two calls both turned time to live on, for different attributes. It took no fault.

**Cause.** A router reads the table, checks the call against it and works out the whole new setting. Control stored that without asking whether the table was still what the router had read.

**Fix.** The update names the old value of each setting that it changes, and control rejects it if that is another by now. The client gets a `ResourceInUseException`, as it would from DynamoDB for a table that is being updated.
Like any rejection it is final for that request ID, so a late copy can't apply. The table's ID needn't be compared: another table with the same setting would have led to the same update.
Having the router read and try again was considered. It would need an answer that decides nothing, and so a new argument that a call applies at most once.

**Cost.** One of two such calls must be made again. An update has two more fields.

**Tests.** `TestOfTwoUpdatesAtOnceNoneIsAcknowledgedAndLost`, on real processes, and `TestAnUpdateThatAnotherHasOvertakenIsRejected`.
