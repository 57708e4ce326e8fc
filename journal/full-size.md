# The full size, with cells

## The questions

[One cell](one-cell.md) has run at its share of production's load. But routers and control are shared by all cells, and the only run with 600 nodes [collapsed](scale.md#what-gave-way) at a third of the load.
One machine of 32 cores serves about 10,000 requests a second in that shape, and the simulation has no limit on CPU or packets. So these need the whole size, on separate machines:

1. Do 600 nodes and 200 routers serve 1.5 million requests a second from 30,000 tables, with every answer right?
2. Offered more than the machines can carry, do they hold a plateau and recover, or collapse again?
3. What do a tournament, the loss of its hottest leader's machine, a restart of the routers and the loss of a zone cost bystanders, at a rate that the machines can carry?
4. How much CPU does control take, and what is the most that any node sends?

A smaller cluster can't say, since what is in doubt is a router with 600 streams, tables that span cells, and control with all of them. Two cores for each node and four for each router and its load were barely enough for one cell, so it takes 2,024 cores.
