# H19: a large request to a starting router was answered after 5.5 s

**How it showed.** A router had yet to hear the keys, control answered after 1.5 s, and the write's partition had no majority. A small request was answered after 4 s, and one of over 16 KiB after 5.5.

**Cause.** A large body isn't read until its key is known, and a request's clock started only once its body had been read.

**Fix.** Whatever time the router puts off reading a request is taken off its arrival: the wait for its key, and a stranger's waits for a turn.

**Cost.** A body that was in truth still on its way during that wait has up to 2 s less to be served in.

**Tests.** `TestTheWaitForAKeyCountsTowardALargeRequestsDeadline` and `TestALargeWriteToAStartingRouterIsAnsweredInFiveSeconds`.
