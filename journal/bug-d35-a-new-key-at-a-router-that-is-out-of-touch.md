# D35: a router that was out of touch with control rejected a new access key

Found by a tester.

**How it showed.** A key was made while one router was paused for 12 s. As that router woke, it answered `UnrecognizedClientException`, which SDKs don't retry.

**Cause.** A router waited 250 ms for an unknown key, and then said that there was none, even if its last call to control had failed.

**Fix.** It then refuses the request with a 503.

**Cost.** While control is down, a mistyped or revoked key gets a 503 too, and its SDK retries. A link that falls silent is noticed only after up to 10 s, and until then a new key is still rejected there.
Asking control about each unknown key would close that, and let strangers load it.

**Test.** `TestARouterThatIsOutOfTouchRejectsNoKey`.
