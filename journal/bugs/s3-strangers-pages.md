# S3: strangers stopped a router by asking for the console's files

**How it showed.** 2,000 connections with no key each asked once for a file in 5,000 ranges. The router used 34 s of CPU and 1.8 GB, and answered none of 250 honest writes. Plain requests, 350 to a write, did nearly as much.

**Cause.** The file server obeyed `Range`. But the principle that failed was that a stranger's goroutine took no turns: thousands of them competed as equals with the one that reads a node's replies.

**Fix.** `Range` is ignored. And a connection that has yet to be trusted must hold one of a few turns, a quarter of the cores, between any two uses of its socket (`httpd/turns.go`). That is below TLS, so it covers
all that a stranger can cause there, and it makes pipelined requests take a turn each. Turns go fairly by address, and a connection that has had an answer and is still a stranger comes last.
A page or a pipelined request takes a turn on a trusted connection too. No event loop paces those, so any key could have done the same (reasoned).

A page's handler runs on a goroutine outside the turn, since it may wait for a key or for control. Each run needs a turn first, and none computes for long.

**Cost.** A burst of new connections is taken in on a quarter of the cores. Over TLS that is a quarter of the handshakes a second that a router could make before (reasoned). Clients that pipeline, as no SDK does, share that quarter.

**Tests.** `TestStrangersAskingForPagesCannotStopARouter`, `TestPagesAndPipelinedRequestsTakeTurnsThoughTheyAreTrusted`, and `TestNoTurnIsHeldWhileItsConnectionWaits` against a wrong fix.

**Attacked.** 20 connections that pipelined 1,000 reads each had all served within 2 s. A rush of honest TLS connections did not hold: see [S8](s8-handshakes-and-forged-bodies.md).
