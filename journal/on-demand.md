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

**What `DescribeTable` shows.** 0.4 showed the budgets as `WarmThroughput`. With 40,000 there, a copy from one cluster to another would have warmed every idle table. And as we recall it, Terraform's provider replaces a table whose warm throughput is to fall, which a first setting of 15,000 would have looked like. So an on-demand table shows DynamoDB's 12,000 and 4,000 unless its owner has set one.

## Measured

With [`experiments/on-demand`](../experiments/on-demand/main.go), a new table failed none of 160,000 calls, without retries.

## Left

- A stream of an on-demand table that grows only by load keeps one shard. Following the load would close shards whenever a key is hot, unless control learns each table's rate of writes.
- An import fills an on-demand table by splits for heat, where its raised budget used to split it beforehand. That was not timed.
- Splits for load stay on their three nodes until balancing moves them. A table that needs more than one node at once needs a warm throughput.
