# Where a router's CPU goes

The front door and one hop were measured at about 32 µs a request before anything was built. In `heatsink bench peak` a router
took 75 µs and more. The suspects were locks, the collector, and the scheduler. **No large saving was found.**

## The profile

`heatsink bench peak --runs 1 --duration 5s --keys 20000 --parts peak` (2,048 callers), on a 32-core virtual machine (AMD EPYC) that ran nothing
else, though its host was busy. Shares of the router's CPU, over six profiles:

| | share |
|---|---|
| writing the response to the client's socket | 18 to 27% |
| reading the client's socket | 8 to 9% |
| sending batches to nodes | 10 to 11% |
| receiving them | 2 to 4% |
| the scheduler | 10 to 15% |
| the whole handler: signature, JSON, dispatch, response | 26 to 32% |
| of which the signature | 5 to 7% |
| of which `Table.Do` | 5 to 6% |
| setting deadlines | 2% |
| allocating | 2 to 4% |
| marking, by the collector | under 1% |
| waiting for mutexes | under 1% |

So it is neither locks nor the collector. System calls are 33 to 42%, and the rest is spread thin. Deadlines, headers and copies were on the list of things to trim,
but each is at most a few percent, which is less than two runs differ by. They were left alone.

## Why it is so far from 32 µs

**Idle cores.** The 32 µs was measured on four saturated cores. Here the router is given every core and keeps about eight busy, so threads
go to sleep and are woken all the time. Three runs each:

| the cluster has | router, µs | nodes, µs | requests a second |
|---|---|---|---|
| all its cores | 85 to 87 | 66 to 70 | 77,000 to 97,000 |
| all its cores, GOMAXPROCS=4 | 60 to 66 | 92 to 94 | 58,000 to 66,000 |
| 8 cores | 61 to 68 | 54 to 56 | 54,000 to 61,000 |

Several small routers are therefore cheaper than one large one. Why nodes cost *more* with GOMAXPROCS=4 on many cores is not explained.

**The machine.** The load generator, which does little but write and read sockets, cost 48 to 59 µs a request there, and 22 to 33 µs
on the Xeon where the 32 µs was measured. On that Xeon, busy with other work, a router with three threads took 39 to 43 µs. Figures from the
two machines can't be compared, so a comparison with etcd has to run both on one.

## A floor under the heap

The guess was that small heaps make every role collect constantly. It was wrong for routers and right for nodes, where marking and sweeping
took 11% at the peak. With 64 MiB of ballast, in the same alternating runs:

| CPU a request, µs | without | with |
|---|---|---|
| nodes, all cores | 66, 67, 70 | 59, 61, 62 |
| nodes, 8 cores | 54, 56, 56 | 45, 50, 52 |
| router, all cores | 85, 86, 87 | 81, 83, 84 |

Nodes got it, as a quarter of `--cache` up to 64 MiB, so that 600 small nodes on one machine don't pay for it. Routers didn't: the gain is 4%, perhaps only
from the nodes' being faster, and it would cost each router 64 MiB.

## Refusals

On the Xeon (one run, busy machine) a refusal cost the router 22 µs and the nodes 1 µs, against 117 µs for the cluster to serve a request.
The profile of a refusal is the one above without the hop: a third is system calls, and a tenth is reading the body and checking its signature. Refusing before
the signature would save about a tenth, but would tell strangers which keys are hot. That was reasoned, not run.
