# Who spends the budget, and how it is lent

## The problem

A table may be admitted 110% of its budget in any 10 seconds, and no more. That is one second of slack in all,
for 200 routers and any number of pauses. Within it, a busy partition must be able to use what its neighbours
don't, and when there isn't enough, the hottest keys must be the ones to go short. How keys are ranked is in
[heat.md](heat.md).

Unless it says otherwise, every figure here comes from `internal/lab/model`, which runs the production
`admission`, `budget`, `heat` and `split` packages in simulated time, with routers, delays and faults, but no
Raft, disks or CPU. `experiments/admission` holds the rivals and prints the tables (`go run . budgets`, `go
run . small`).

## Leaders, against routers that lease tokens

Four designs got the same arrivals:

- **Fixed slices.** Each partition has an equal part of the budget and lends nothing. The control.
- **Router leases**, as DynamoDB describes them: one bucket for the table, from which routers lease ahead of
  need. To keep the same bound as ours, bucket and leases each hold 0.4 s.
- **Router leases, with heat.** The best we could make of it: each router ranks keys by what it sees, and each
  leader ranks them again at its ceiling, both with the production code.
- **Leaders**, which is what was built.

The table has 10,000 units a second in 40 partitions on 6 nodes, behind 4 routers; the small one has 1,000 in
4. 300 keys take 70% of the traffic within 2 s. Nothing may split. The first four columns are the share of
**bystanders refused**; all are the worst of three seeds.

| opening | fixed slices | router leases | router leases, with heat | leaders | leaders: waited | hot served / room | peak 10 s |
|---|---|---|---|---|---|---|---|
| within budget | 6.68% | 2.61% | 0.00% | 0.00% | 0.00% | 100% | 83% |
| within budget, packed | 8.55% | 6.87% | 0.01% | 0.00% | 0.00% | 100% | 47% |
| within budget, all in one partition | 3.26% | 3.07% | 0.01% | 0.00% | 0.01% | 98% | 49% |
| twice the budget | 30.48% | 40.04% | 0.00% | 0.00% | 0.00% | 98% | 105% |
| twice, packed | 9.23% | 8.27% | 0.01% | 0.00% | 0.00% | 100% | 78% |
| twice, no ramp | 32.91% | 43.61% | 0.01% | 0.00% | 0.00% | 98% | 106% |
| twice, hot keys retry tenfold | 83.53% | 88.66% | 0.11% | 0.00% | 0.00% | 99% | 106% |
| twice, 200 routers | 30.48% | 39.84% | 28.31% | 0.00% | 0.00% | 98% | 105% |
| twice, 40 nodes | 30.48% | 40.04% | 0.00% | 0.00% | 0.00% | 100% | 105% |
| twice, hot items of 20 units | 2.72% | 81.98% | 60.91% | 0.00% | 0.05% | 98% | 107% |
| within budget but for hot items of 32 units | 0.80% | 60.38% | 43.25% | 0.00% | 0.06% | 99% | 106% |
| twice, mixed item sizes | 29.01% | 37.36% | 0.00% | 0.00% | 0.00% | 99% | 105% |
| small table, twice | 43.97% | 45.44% | 39.58% | 0.00% | 0.20% | 99% | 106% |
| small table, twice, bursts of 8 | 45.92% | 45.53% | 41.49% | 0.00% | 1.61% | 100% | 106% |
| small table, bursts of 8, mixed sizes | 51.18% | 48.60% | 45.41% | 0.02% | 8.59% | 94% | 106% |
| small table, bursts of 8, no ramp | 49.40% | 49.05% | 44.48% | 0.00% | 2.91% | 100% | 106% |

The result that surprised us: **with four routers, leases with heat are as good as leaders**, and waste a
little less. They fail when each router sees too little of a key to know that it is hot: with 200 routers, or
with mild hot keys on a small table. With 200 routers they also sent 12,643 messages a second to our 333, and
13% of bystanders waited for a lease. Our own messages grow with the nodes instead: 2,842 a second on 40
nodes, and only while the budget is spent.

Be wary of the rivals' rows for large items. Their leases are sized by demand, so routers hoard, and we didn't
tune that. They also refuse a request that finds no token after one round trip, where ours waits.

Quarrystone's mean table takes 50 requests a second. Behind 200 routers, with keys that never repeat:

| partitions | offered | design | refused | waited | served / budget | peak 10 s | messages a request |
|---|---|---|---|---|---|---|---|
| 1 | 80% | fixed slices | 0.00% | 0.0% | 79% | 91% | 0.00 |
| 1 | 80% | router leases | 0.02% | 100.0% | 79% | 91% | 2.01 |
| 1 | 80% | router leases of 5 s | 6.78% | 46.2% | 74% | 82% | 1.96 |
| 1 | 80% | leaders | 0.00% | 0.0% | 79% | 91% | 0.00 |
| 1 | 300% | fixed slices | 66.56% | 0.0% | 100% | 108% | 0.00 |
| 1 | 300% | router leases | 66.60% | 33.5% | 100% | 104% | 1.96 |
| 1 | 300% | router leases of 5 s | 66.65% | 31.1% | 100% | 103% | 1.96 |
| 1 | 300% | leaders | 66.52% | 29.1% | 100% | 108% | 0.00 |
| 4 | 80% | fixed slices | 0.51% | 0.0% | 79% | 91% | 0.00 |
| 4 | 80% | router leases | 0.02% | 100.0% | 79% | 91% | 2.01 |
| 4 | 80% | router leases of 5 s | 6.78% | 46.2% | 74% | 82% | 1.96 |
| 4 | 80% | leaders | 0.00% | 0.0% | 79% | 91% | 0.05 |
| 4 | 300% | leaders | 66.53% | 32.9% | 100% | 108% | 1.34 |

A router sees such a table once in five seconds, so a short lease is never there when it is needed, and every
request pays a round trip. A long lease strands the tokens in routers that don't need them. Tables share
nothing in any of these designs, so 30,000 of them cost 30,000 times one; we didn't run them together.

## One invariant

A token is minted once and expires 0.8 s later, wherever it is. So 10 s can spend 10.8 s of budget.

We considered bounding the *size* of every bucket instead of the *age* of every token (reasoned, not built).
That is simpler until something pauses: a frozen node wakes with a full bucket, and an old and a new pool can
both be full. With ages, nothing else has to be right. Two pools at once only waste tokens, so the pool needs
no election of its own and no log.

Tokens travel only as the answer to a question. The answer states their life from when the question *arrived*,
and the asker counts it from when the question *left*. That needs no agreement between clocks, and no delay
can freshen a token. It is why lenders don't push their spill, as first sketched: the pool calls for it. That
also makes calm free. Nobody calls unless somebody asks, and a call goes to few nodes before it goes to more
([how few](scale.md#a-pool-that-called-on-everyone)).

`TestNoScheduleOverspends` draws delays up to a second, losses up to half, and crashes, pauses, cuts and
handovers, and holds the bound.

## One account for a node, not one for a partition

The sketch gave each partition a bucket. But one shard owns all of a node's partitions of a table, so they
mint into one account. A split then divides no tokens, and a range of one hash, whose slice is nothing, lives
off its neighbours without a message.

## The level

For hot keys on different nodes to get equal shares, all nodes must refuse at the same heat. While the budget
is short, the pool calls on every node each 40 ms. Their answers, and what it held when it called, are a
consistent count of all the table's tokens. That count, over a third of a second of the answering nodes'
slices, is the *level*, and goes out with the next call.

What went wrong on the way:

- **Reserves that didn't fit.** Each node kept at least 1% of the budget for cold keys. On 40 nodes those
  reserves were all the tokens there were, the pool ran dry, and bystanders waited up to 460 ms. A reserve is
  now bounded by the node's part in the table, and a call for cold keys may dip into it. No bystander waited
  after that.
- **A flood outran the level.** With items of 20 units, the level swung between 0.67 and 0, since every key
  that it let by queued for a loan before the next count. We tried a hard cap on that queue, but it refuses
  regardless of heat. Now a node lowers the level by its own queue.
- **Wrong guess: count ageing tokens extra.** About 1% of the budget expired unspent, which cost the hot keys
  2 to 4% of their room. We blamed a lone lender among busy nodes. Weighting its old tokens in the level won
  back about a point, and cut Jain's index from 0.97 to 0.90, so it was removed. What helped was to keep fewer
  tokens standing: a full level went from 0.4 s to a third, and the hot keys' mean share at twice the budget
  from 97.4% to 98.7%.
- **New leaders refused hot keys that were far below any limit.** A successor starts empty, so every level
  read 0 until it had filled. On real processes each leader move cost the hottest keys a visible dip, and the
  seeded simulation found a steady key refused for 0.6 s after a failover. Levels now count as full at first
  and are made good over 3 s. No token is invented: the request waits for a real one. At first a key at its
  ceiling then queued for 200 ms (its p99 on real processes), so waiting requests now lower the ceiling's
  level fivefold; one later run, on a busy machine, gave 48 ms.

## Waiting, and overload

An ordinary request that finds no token waits, up to 2.5 s, so that it outlasts the loss of the pool. The
first version took those same 2.5 s to decide that a table was simply over its budget, and on real processes
it held so many connections that the load generator ran out. What tells overload from a backlog is that a
backlog shrinks. A queue of keys' first requests that has grown twice in 200 ms means overload, and waits then
fall to 50 ms. At three times a budget of 10,000 the longest wait fell from 2,510 ms to 309.

## Items larger than the bucket

An item that costs more than can be gathered (0.3 s of the budget, or 0.6 s if one node leads the whole table)
pays that much and owes the rest. The pool allows one debt at a time, and it is repaid only from what cold
keys leave. So the bound can be passed by less than one item: 400-unit items on a budget of 50 reached 160% in
the worst 10 s, which is two items.

Known weaknesses, reasoned and not run: a debtor that is cut off from the pool can't stop it allowing a second
debt; and only writes log their debt, so a read's is forgotten at a failover. Tables of 1 to 3 units a second
that are spread over several nodes pay for every request this way, and one of 1 a second was served only 72 to
76% of its budget.

### Is it really one item?

160% looks like a broken promise, but it is within the exception: 550 units and one item of 400 make 950, and
two items 8 s apart are 800. So the question was whether faults let a window hold more than 950. They did.

The model had never passed a write's debt on to the next leader, so it could not have said. Once it did
(`Scenario.LogDebts`), we ran that table on six nodes, with cold keys at 80% of the budget and four faults of one kind
in a minute. Each cell is the worst 10 s of 100 seeds, and in how many seeds it was over 950.

| | no fault | crash | handover | pause | cut |
|---|---|---|---|---|---|
| writes, before | 831 | 853 | 854 | **1,169** in 4 | **1,170** in 3 |
| writes, after | 831 | 853 | 854 | 855 | 847 |
| after, with debts not logged | 831 | **1,236** in 8 | **1,231** in 10 | **1,198** in 8 | **1,209** in 10 |

The pool believed in a debt for 0.3 s after its last report. A debtor that is paused or cut off is replaced after a
second, and in between the pool allowed a second debt. Reports now give the amount, and the pool believes in it for as
long as the whole budget would take to repay it, up to 10 s. That costs nothing in calm, since no debt is
repaid sooner: 54.2 units a second were served before and after. `TestASilentDebtorLetsNoSecondItemOvershoot` fails without it.

The last row is how reads behave, though a read costs at most 100 units and not 400. We left that. A new pool could
refuse all credit for 10 s, but on the smallest tables every request is on credit, and they would stop for that long at each failover.
Logging a read would make it a write. A debtor that falls silent before its first report, a few tens of milliseconds, is also not covered.

## Cost

Admitting and finishing a request takes about 250 ns, and a router's look at a cold key 4 ns (`go test -bench
. ./internal/fairness/admission ./internal/fairness/heat`, on a busy machine). A table without traffic has no accounts, no ticks
and no messages. Its tokens for the last 0.8 s are minted when a request comes.

## On real processes

`heatsink bench tournament` and `bench failover`: 6 nodes and 2 routers on 24 cores of an otherwise idle
machine, and the generators on 8 more. It is a virtual machine in which system calls are dear: the calm 7,000 requests
a second keep 10 cores busy. Ratios are the bystanders' p99 in the surge over their p99 in the calm, as median
(range). With no surge at all, single runs gave 0.5 to 1.2, so only a median of several means much. The rows
come from three commits in the last hour of tuning.
`hot-writes,packed` and `large-items` are the earliest, with a calm of 7 s and a surge of 8.

| opening | runs | bystanders refused | reads, ms | ratio | writes, ms | ratio | hot served / room |
|---|---|---|---|---|---|---|---|
| `packed` | 5 | 0 of 31,162 | 3.5 to 3.4 | 0.99 (0.85 to 1.03) | 5.7 to 7.0 | **1.11** (0.85 to 1.29) | 99.7 to 100% |
| `packed,fixed` | 2 | 0 of 12,439 | 3.4 to 3.5 | 1.03 (0.96 to 1.11) | 10.7 to 6.1 | 0.68 (0.44 to 0.93) | 98.7 to 99.7% |
| `hot-writes,packed` | 3 | 0 of 13,074 | 3.0 to 3.0 | 0.99 (0.90 to 1.03) | 4.1 to 4.7 | **1.18** (0.84 to 1.28) | 97.8 to 99.8% |
| `large-items` | 3 | 0 of 86,047 | 2.8 to 3.6 | **1.25** (0.73 to 1.27) | 6.3 to 7.5 | **1.18** (0.85 to 1.20) | 99.5 to 101% |
| `twice` | 3 | 0 of 364,190 | 3.1 to 3.9 | **1.36** (1.19 to 1.63) | 5.3 to 7.9 | **1.47** (1.12 to 1.48) | 96.9 to 97.2% |
| `retries`, 6 routers | 2 | 0 of 244,063 | 3.1 to 29 | **9.6** (9.1 to 10.1) | 8.3 to 35 | **4.3** (3.6 to 5.1) | **94.8** to 96.5% |
| `retries --budget 2500` | 1 | 0 of 30,987 | 3.4 to 3.1 | 0.93 | 5.6 to 5.5 | 0.97 | 100.7% |

A later single run of `large-items`, on a busier host, gave 2.6 and 1.9.

**No bystander was refused, but the 1.1 is missed wherever the total traffic grows, and with large hot
items.** We believe that the machine is the cause, and not admission's queues. The quiet table, which shares
no limit with the surge, slows by as much. Under `retries` the routers answer 100,000 attempts a second and 19
of the 24 cores are busy, while the same storm at a quarter of the size costs nothing over the surge (1.1 to
1.2 in its first 2 s). So what is left to win is the cost of a refusal in the router's HTTP path. We didn't
profile it to prove that.

Equal shares are also missed where a share is two or three requests in the whole window (Jain's index 0.66 to
0.81 with large items, on the small table, and at a budget of 2,500). It is 0.93 or more in the other rows
that were run with a full-length surge.

With the leader of a hot partition killed, and with the pool's node killed and paused at twice the budget (one
run each), no bystander was refused, they were served again in 66, 130 and 1,344 ms, and the table stayed
within 105%.

`bench budget`, on a busy machine, one run each: 99.6 to 105.8% of a budget of 50 behind 200 routers; nothing
refused at 80% of it; at most 107.8% after idleness, and 105.8% through a crash or a pause; 99.5 to 106.5% for
tiny updates to large items. The budget of 100,000 behind 200 routers was not run here.
