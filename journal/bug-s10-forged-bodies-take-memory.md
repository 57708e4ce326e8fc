# S10: strangers' forged bodies take several times the router's memory for bodies

This bug is open. A tester found it while attacking [the last fix of S8](bug-s8-handshakes-and-forged-bodies.md).

**How it showed.** 4,000 TLS connections from one address each streamed a forged body of 1 MB, under a key's ID, and reconnected. The router reached 2.9 GB resident, where bodies may take 512 MiB. Trusted connections were unharmed.
It did so before that fix too. But with 8,000 it reached 0.6 to 0.8 GB before, and 2.1 to 2.9 GB after, since such strangers now keep their places for longer.
With only 4,096 files, honest newcomers at other addresses also waited up to 8.2 s, against 1.9 s before, and 19.5 s against 8.5 s beside handshakes from 1,000 more addresses. With 20,000 files they didn't wait.
That fix was kept, since the same peak could be reached without it, and without it honest newcomers are evicted.

**One cause.** The budget counts a connection's memory as free once it has evicted it, but one that waits for a turn keeps its buffer until the turn comes.

**What was tried.** Waking such a connection made the test pass, and changed little on a real router: 2.8 GB, with 1.1 to 1.4 GB live either way. So it was left out.
The rest is probably the buffers that bodies have outgrown, which are pooled and not counted, what each connection holds, and garbage as large as all those. That wasn't profiled.

**Test.** `TestAStrangerThatIsEvictedForItsMemoryWaitsForNoTurn`, marked as expected to fail, shows only that one cause.
