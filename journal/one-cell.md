# One cell on separate machines

## The questions

Cells, their pools and the answer to lateness have run only in the simulation and on a few dozen processes. One machine of 32 cores can't stand in for a cell at its true rate:
with 200 routers nothing is batched, so 150,000 requests a second take about 90 cores, and loopback has no limit on packets. So these need separate machines:

1. Does one cell of 60 nodes serve its share of production, 150,000 a second from 200 routers, through a tournament, a lost machine, a restart of the routers and a lost zone? And twice that?
2. How many packets can a machine pass when it talks to over 200 others? Earlier runs suggest anything from 23,000 to 93,000 a second.
3. Where packets are dear, what do 8 peers for a node, and slots of 2 ms between nodes, gain and cost?

The smallest cluster that gives every node and stream its true rate has 30 storage machines of 4 cores, 200 routers with two cores each, and three machines for control.
A trial on seven small machines showed that one core is too few: a router and its load took 62 to 73% of it at 1,500 requests a second, and filled it when a zone was lost.
