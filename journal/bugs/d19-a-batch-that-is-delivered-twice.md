# D19: a batch that was delivered twice called a written item unprocessed

Two testers found the first case, each on their own, and one of them the second. Both were holes in [D13's fix](d13-rejected-batch.md).

**How it showed.** On real processes, a proxy lost the answer to an SDK's `BatchWriteItem`, and sent the same bytes to another router, as load balancers can be set to do. One key had turned hot meanwhile, and came back as unprocessed.
The client sent it again under a new ID, and so undid another client's later write, three times in three.

In the second case a batch for two tables was repeated through a router that hadn't yet heard that one of them had been deleted and made again. The item that the first attempt had put in the new table was called unprocessed.

**Cause.** The router asked for proof that a refused item had never been written only if it saw a reason to doubt. It took `amz-sdk-request: attempt=1` to mean that no other copy exists,
and it asked nothing about an item whose table seemed to be gone.

**Fix.** An item of a call that has a client's ID is unprocessed only on its leader's word, whatever the SDK has counted. If there is no leader to ask, as for a table that is gone, the call is unknown.

**Cost.** An SDK's batch that is partly refused now costs what one under the client's own ID did: a round trip, and a small entry in the log for each refused item. If one of its partitions is unreachable the call is a 500,
which the SDK retries, where it used to list that partition's items as unprocessed. Neither was timed.

**Tests.** `TestACopyOfAnSDKsFirstAttemptCallsNoWrittenItemUnprocessed` and `TestAnItemWhoseTableSeemsGoneIsNotCalledUnprocessed`. The proxy's case was run again with boto3, and the later write stayed, three times in three.
