# D251: the request ID of the SDK for PHP was ignored

**Found by** an independent tester of clients, at `82ef80ec`.

**How it showed.** With release 3.391 of that SDK, one `ADD 1` whose answer was lost left 2. On a router without `--accept-writes-without-id`, every write was rejected.

**Cause.** It calls its headers `aws-sdk-invocation-id` and `aws-sdk-retry`. Routers knew only the names that the other SDKs use, as its later releases do.

**Fix.** Routers take those as an SDK's ID and count.

**Cost.** One more lookup among a write's headers.

**Test.** `TestTheIDOfTheSDKForPHPCoversItsRetries`.
