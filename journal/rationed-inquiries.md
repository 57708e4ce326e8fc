# Rationing the questions about throttles

**Decision.** A node that gets too many packets which only [ask about throttled writes](checking-every-throttle.md) gives its routers a gap to keep between them. A question waits in that gap for any other packet, for up to 20 ms, and only as far as its client's pool can surely afford. If that isn't enough, and more than 24 routers are asking, each router gets turns. Between its turns, hot keys' writes get a 503 at once, which promises nothing about earlier attempts and so needs no question.

A throttle means what it did: it still follows a logged denial.

## The problem

[At full size](where-the-time-goes.md), a tournament took bystanders' median from 15 ms to 57, on nodes whose packets had risen by half or more. [A rig that counts packets](../experiments/throttles) showed why. Questions were batched for 1 ms at each router, and from eight routers on a batch held one question. The hottest leader then got three times the packets of a *control*, a build that never asks. The target was 1.6.

**Something has to give.** If N routers must each be heard within a time T, the leader gets N/T packets a second, or one for each throttle if that is fewer. With 128 routers and 20 ms, that is no bound at all. So a design can keep any two of these three: few packets, short waits, and a throttle for every refused write.

Each has a price:

- **A wait holds a connection**, and a pool that is full holds up its bystanders for as long as the storm lasts.
- **A 503 is a worse answer than a throttle.** The application can't tell from it that nothing was stored. And in the SDK for Go, its retry costs 14 of the client's 500 tokens, where a throttle's costs 5, and backs off from 25 ms, where a throttle's starts at 1 s. The router's advice of 250 ms lengthens that only in SDKs that read it.

## The designs

All have the same meter at the node, which wants at most 400 such packets a second, or a share of its routers' other packets if that is more. Every 100 ms it scales the gap by what came over what it wants. So there is no gap in the calm, and one busy router can use what the others leave.

| | |
|---|---|
| **Riding** | Questions wait for the gap, up to 20 ms, or leave with any other packet. A client whose pool is seen to be full doesn't wait |
| **Turns** | Nobody waits. Each router may ask once in a gap, and gives 503s in between. An SDK's last attempt may take the next turn early |
| **First mix** | Riding, and turns beyond twice the wanted packets |
| **Chosen** | As under *Decision* |

The rig has six nodes, and plays `bench tournament --preset retries --budget 2000 --hot-keys 30`, which refuses about 5,500 writes a second. It ran three at a time on an otherwise idle 32-core EPYC. Cells list the runs. **No run refused a bystander or gave a wrong answer.** Which node is hottest, and how hot, varies from run to run by up to half. With 128 routers on four cores, latencies mostly show the routers' own load.

@TABLES@
