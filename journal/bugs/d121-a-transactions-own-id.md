# D121: a transaction that is repeated under one `X-Heatsink-Request-Id` applies twice

**Found by** an independent tester of clients, at `abcc0f6f`.

**How it showed.** An application set that header, and called `TransactWriteItems` twice through boto3. Both calls applied.

**Cause.** A transaction's ID is its `ClientRequestToken`, and SDKs make up a new one for each call. The page on transactions said so, and the reference said that the header comes first.

**It is open.** The reference has been corrected, which is no fix. None is possible while a transaction's ID is its token:

- A token that an SDK has made is a random UUID, as an application's own may be. So these two calls are also those of an application that chose two tokens, and sends one header with all that it does for an order.
- The interface promises that application two transactions. Letting the header win, or recording both IDs, would answer its second with a 200 and drop it.

So a fix means changing that promise, with an upgrade step. `TestAnOwnIDCoversATransactionWhoseSDKMakesUpTokens` is marked for it.

`e2e/scripts/retries/transaction_under_an_own_id_applies_twice.py` still shows it.

**An attempt, which was undone.** We gave such a transaction a second ID, a hash of the header and its actions. Each item recorded both, and a record, bar or denial under either counted.
The marked test passed, and the script left 70 gold of 100 in place of 40. Different transactions could still share a header.
But two with the same actions and different tokens then both got a 200, and only one applied. The interface says that a transaction's ID is its token, so that is a lost write.

## How it ended

Fixed, by changing the promise: a transaction whose `X-Heatsink-Request-Id` differs from its token is rejected, and told what to do. The router can't tell which ID its application meant, so it no longer picks one.

Letting the header win would have been worse. Our own hook for boto3 sent a new header with each call, so a repeated token would have applied twice. That hook now skips transactions, in the reference, the example and the router's own advice.

**It doesn't wait for level 5**, though we had planned that. The fear was a retry that is rejected after a router of 0.4 had committed its first attempt. But that could also straddle the change of level, so it needed an answer anyway:
the rejection is an [obstacle](d96-rejected-after-an-effect.md#how-it-ended), and an SDK's retry is *unknown*. Without a gate, a program that sends both IDs shows itself while the operator can still go back, and a router that has yet to hear the level is no exception.

**Tests.** `TestATransactionWithTwoIDsIsRejected`, and through boto3 `TestNoTransactionUnderAnOwnIDAppliesTwice`.
