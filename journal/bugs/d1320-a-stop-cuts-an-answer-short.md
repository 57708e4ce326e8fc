# D1320: a router's stop cut a 200 short

**Found by** an independent check of the fix of [D1007](d1007-large-answers-are-cut-short.md). A client read a 15.6 MB batch at 1 MB a second, its router got SIGTERM, and the body ended after 5.6 MB.

**Cause.** A router that was stopping waited 5 s for its connections, which is enough to make an answer. A client has 30 s to take one.

**Fix.** After those 5 s it waits for each answer that has begun, for the rest of that answer's 30 s. Kubernetes' default of 30 s would have killed it first, so the routers in `deploy/` have 45. systemd's limit was long enough.

**Cost.** A client that doesn't read delays a stop by up to 35 s. `dev` still kills its routers after 15 s.

**Test.** `TestAResponseThatHasBegunOutlastsTheDrain`.
