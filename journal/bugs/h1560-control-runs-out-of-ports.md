# H1560: with thousands of tables, control ran out of ports towards an S3 store

**Found by** [a run with 30,000 tables](../many-tables-on-one-cell.md). First copies for recovery and `backup-all` were held up with `connect: cannot assign requested address`, and control missed nodes' reports. It took no fault.

**Cause.** The AWS SDK keeps ten idle connections to a host, and control makes far more calls at once. It closed the other connections after one call each, and each closed one holds its port for a minute: 16,271 were held when we looked. One machine never showed it, since Linux reuses such ports on loopback.

**Fix.** The client keeps as many idle connections as it may open. The same set then went on at about 270 tables a second, where it had made 65, and nothing more was held up. Nodes, exports and imports share that client.

**Test.** `TestBurstsOfCallsShareTheirConnections` used 442 ports without the fix, against a limit of 128.
