# H1542: the tests' cut of a link could leave one of its connections open

**Found by** `TestEveryFeatureWorksAcrossAnyOneCutLink`, which failed twice on a busy machine. With the link from a node to a router cut, a split was made, and its call timed out for 90 s.

**How we knew.** The second failure left its logs. The node that was cut off had made the split 5 ms after the router was asked, so it had just answered the router's probe. The router never found it silent. So its stream of requests was open, and only the connection that carries splits was cut. The error, "the partition has no leader", came from a last probe that had no time left.

**Cause.** A relay learns who dialled a connection by listing each process's descriptors and reading their links. An event loop takes a socket over by duplicating its descriptor and closing the old one, just after the handshake. A search that ran at that moment saw neither, and the connection then belonged to nobody, so no cut applied to it. Any test of a cut could be weaker than it claimed in the same way.

**Fix.** A search that finds nobody is made once more. A socket moves only once.

**A wrong guess.** Before we had logs, we blamed [H1540](h1540-a-disowned-leader-is-never-complained-of.md), which fitted the message. The test failed again with that fixed.

**Left alone.** A split needs its own connection's answer. If only that connection is lost and no new one can be made, the router doesn't complain of the leader.

**Test.** `TestADiallerIsFoundThoughItMovesItsSocket` failed 10 runs of 10 without the fix, and passed 100 of 100 with it.
