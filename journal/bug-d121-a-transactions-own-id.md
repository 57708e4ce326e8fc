# D121: the reference promised that `X-Heatsink-Request-Id` covers a transaction

**Found by** an independent tester of clients, at `abcc0f6f`.

**How it showed.** An application set that header, and called `TransactWriteItems` twice through boto3. Both calls applied.

**Cause.** A transaction's ID is its `ClientRequestToken`, and SDKs make up a new one for each call. The page on transactions said so, and the reference said that the header comes first.

**Fix.** Only the reference has changed. A token that an SDK has made can't be told from the application's, and two tokens must be two transactions, as in DynamoDB.

`experiments/clients/own_id_on_transaction.py` still shows it.
