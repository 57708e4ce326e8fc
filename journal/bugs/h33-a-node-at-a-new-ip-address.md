# H33: control couldn't command a node that had come back at another IP address

Found by a tester.

**How it showed.** Members went by host names. A node's address began to drop packets, and the node was killed and started at another. It served requests at once, but an `UpdateTable` or a backup took up to 24 s, and control's log wrongly advised `rebuild-map`.

**Cause.** Control keeps one connection to each node, and a call that times out doesn't end it. It led to the old address until a keepalive failed.

**Fix.** Control dials a node anew when its report names another boot.

**Cost.** Calls that control has already made to the new run, before its first report, fail once and are repeated.

**Test.** `TestANodeIsDialledAnewOnlyOnceItHasRestarted`, which checks the rule and not the network. The tester's script took 0.3 s for each of three nodes with the fix, and 1, 24 and 23 s without.
