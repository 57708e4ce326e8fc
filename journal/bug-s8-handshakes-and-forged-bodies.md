# S8: nothing bounded the CPU of strangers' TLS handshakes, or of bodies sent under a known key's ID

**How it showed.** By reading. Each handshake ran at once, on its own goroutine. And a key's ID is no secret, so anybody could have a large body read and hashed. The hashing did take a lane, but all bodies of a size
shared one flow there, in order of arrival, so forgeries filled the queue and honest requests of that size were refused.

**Fix.** Handshakes, and the reading of a stranger's body, take the turns of [S3](bug-s3-strangers-pages.md). A body that waits to be hashed is charged to the key that last signed a request on its connection,
not to the one that it names. Strangers' flows go by the key that they name as well as by address or size.
At first they didn't, and under the race detector one key's 1,200 new connections then kept out all of another key's large first requests.

**What is left.** Strangers who share an address with honest clients, as behind a load balancer, can delay those clients' new connections, since nothing tells them apart until a signature has been checked.
Nor can a forgery under a key's ID be told from that key's own large first request. Connections that are trusted don't wait for them. Accepting a connection takes no turn, but one goroutine does it. Nothing was measured under a flood of handshakes on real processes.

**Cost.** That of S3.

**Tests.** `TestStrangersHandshakesTakeTurnsAndHoldUpNoTrustedClient` and `TestForgedBodiesDoNotKeepATrustedClientFromItsTurn`.
