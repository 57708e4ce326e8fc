# Ways around one cut link

**The problem.** Testers found five bugs that each took one cut link: [H56](bugs/h56-one-cut-link-stalls-index.md), [H57](bugs/h57-lock-outlives-router-across-one-cut-link.md), [H58](bugs/h58-node-cut-from-control-keeps-leading.md), [H59](bugs/h59-node-cut-from-peers-is-never-replaced.md) and [H60](bugs/h60-one-control-process-empties-a-healthy-zone.md). Raft keeps a leader for as long as a majority reaches it, whoever else can't. Only routers had a remedy, and the torture mends its cuts before it asks for anything but items.

**The rule now.** What can't go straight goes by way of a third process that reaches both ends. If no such process may be trusted with it, the leader moves.

| who misses whom | what happens |
|---|---|
| a leader, another partition's leader | A follower of the other passes feeds and settlements on ([`detour.go`](../internal/node/shard/detour.go)). |
| a node, the elected control process | Another control process passes reports and calls on ([`ways.go`](../internal/control/ways.go)). |
| a node, all of control | The node hands over to peers that control answers ([`control.go`](../internal/node/peers/control.go)). Control replaces it after the grace, as it would a dead one. |
| a leader, one of its followers | After the grace, control has the third replica lead, or moves the follower ([`links.go`](../internal/control/placement/links.go)). |

## What we rejected

None of these was built, so there are no figures for them.

**Having a follower take over, as routers do.** That was the first plan for all four. But a table's leaders each feed every partition of an index, and each may settle locks with any other leader. With three nodes and one link cut, one end would have to give up everything, and both ends would ask the other to. Control's balancing would then undo it. A detour moves nothing, and costs one hop.

**Passing control's orders through a node.** Any node's certificate could then drop a table on any other.

**Tunnelling TLS through any third process.** This would be one mechanism for everything, and would need no trust. But a tunnel hides the cut from Raft's pings, whose timing judges slow nodes. And every kind of connection would need to notice quickly that it had gone silent, which only pings do today.

**Calling a node that misses control unfit to lead**, like a slow one. An unfit node refuses a router's request to take over, and campaigns 500 ms late. If control reached only one node, requests would pay for that everywhere. So such a node only offers what it leads, and keeps for a minute what routers asked it to take.

**Handing control over for one missing node.** If each control process misses another node, the job would go round for ever.

## Details that matter

- A feeder first sends only its question for routes by the detour. A batch sent that way to a leader that had died would hold its keys for a second.
- In a one-way cut a report can arrive both straight and relayed, and only one answer gets back. So directories go only with the answer that is known to arrive, and a change of way asks for a full report.
- A node that reports but can't be called, as behind a firewall that filters new connections, has its reports rejected after three searches. That makes it the same case as a cut both ways.
- Nodes watch only those with which they share a partition. Emptying a node that is cut off would end the evidence, and it would be filled again. So control has nodes go on watching the peers that they miss, for as long as those report.

## What it costs

Nothing while links work, apart from three bytes in each ping and a few in each report. All of it needs level 4.

`TestEveryFeatureWorksAcrossAnyOneCutLink` cuts each kind of link, each way, and takes a table through transactions, indexes, a split, a backup, a restore, expiry and deletion. In its first run that took 3 to 4 s across a cut between nodes or between control processes, and 6 to 9 s across the others.

With a firewall that dropped only the elected process's calls to one node, a change to a table took 7 s with three control processes, and 19 s with one (one run each). Loans of tokens needed no detour: keys at five times their partitions' shares were served in full across each link of three nodes.

**What is left** takes several faults: a leader that routers asked for keeps control waiting for up to a minute, and a partition all of whose nodes miss all of control takes no orders. A leader that misses every node of another partition [feeds it](bugs/h56-one-cut-link-stalls-index.md#every-node-of-the-index), and [settles locks with it](bugs/h180-a-lock-is-cut-from-its-anchor.md), by way of its own table's nodes.
