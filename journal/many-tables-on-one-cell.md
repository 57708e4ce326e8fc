# 30,000 tables with streams and recovery, on one cell

## The question

The first user has 30,000 tables. Backup sets, recovery and comparisons have only met that number as stand-ins, or with three nodes that shared a few cores. And one machine can't lose power: its tests drop unsynced writes in a file system of their own.

So: with streams and recovery on in 30,000 real tables, do `backup-all`, `compare`, a failover of control, and a loss of power in one zone and then in all finish, with every answer right? One cell of 60 nodes is the smallest cluster that holds them at under 2,000 replicas a node.
