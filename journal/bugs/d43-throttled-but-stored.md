# D43: a write that ended as throttled had been stored

**How it showed.** With the stock SDK for Go, busy cores and no fault, 11 to 95 of 5,000 writes to a hot key ended as `ProvisionedThroughputExceededException` and were in the table.
A game that refunds a throttled entry then refunds a player who got in.

Each answer was true of its own attempt. The first was *unknown*, because [the fix of F10](f10-hot-keys-wait.md) gave a hot key's write up after 30 ms of silence, even if it was in the log.
The SDK retried, and the router shed the retry without a look at its ID. But an application sees only the last attempt.

## The rules now

1. **A write that has been sent is waited for**, however hot its key. It is unknown only at its deadline, after 4 s.
2. **The bound on connections moved to before sending.** A router already sent a hot key nothing once its leader had been silent for 30 ms, and a leader logged none once its followers had been for 60.
   Now a router also stops at 16 writes of one hot key, if none has finished for 30 ms. That covers a leader that answers pings while its disk is stuck.
3. **A refusal over a limit is held back until the leader has said that it hasn't seen the ID**, if the write may be a retry. This is in one place in the router, so it covers shedding, windows, admission and batches alike.
4. **No write is logged after its deadline.** Otherwise the leader's "not seen" could become false a moment later.

## How a router learns that an ID is unseen

A retry can come to any router, and a client that sets `X-Heatsink-Request-Id` doesn't say that it is one. For such a client, every refused write must be checked. Only the last row was built; the others were reasoned.

| option | why not |
|---|---|
| The router that said *unknown* remembers the ID | The retry goes to another router. Telling the others needs the links that have just failed. |
| Each router remembers what it refused, and sheds the next attempt | Only an SDK's count shows that no attempt went elsewhere between the two. Behind a balancer it saves one check in as many as there are routers. |
| Retries are never shed | Each would be decoded, sent whole and ranked. They would also get the tokens that first attempts are shed to leave. |
| Leaders push the IDs of hot keys' writes to routers | A router's copy is always a little old, and a write can be logged just before its deadline. Each router would also need the ten minutes from before the key was hot. |
| Leaders vouch that nothing of a key is in doubt, and routers ask only without that | It would cost nothing in a calm storm. But it needs routers to acknowledge replies, a rule for writes that come late, and all of the last row for ten minutes after any crash. It misses answers lost between router and client. It could still be added on top. |
| Log a bar for each refused retry, as [batches do](d19-a-batch-that-is-delivered-twice.md) | It needs no clock, but makes each refusal cost a write. |
| **Ask, for many IDs at a time** | Chosen. |

An inquiry has 24 bytes for each write. A router sends a node one for each table every 4 ms at most, and the first after a quiet time at once. The node looks among the writes under way, and then in the records, in one job.
It skips admission, so it neither spends tokens nor counts as demand. If the ID is known, the router sends the whole write as a replay, which is answered before admission.

**A deposed leader** lacks its successor's records. A round of heartbeats would rule that out, but at up to 250 rounds a second for each router and partition. So the leader answers only while it holds the lease that it mints under.
That relies on the rates of clocks, and on a refused connection meaning a crash. Only the choice between "throttled" and a 503 rests on it; what is stored doesn't.

**A write that lay in a socket** through a pause used to get its whole timeout again when it arrived. A node now keeps the least difference between its clock and each router's stamps, and takes any excess off the timeouts.
The first batch of a stream has nothing to be compared with, so one that is held up for seconds right after the handshake can still be logged late.

**Free replays** would have reopened [S6](s6-responses-and-replays.md). A leader gives out one ceiling's worth a second, and beyond that says `busy`.

## What it costs

One key with a write budget of 200, on three nodes and two routers that share four cores of a busy machine. Every write has its own ID, so every refusal is checked, which is the worst case. The figures are rough.

| 10,000 refused writes a second, in three alternating runs | before | after |
|---|--:|--:|
| the nodes' CPU with no storm, ms a second | 763, 645, 656 | 788, 667, 816 |
| and with it | 616, 635, 639 | 834, 677, 803 |
| the routers' CPU for each refusal, µs | 32, 36, 37 | 58, 49, 55 |
| a refusal's median time, ms | 0.3 | 4.1 to 4.6 |

So a storm of 50 times the budget adds at most 6% to what the nodes spend on serving the budget. It used to lower that a little. The router pays half as much again for a refusal, since it decodes the key and answers in a later turn.
An SDK's first attempt, and any read, is refused as cheaply as before.

In the simulation's 35 shapes of surge, with four fresh seeds, the same 1,457 of 540,083 bystanders' requests were refused before and after, and 5,805 waited over a second where 5,808 had.
Under `retries` their p99 was 3.7 ms for 3.8, and in the two failovers 4.8 for 4.5 and 679 for 691. Hot keys' longest wait in a failover is now the failover's, for the few writes that had been sent.

Of 200 fresh seeds with an outage's backlog, 17 broke a promise to bystanders, and 18 had before ([F9](f9-bystanders-that-wait.md)). One of the 17 refused a bystander, which none of the 18 did.
The change reshuffled the seeds that are marked for F9: seven no longer show it, and 5000000019 now does.

## What else changed

- **A batch's retry no longer insists.** It sent each refused item ten times more, to reach a replay. That gave retries eleven chances at the tokens, and the inquiry now finds the replay.
- **A bar is sent again until the deadline**, and not for one second, since giving up on it leaves the batch unknown.
- **A slow disk left writes unknown with no fault**, as the new check found in `TestSeedsWithAColdDisk`. They waited for their jobs until the deadline, and the refusal came too late. An admitted write that hasn't been evaluated in three quarters of its time is now refused.

## Wrong guesses

- Inquiries first needed room in the window, as any hot key's request does. Then a write that the window had refused could never be checked, and was always `busy`. Now they need it only on a congested link.
- We first stamped every batch a second time for rule 4. The existing stamp does, except in large batches.

## What is left

- A link that is so full that it loses packets can still leave a write unknown. The checker counts that as a fault.
- On a congested link, or with no leader, a hot key's checked writes get a 503 where they got a 400.
- [A proxy that repeats an SDK's `attempt=1`](k16-repeated-first-attempt-throttled-but-stored.md), and [an attempt whose client has hung up](d51-an-attempt-that-was-given-up.md), needed rules of their own.

## Tests

The history checker has both promises, so every simulation and torture checks them. The planted bug `retry-throttled-though-stored` is caught by 6 seeds of 6, and 47 times in 30 s of torture.
`TestAWriteThatEndsAsThrottledWasNotStored` uses the SDK for Go. Four older tests wanted a hot key's write to be unknown within 50 ms, and now want it to wait and the later ones to be refused.
