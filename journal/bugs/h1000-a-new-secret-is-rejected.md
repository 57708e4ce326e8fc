# H1000: a new secret was rejected at first, if its ID had been used before

**Found by** an independent check: in 6 and 31 of 60 tries, another router gave `InvalidSignatureException`, which clients don't retry.

**Cause.** A router waited for news from control only if it didn't know the ID.

**Fix.** It also waits if the signature doesn't match, and so does a login to the console. It rejects only on news that is later than the request.

**Cost.** A wrong secret is now rejected after about a quarter of a second, as an unknown ID is, and gets a 503 while control is out of reach. Anybody who knows an ID can make requests wait so, and their bodies can't be evicted meanwhile. So those may hold an eighth of the memory for bodies, and more are refused as `busy`.

Holding back the creation until routers have heard of the revocation was considered. It can't help a router that is cut off.

**Tests.** `TestANewSecretUnderAKnownIDIsNotRejected` and `TestANewSecretUnderAKnownIDLogsIn`.
