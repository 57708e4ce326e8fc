# F10: hot keys hold their clients' connections for seconds before they are refused

This bug is open. A hot key's request should be refused within 30 ms, since it holds a connection that its client's other keys need.

**How it shows**, on real processes at `8412c88`, in 17 of 62 runs:

- After three nodes were paused, one key held all 256 of its client's connections for 0.95 s.
- Hot keys with items of 100 to 390 KB waited the full 3 s for tokens, with no fault.
- After a failover or a restart, keys that were asked for 45 times a second waited up to 3.9 s.

**Cause.** A router recalls a hot key's request only if the node is silent. A leader whose followers have stopped still answers pings, and keeps what it has admitted.
The last case was not traced. Most likely the new leaders, or the keys' baselines, didn't count them as hot.

**What was tried.** Nothing yet. The router could also recall a request by its age. More of the hot keys' writes would then end as unknown.

**Test.** `TestAKnownHotKeyIsNeverKeptWaitingForARefusal` has the first two cases, and is marked as expected to fail.

**Worse since the other fixes.** In the tournament's `twice`, `retries` and `fixed,packed`, hot keys' longest wait rose from 34–38 ms to 56–92 ms ([the figures](what-the-fixes-cost.md)). Which fix did that was not traced.
