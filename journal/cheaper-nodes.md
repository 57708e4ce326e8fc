# Cheaper requests on nodes

## The questions for separate machines

On one machine a packet costs a few microseconds and a sync a fraction of a millisecond, so it can't say which savings matter where [a cell](one-cell.md) ran short:
two nodes on four cores, beside a tunnel and a virtual disk that take their share of the same cores.

1. Which of these lowers the latency there, each by itself: fewer wake-ups, letting the third replica's messages wait for a packet, spaced syncs, 8 peers, huge pages, and Cubic in place of BBR?
   The smallest cluster in which a node has its 24 peers is 36 nodes on 18 machines, with 24 more for routers and load.
2. With the ones that are kept, does a whole cell with two cores for each node refuse no bystander, through a tournament and the faults?
   And with 8 peers, which have met no fault? That takes the cell's 30 storage machines, and 67 for its 201 routers and their load.
3. Can a machine of four cores carry one router and its load at the full size's rate, 7,500 a second and as many retries? That takes 20 of the same machines.

The cell's run left two more, for the same 30 storage machines and 50 for routers and load:

4. Now that a node which can't keep up says so, and its requests get their share of a turn, does one slow machine still cost bystanders?
5. Is the cell clean at 60% of the rate, which the routers' machines could carry at full size?
