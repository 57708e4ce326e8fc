# Letting the whole crowd in: combined writes and shared queries

## The problem

A hot key's neighbours were spared, but the tournament itself failed. At a ceiling of 500, with ample budgets, 51 to 52% of 5,000 sign-ups within 2 s failed after four attempts each.
One item took 520 conditional adds a second, and a top 100 was served 140 times a second (`heatsink bench crowd --tags=off`). Users would have had to shard their counters and run a cache.

## Combined writes

**Each write is admitted by itself, and waits in its item's queue as any other does.** A crowd only says when the queues of one key are evaluated, by one job, into one entry.
So request IDs, inquiries, splits and failovers needed no change: the leader still remembers each write as it would have logged it alone, and only the bytes that go to the log are folded.
The entry's change is `layout.change(first row, last row)`, as [planned](change.md), so both kinds of index and the expiry entries follow from it.

The options that lost were only reasoned:

| option | why not |
|---|---|
| Gather in front of admission, and pay with one ticket, as shared reads do | Readers all have one price and one outcome. Writers don't: one is dearer than it said, one is a replay, and one is refused for an index |
| Merge only additions, which commute | A seat number needs a condition and a returned value |
| Evaluate at once, and hold the entry open | It adds a state between evaluated and logged, which expiry, splits and inquiries would each have to know |
| Charge the ceiling after logging | It would no longer be hard. Writes that each return a large item could run up any debt |

**The ceiling is paid in two steps.** A write pays a thirty-second of its price on admission, and the rest is settled when the entry's size is known, before it is proposed. If there is no room then, nothing is logged, and the writes start again as lone ones.

**Records are the cost.** A lone write's takes about 60 bytes of the log besides its result, which would allow about 7,000 a second (reasoned). The ID became the 16-byte name under which it is stored, and figures that equal the last record's are left out.
That was not enough for a sign-up that also sets and returns the player's number: at 8,000 a second the crowd was at its longest wait, and 3% were refused. A small result is now logged as patches to the one before, and a plain seat takes 20 bytes.
We stop at 128 bytes on purpose. Replicas store each result whole, so beyond that the ceiling would count far less than the work.

### What went wrong on the way

- **A fixed first payment let too many in.** Under twenty times the ceiling in writes of 900 bytes, all were admitted, evaluated and only then refused, and their payments wasted a third of the ceiling. The next writes now pay what the last entry's cost.
- **The wait grew when it saved nothing.** The pace lengthens the gap as the ceiling fills. But when records fill it, fewer entries are hardly cheaper. The gap now goes by what an entry repeats.
  A gap of 30 ms is also what routers take for a stalled leader, so replies now tell them the gap.
- **A new leader refused 302 of a crowd's first 2,500.** Its ceiling starts empty, so the write that starts a crowd waited, and all behind it paid in full. Letting any write with company defer left 27. Those were in a first entry that couldn't pay its one unit, which now waits for it.
  The same shows on a table that is a few milliseconds old, where the key must first be found hot. That remains.
- **Under a high ceiling an entry reached 6 MB**, of returned items. It now stops at 256 KiB.

## Shared queries

A query joins the same groups as a `GetItem`. Its identity is the compiled range read, which holds no filter or projection, since routers apply those. A page's payment is never shared.

The steady state worked at once, and the onset didn't. These are refusals among 20,000 reads of 14 KiB that begin with no ramp, in six seeds of the simulation:

| | refused |
|---|--:|
| As for `GetItem` | 3,089 to 5,824 |
| With hot keys' watermarks at the ceiling lowered while a crowd is served | 301 to 584 |
| And sharing from 8% of a second's ceiling, before the key has proved hot | 0 to 7 |
| And that lowering for the whole partition, not only for the shared reads | 0 |

A key proves hot after about 35 requests, which at 4 units each is over half of the ceiling's bucket. Its watermark of 0.9 then refused it until the bucket had refilled, on the 15% that the pace leaves, and routers began to shed.
The last few were the key's own writes, which the third row had ranked below its reads.

A router makes a shared page's JSON once, and reuses it for a request and a reply of the very same bytes. At 4,000 queries a second that took it from 0.80 to 0.60 cores (one run each, on a busy machine).

A page of over about 50 KiB doesn't fit a ceiling of 500 even at the longest wait of 30 ms, so some of its readers are refused (reasoned). A longer wait would serve them, but would hold connections that other keys need.

## Results

[Performance](figures-on-the-way-to-0.3.md#a-crowd-on-one-key) has the figures. The crowd's own targets are met, and the bystanders' target of 1.2 times calm is not.

A crowd is served in lumps, so we tried three ways to change them. These are medians and ranges of six runs each, in turn, on a quiet machine of 32 cores, just before `7447f12`. The ratios are p99 over calm.

| | other partitions' reads | bystanders | the crowd's median, ms |
|---|--:|--:|--:|
| `counter` | 1.65 (1.50 to 1.74) | 1.66 (1.39 to 3.18) | 4.8 |
| with routers sending its writes only every 2 ms | 1.57 (1.51 to 1.77) | 1.78 (1.69 to 1.96) | 6.2 |
| with 8 ms between entries | 1.86 (1.69 to 1.97) | 2.26 (1.97 to 2.64) | 9.5 |
| `top-100` | 1.39 (1.32 to 1.50) | 1.44 (1.28 to 1.56) | 8.1 |
| **with large answers staggered** | 1.26 (1.15 to 1.37) | 1.29 (1.07 to 1.40) | 10.9 |

We kept the last ([the patch](../experiments/crowd/variants.patch) has all three). We had guessed that fewer entries would spare the nodes. They did save an eighth of the nodes' CPU, but made the tail worse, so it is the size of a lump that hurts.
At `b99e287`, before nodes and routers ran on event loops and nodes had their own log, the first figure was 1.23 to 1.33. We did not trace which of those changed it. The next thing to try is to stagger an entry's answers as well.

In 2 of those 18 runs of `counter`, about 150 of 50,000 writes were refused, 0.6 to 0.7 s into the surge. That is just before the key is split off. The simulation does the same once the crowd and its neighbours together pass the ceiling, and refuses nobody after the split.
