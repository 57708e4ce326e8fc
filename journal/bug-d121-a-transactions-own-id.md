# D121: a transaction that is repeated under one `X-Heatsink-Request-Id` applies twice

**Found by** an independent tester of clients, at `abcc0f6f`.

**How it showed.** An application set that header, and called `TransactWriteItems` twice through boto3. Both calls applied.

**Cause.** A transaction's ID is its `ClientRequestToken`, and SDKs make up a new one for each call. The page on transactions said so, and the reference said that the header comes first.

**Fix.** Such a transaction has two IDs (`wire.IDs`, level 4). The second is a hash of the header and the transaction's digest, with the header's date if that is a UUIDv7.
Each item records the result under both, in one log entry. A record, bar, denial or unapplied write under either counts, and a router asks about both before it throttles.

| option that lost (only reasoned) | why |
|---|---|
| Let the header win | The reference's own hook for boto3 makes up a header for each call. An application that used it and set its token would then pay twice |
| Reject a call that has both | It stops every transaction of those applications |
| File the first token under the header, and then run under that | One more sync, before shedding and with no budget to pay for it. A hot key's storm would use up its bystanders' ration |

**A wrong guess.** This page had argued that no fix was possible, since an application may send one header with two transactions. The digest tells those apart, unless they are the same in every action.

**Cost.** Two identical transactions under one header are now one, whatever their tokens. One that has both IDs keeps two records for each item, and its throttle takes twice the lookups. Others pay nothing. It was not timed.

**Tests.** `internal/router/dynamo/second_id_test.go`, `internal/lab/sim/second_ids_test.go` and `TestADenialOfASecondIDStopsAnEarlierCall`. `experiments/clients/own_id_on_transaction.py` left 40 gold of 100 before, and leaves 70.
