# S16: denials at the console leave no audit line

**Found by** an independent tester of access and limits, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** security (minor). **Promise:** P54. `docs/security.md` says that "a call beyond its key's rights" is logged.

**It takes** a read-only key that logs in and posts to `/console/calls/Heatsink.DescribeCluster`. It then puts the administrator's ID into its cookie, and tries again.

**Expected:** both are turned away, and logged. **Got:** both are turned away (400 and 401), and nothing is logged. A cookie is an HMAC under the key's secret, so guesses at a secret can be tried there with no trace.

**Runs:** 3 of 3. The control makes the same two calls with signatures, and gets `audit=denied` and `audit=signature`.

**Cause:** `Server.View` (`internal/router/dynamo/handle.go`) never calls `auditor.rejected`, which only `call.run` does. `loggedIn` (`internal/router/console/session.go`) logs no bad cookie.

**The fix.** The console's calls go to the same auditor as signed ones. A cookie that is forged, has ended or is a revoked key's is logged as `login`, and so is a request from another site's page. A request with no cookie isn't, since every visit begins with one.

**What it costs.** A browser that holds another cluster's cookie for the same host causes such lines too.

**The test.** `TestDenialsAtTheConsoleAreAudited` runs the tester's script.
