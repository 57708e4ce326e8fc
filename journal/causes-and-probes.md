# A cause for every refusal, and a status without control

**Problem.** On a cluster that was short of CPU, the console showed a key getting 2 of 90 units with every limit half used, and named no cause.
`hot-key` says who pays, and hides which limit was full. And with control's majority down, `heatsink status` waited 18 s and gave only an error, just when it was most wanted.

## Causes

| option | verdict |
|---|---|
| More values of `X-Heatsink-Refusal` | Clients rely on today's five |
| The limit in every reply, counted by routers | Routers shed most of a hot key's requests without asking, so they would also need it in every hint. That adds to the path of a retry storm |
| **The leader notes the limit while somebody looks** | Chosen. Admission already knows its obstacle, and a table that nobody watches pays one assignment for each refusal |

A leader also refuses outside admission: an item's queue is full, followers are silent, or a refill can't keep up. These have one remedy, so they are one cause, `replicas`.
It is the zero value, so a refusal that is added later can't be without a cause. What a router refuses for its own overload never reaches a leader, and shows as *busy* on the cluster's page.

## Without control

| option | verdict |
|---|---|
| `DescribeCluster` answers in part after 2 s | Programs take its success to mean that control is up, and would read a count of zero unhealthy partitions as good news |
| `status` gives up after 2 s | It would fail in every election of control, which it now waits out |
| **A second call, `ProbeCluster`, after 0.75 s** | Chosen. The router asks each control process and each node. `status` ends early only if most control processes are silent |

That takes at most 2.25 s and a round trip. The router's traffic is that of its last report, which can be 6 s old while reports time out.
