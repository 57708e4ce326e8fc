# S8: nothing bounded the CPU of strangers' TLS handshakes, or of bodies sent under a known key's ID

**How it showed.** By reading. Each handshake ran at once, on its own goroutine. And a key's ID is no secret, so anybody could have a large body read and hashed. The hashing did take a lane, but all bodies of a size
shared one flow there, in order of arrival, so forgeries filled the queue and honest requests of that size were refused.

**Fix.** Handshakes, and the reading of a stranger's body, take the turns of [S3](s3-strangers-pages.md). A body that waits to be hashed is charged to the key that last signed a request on its connection,
not to the one that it names. Strangers' flows go by the key that they name as well as by address or size.
At first they didn't, and under the race detector one key's 1,200 new connections then kept out all of another key's large first requests.

**The turns then harmed honest clients.** 8,000 TLS connections were made at once from one address, each with one signed read, to a real router on four cores that it shared with them (RSA 2048, so one turn and about 650 handshakes a second).
A fifth failed. Each of a connection's turns waited behind all the other connections, so its request's time ran out, and those that only waited for the router were evicted as silent.
Now a connection that has begun has a flow apart from those that haven't, a handshake costs more than all the turns that follow it, and nobody is evicted while waiting for a first turn.
Then 207 of the 8,000 failed, none with an answer. Their client probably stayed silent for over half a second (not traced). Without TLS all 8,000 were served within a second.

A dear first turn without TLS too was a wrong guess: one key's 1,200 large requests then held up another's first ones, and `TestAGuestKeysSlowCallsLeaveRoomForLargeWrites` failed under the race detector.
The same cause had made its slowest write take 3.3 s before. A head must be read to learn whose it is, so that turn is cheap, and later ones cost by their bytes.

**Under a flood** of handshakes from one address, on the same router (one run each, before turns cost by their bytes):

| handshakes under way | the router's cores | a trusted connection's slowest read | a new connection from another address | one from the same address |
|---|---|---|---|---|
| 2,000 | 1.3 | 7 ms | 12 ms at most | 3 s |
| 6,000 | 1.4 | 5 ms | 3 s | 9 s |

All of those reads were served. The second row's 3 s had a cause of its own: past 4,096 strangers, newcomers waited in the kernel's queue, which knows no addresses. Evicting the flood's would also have evicted a load balancer's honest rush.
Now the router goes on accepting, and newcomers wait in a lobby that is fair by address (`httpd/lobby.go`). There they hold a file, but no goroutine or buffer. An address that has nobody waiting gets one of a few further places at once.
If the lobby takes the last slot for a connection, the newest from the address that has most waiting is closed unread. `TestOneAddressCannotKeepAnothersNewConnectionsWaiting` shows both cases.

**The flood again, with the lobby.** 6,000 handshakes under way from one address, RSA 2048, and four cores for the cluster and the flood together. One run each:

| | handshakes a second | the router's cores | a trusted connection's slowest read | a new connection from another address | one from the same address |
|---|---|---|---|---|---|
| without the lobby | 659 | 1.1 | 7 ms | 3.1 s | 9.3 s |
| with it | 676 | 1.3 | 12 ms | 45 ms at most, 7 ms in the median | 9.0 s |
| with the two mends below | 626 | 1.2 | 8 ms | 17 ms at most, 7 ms in the median | 10 s |

All of those reads were served, and the router stopped in 5 s with the flood still on. In an earlier run with the lobby, the flood bound each socket to its address before connecting, and only 258 handshakes a second were made (not traced).
Another address then waited 62 ms at most, but a connection from the flood's own address was closed after 33 s.

**The rush again** lost more connections with the lobby than without. We didn't find out why. In both, a client that shares its cores with 8,000 others can be silent for half a second: when the same rush was spread over 2 s, neither lost any.
But evicting it gains nothing while hundreds wait for a first turn, since whoever gets its place only joins them. So nobody is evicted for a place until the turns have caught up.

| | of 8,000, those that failed in each run |
|---|---|
| without the lobby | 56, 93, 10, 1,032, 707, 39 |
| with it | 1,285, 386, 764, 1,027, 1,963, 292 |
| with no eviction while the turns are behind | 0, 0, 0, 0 |

**The lobby could be kept waiting for good.** An address that opened a connection before each that it closed never had anybody waiting. So it always got one of the further places, and no ordinary place came free.
Now only a few more may pass the lobby than have left it. This was shown on the lobby alone, not on a real router.

**Putting off eviction then let one address hold up another.** One address sent 6,000 first messages of a handshake, and then nothing. A second took the further places with 256 silent connections.
No place came free until the turns had caught up, and a third address's new connection waited 4.7 s (one run). Turns are fair by address, so that newcomer would not "only have waited for a turn".
Now eviction is put off only while everybody in the lobby is from an address that already has somebody waiting for a first turn. The same attack then cost 0.5 s in three runs, which is the time that every stranger is spared.
The rush of 8,000 from one address still lost none, in six runs. By reasoning, a rush from many addresses can lose its slowest clients, as it did before.

**Strangers at many addresses still got honest newcomers evicted.** A tester found it. 8,000 connections from 250 addresses or more sent the first message of a handshake, and one more address kept 3,000 silent, so eviction was never put off.
Only the first turn stopped a stranger's half second. An honest request over TLS needs several more, each behind a handshake from every other address, so its time ran out while it waited for the router, and it was closed as silent.
Now each of a connection's first 32 turns stops that clock, until it has had an answer. Further ones don't, so a stranger can't keep its place by always wanting another.

A real router with one turn, RSA 2048, and an address of its own for each honest client. Each cell is of about 49 first requests, in one run unless it has more figures:

| beside the silent address | small requests evicted, before | after | requests of 40 KB evicted, before | after |
|---|---|---|---|---|
| 250 addresses | 4 | 0 | 44 | 0 |
| 1,000 | 33, 19, 21 | 0, 0 | 47, 46, 47 | 0, 0 |
| 1,000, which go on to send a byte every 100 ms | 34 | 0 | 47 | 0 |

They are still slow: beside 1,000 addresses, about 2 s in the median for a small request and 4 to 5 s for a large one. In each run of the second row, 3 large ones ran out of time and got `unreachable`.
A stranger can now keep its place for 31 more waits. With 8,000 that sent a byte every 100 ms from one address, an honest newcomer at that address waited 8.1 s in the median, where it had waited 7.8, and one at another 0.02 s, as before (one run each).
By reasoning, a first request of some hundred KB, or one that arrives in many small pieces, needs more than 32 turns, and can still be evicted in such a flood.

**What is left.** Strangers who share an address with honest clients, as behind a load balancer, can delay those clients' new connections, since nothing tells them apart until a signature has been checked.
Nor can a forgery under a key's ID be told from that key's own large first request. Connections that are trusted don't wait for them. Accepting a connection takes no turn, but one goroutine does it.

**Cost.** That of S3. And a rush of more connections than a router may have sees some closed with no answer, where the kernel would have had them try again.

**Tests.** `TestStrangersHandshakesTakeTurnsAndHoldUpNoTrustedClient`, `TestNewcomersWhoWaitForATurnAreNotEvictedForOthers`, `TestAConnectionThatHasBegunGoesBeforeThoseThatHaveNot`,
`TestAStrangerIsNotSilentWhileItWaitsForTheTurnsOfItsFirstRequest`, `TestAStrangerCannotKeepItsPlaceByAlwaysWantingAnotherTurn`,
`TestNobodyIsEvictedForNewcomersWhoWouldOnlyWaitForATurn`, `TestHandshakesFromOneAddressDoNotKeepAnotherInTheLobby`, `TestThoseWhoPassTheLobbyCannotKeepItWaitingForGood` and `TestForgedBodiesDoNotKeepATrustedClientFromItsTurn`.
