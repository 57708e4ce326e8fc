# A tree that shows the design

## The controller in parts

`Controller` had 72 methods over one struct, and any of them could touch any field. We listed which methods wrote which fields, and the groups fell out:
an outbox, a changelog, the keys, the nodes, the tables, their partitions, directories, the lifecycle and split credit. What was left had 26 methods, and no state but when to look again.

Two things had tied the groups together. A field held the time, and callbacks read it; now the time is an argument. And `observe`, which takes a replica's word, wrote to three other
groups' sets. Now it returns what it saw, and the controller tells each. One set, `touched`, turned out to be two: tables with a step to take, and directories to refresh.

Packages, as etcd's raft has, were considered and not tried. The parts share `table` and `partition`, whose fields would all have had to be exported.
The old tests, one of which fails the controller over at random under 300 seeds, passed with only names changed. Merges and backups have each since been added as one more part.

## A second binary

Torture intercepts its children's system calls, and no production machine should carry that. The benchmark linked it for one type, the cluster whose links can be cut, which is now `lab/testbed`.
A test reads the production binary's dependencies.

## Tests side by side

The package `e2e` ran one cluster at a time, for seven minutes. Timed one by one, most of its tests used under one core: they wait for a fault to play out, and that wait is the test.
So no wait was shortened, and they run side by side instead. Go's default, a test for each core, would let clusters starve each other, and a starved node looks like a fault that nobody inflicted.

The first try kept one package, with a test for every three cores and at least two. On 20 cores of a shared machine, with a load average of 50 to 70, it took 115 s.
But two at a time took 328 s and 570 s of CPU, with more than two cores to run on, which is too near the limit of ten minutes for a laptop. And the rule knew nothing of other packages, so two cores
could have had four clusters. Now `e2e` is several packages of at most four minutes each when run alone, and each runs one test for every eight cores. On two cores that is two clusters at most, as before.
