# One cell on separate machines

## The questions

Cells, their pools and the answer to lateness have run only in the simulation and on a few dozen processes. One machine of 32 cores can't stand in for a cell at its true rate:
with 200 routers nothing is batched, so 150,000 requests a second take about 90 cores, and loopback has no limit on packets. So these need separate machines:

1. Does one cell of 60 nodes serve its share of production, 150,000 a second from 200 routers, through a tournament, a lost machine, a restart of the routers and a lost zone? And twice that?
2. How many packets can a machine pass when it talks to over 200 others? Earlier runs suggest anything from 23,000 to 93,000 a second.
3. Where packets are dear, what do 8 peers for a node, and slots of 2 ms between nodes, gain and cost?

The smallest cluster that gives every node and stream its true rate has 30 storage machines of 4 cores, 200 routers with two cores each, and three machines for control.
A trial on seven small machines showed that one core is too few: a router and its load took 62 to 73% of it at 1,500 requests a second, and filled it when a zone was lost.

## The first set of machines

At `6f839f66`, with [switches](../experiments/cells/peers-and-slots.patch) for the peers and slots. Each trial started a new cluster on the same 233 machines, and was run once.

**Nothing collapsed, but the cell was slow at its share of the load.** At 150,000 a second, bystanders' reads took 57 ms at the median and 750 at the p99. Of their requests, 149 in 124,061 were refused in the calm,
16 in the surge, 94 after the machine was lost, 164 while routers restarted, and 8,892 in 142,688 after the zone was lost. All 30.6 million answers were right.
At 300,000 the nodes served 273,000 a second, and 196,000 with a zone lost. **That trial's answers count as unchecked**: our script allowed the generators 12 s to finish, and two thirds of them needed more.

**We had expected packets to be the limit, and it was the storage machines' processors.** A machine sent 15,000 packets a second, and the busiest 23,600, for which the tunnel took 0.5 of a core.
Of its four cores, the two nodes got 1.8, the tunnel 0.5 and other work in the kernel 0.6, and the host withheld 0.5. The nodes were 10 ms late from about 120,000 a second on, and paced their batches.
Twice the load then took only 7% more packets. So the second question no longer decides anything, and we didn't run a test of packets alone.

A node's profile was flat: 10.5% in the memtable's inserts, 11% in writing and syncing files, 15% in sockets, 7% in allocation and 4.5% in Go's scheduler. A request cost the nodes 357 µs, or 220 when they were saturated.

**One machine spoilt the calm.** Its host withheld 2.7 of its cores, and it was over 100 ms late. One of its nodes handed over everything after four seconds. The other stayed just under the 150 ms for that,
and still led 85 of its 174 partitions 15 s later, since control moved only eight for each report. That number had been chosen on clusters whose nodes lead a few dozen.
Control now moves up to a third of them. In placement's test world, a node with 170 then leads none after ten reports, where it still led 98.

### The questions that this left

Nodes have since got event loops and a log of their own, which should cut exactly this cost. Loopback can't say by how much, since the tunnel and the host take their share only on these machines.

1. Do two nodes on four cores now have room at 150,000 a second? The full size can't be given more.
2. With four cores for each node, does the cell meet its targets, at that load and at twice that?
3. Do 8 peers gain anything beside a plain trial of the same length? The first set had none, and its slow machine came and went.

That takes 60 storage machines. Since the number of machines proved not to matter, the routers now share 67, three to each.
