# On-demand tables, and DynamoDB's capacity

## The problem

Tables that were sized for DynamoDB were throttled here. An eventually consistent read cost a whole unit, where DynamoDB charges half. An on-demand table had a budget of 2,000, because every budget brought partitions: one for each half ceiling. A default of 40,000 each way would have given each of 30,000 idle tables 16 partitions, and its stream 16 shards (320 of each in `dev`).

## Half-price reads

The router marks the request (`half_price`), and admission halves what the budget pays. The ceiling, heat and the demand by which a partition splits still count whole units, since they stand for a leader's work.

- **Why not go by `strong`?** A global index is read with strong reads of its hidden table, and a page's payment and a transaction's are not strong at all. A leader of 0.4 ignores the mark and charges the whole price, so it needs no level.
- **Where demand meets a budget, it is converted**, by the share of the partition's last period that was half price. Without that, a partition whose budget paid for 1,200 reads at a ceiling of 800 was "not split: the budget is the limit".
- **Shared reads** gather by price as well as by item. One group with two prices would have needed counts of each in the request and in every grant. So a crowd of both kinds costs the ceiling two reads where it cost one, and the pace spaces them.

## What a table has partitions for

| option | why not |
|---|---|
| Control raises the budget as load comes | A new table is refused until control has heard, and can't grow with control down. |
| Only the default budget brings no partitions, and a limit still does | A table that is capped at 30,000 would have 12 partitions, and one without a cap 1. |
| Nodes go by the cluster's level | A table's settings would no longer follow from its record. An old catalog, which believes in level 4 for a moment, would cut every budget to 2,000. |
| **Settings name what the partitions are for (`warm`), apart from the budgets** | Chosen. Splits for heat already make room in under a second, and ordinary keys wait for them. |

One function, `split.Provision`, feeds splits, merges, spreading, keys' limits and the number of a stream's shards, so they all followed. Two things still go by the budgets: the limit on splits for heat, and the groups of an announced event.

A record of 0.4 has no `warm`, and keeps the old rules until control rewrites it after the upgrade. It then stays warm for the partitions that it had, since a large limit was how 0.4 prepared for an event.

**What `DescribeTable` shows.** 0.4 showed the budgets as `WarmThroughput`. With 40,000 there, a copy from one cluster to another would have warmed every idle table. And Terraform's provider destroys and replaces a table whose warm throughput is to fall (version 6.46 planned that for 13,000 to 12,500), which a first setting of 15,000 would have looked like. So an on-demand table shows DynamoDB's 12,000 and 4,000 unless its owner has set one.

## Measured

[`experiments/on-demand`](../experiments/on-demand/main.go) played these against `heatsink dev` with three nodes, two routers and a ceiling of 10,000. Cluster and client shared nine cores of a busy machine. Calls come on a schedule, for a million keys, with **no retries**, from the moment that the table is `ACTIVE`. "Before" is `aec8214f`. Each figure is one run unless it says more.

| table | traffic a second | failed before | failed now |
|---|---|--:|--:|
| 1,000 read units | 1,400 eventual reads | 28% | **0** |
| The same | 3,000 of them | | 33%, so 100.0% of the budget was served |
| New, on demand | 5,000 reads | 60% | **0** |
| The same | 3,000 writes | 33% | **0** |
| The same | 12,000 reads and 4,000 writes, for 10 s | | **0** of 160,000, in three runs with eventual reads and three with strong ones |
| The same | twice that | | **0** of 320,000, though the slowest waited 0.7 s |
| 100 write units | 500 writes for 20 s | 79% | 79%: nothing is saved up, since 110% is promised |

In the six sudden runs the 99th percentile was 213 to 268 ms and the slowest call took 378 ms, where a table that was provisioned for the load had 29 and 76 ms. That is the wait for the first split.

**A wrong start.** We first used the AWS SDK for Go, with its default retries. No call failed in three runs, but the median was 2 to 4 s. A provisioned table had the same: the SDK used five cores, and offered the load late. So those runs show little, and the rig got a lean client.

**Bystanders** were 700 strong reads and 300 writes a second, beside one key with 20,000 reads, on a default on-demand table. The budget used to stop that key, and now the ceiling does. In three runs each, in turn, none was refused. Their 99th percentile was 242, 11 and 15 ms before, and 13, 13 and 19 ms now, against 11 ms with no hot key.

**Idle tables** have one partition, as before. With 3,000 of them the nodes used 0.03 to 0.04 cores either way. They had 490 to 497 MiB before and 500 to 545 MiB now, and 523 to 529 MiB now with provisioned tables, so the rise isn't this mode's. 30,000 were not tried.

**Warming** an empty table for 225,000 units took 5.5 to 7.3 s on nine nodes, in three runs. Each node then had 15 replicas of its 45 partitions, and led 4 to 6.

## Encryption and health checks

`SSESpecification` needs control's `--encrypted-at-rest`, and not a router's flag, so that all routers give one answer. The table records it, or Terraform would ask again at every plan. A `KMSMasterKeyId` stays rejected, since its owner would believe that revoking the key locks the data. OpenTofu applied an encrypted table and then a warm throughput, and planned no change after either.

`GET /` on the client port was a redirect to the console, which a load balancer that wants a 200 takes for a failure, and one that accepts a 302 takes for health while the router stops. It now follows readiness, unless a browser asks. Responses are still never compressed, and there is no CORS.

## Left

- A stream of an on-demand table that grows only by load keeps one shard. One consumer reads 36,000 records a second from that, which is nearly the default budget. Following the load would close shards whenever a key is hot, unless control learns each table's rate of writes.
- An import fills an on-demand table by splits for heat, where its raised budget used to split it beforehand. That was not timed.
- Splits for load stay on their three nodes until balancing moves them. A table that needs more than one node at once needs a warm throughput.
