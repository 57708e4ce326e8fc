# 30,000 tables with streams and recovery, on one cell

## The question

The first user has 30,000 tables. Backup sets, recovery and comparisons have only met that number as stand-ins, or with three nodes that shared a few cores. And one machine can't lose power: its tests drop unsynced writes in a file system of their own.

So: with streams and recovery on in 30,000 real tables, do `backup-all`, `compare`, a failover of control, and a loss of power in one zone and then in all finish, with every answer right? One cell of 60 nodes is the smallest cluster that holds them at under 2,000 replicas a node.

## How it was run

`1b50d5bd` ran once, for 32 core-hours: 15 virtual machines of six cores with four nodes each, in three zones, three control processes, two routers, and MinIO with its objects in memory. Each table had one partition, a stream and recovery.

[The load](../experiments/many-tables/counters.go) made 5,000 calls a second: strong reads, updates of counters, and transactions on two tables. Each counter has one writer, which repeats a write under its ID until it is answered, so every answer can be checked exactly. The items were tiny, so this says nothing of large data.

A loss of power killed the processes and dropped their unsynced writes. Their marks were then deleted, and they restarted in a new time namespace, as after a reboot.

## Results

**No answer was wrong**, in 2.38 million calls.

| step | it took | the load's p50 and p99 meanwhile, ms | checked |
|---|---|---|---|
| No step | | 7, 21 | |
| First copies for recovery, as the load began | | up to 920 and 4,900, for 20 s | |
| `backup-all` | 4 min 14 s. About 65 tables a second, and 270 once [H1560](bugs/h1560-control-runs-out-of-ports.md) was fixed | 8, and 350 before that fix or 30 after | The set was whole |
| Each control process killed in turn, during that set | | 8, 61 | The set went on |
| `compare` | 6.8 s | 9, 310. The longest call took 0.9 s | The replicas agreed |
| One zone without power for about 55 s | `status --check` passed 2 min after its return | 13, 55 while it was down. Then 30, 250. The longest call took 2.9 s | |
| All zones, routers and control without power | Calls were served within 11 s of the start, and `status --check` passed after 16 s | 40, 300 afterwards | All 60,000 counters, and every record of all 30,000 streams, once and in order |
| `restore-all --at` the last second before that loss | 600 tables in 16 s | | Each counter within its bounds, and each transaction whole |
| `restore-all` of the set | 600 tables in 11 s | | The same |

The check of restores can fail: given a time that was 20 s early, it found 732 faults.

## What broke, or looked wrong

1. **Control ran out of ports** towards the store (H1560, fixed). Until then 13,003 first copies and 3,399 steps of backups were held up, control used 3.4 cores, and it missed nodes' reports 66 times. That probably explains the load's first 20 s, which were not run again.
2. **A zone's short outage left the cell four times slower, and it stayed so** until the run ended, four minutes later, with no replica moving. The zone's nodes had passed their grace of 20 s, since tiny tables rebuild quickly, so control began to rebuild them. One node that we sampled then had 37 peers, where placement aims at 24, and leaderships ranged from 157 to 545 a node. It used a quarter of a core. More peers mean more packets, which are dear on these machines, but the cause was not traced.
3. **`restore-all` makes 37 to 56 tables a second**, so 30,000 would take 9 to 14 minutes, however small they are. A restore of all of them was stopped after 2,410.
4. `status --check` failed just after `compare` had ended, for 122 partitions that had yet to compare. `compare` asks the nodes, and control hears of them a moment later (by reading).
