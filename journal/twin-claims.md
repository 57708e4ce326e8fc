# Recording a token without a second commit in turn

**Decision.** A transaction within one partition sends its token's claim twice. The leader answers the first once it has proposed it, and the transaction is decided while that commits. The client's answer waits for the twin.

## The problem

[A token's claim](bugs/k21-token-on-other-items-runs-again.md) goes beside the prepares. A transaction within one partition has none, so it waited for the claim's commit and then for its own, and took about twice as long as an update. SDKs give every transaction a token.

What had to be kept: with no fault, of two transactions that use one token in one table, at most one commits, even if they come at the same instant. And once the client has its answer, the claim is as durable as it was.

## The options

All but the last were only reasoned.

| option | why not |
|---|---|
| Send the claim and the decision together | Two uses at one instant both commit |
| Look the token up, and then send both together | The same, and it takes the round trip anyway |
| File the token in the deciding partition | The other use has another one |
| Answer the claim once it is proposed | Its leader could be lost just after the client's answer, and the claim with it. And a split or a new fence voids entries with no fault, so a rival that is waiting could take its place |
| Two replies to one request | Every part of the path relies on there being one |
| **The same, with a twin** | |

The twin closes both gaps. It waits in the item's queue for the first one's record, as any retry does, and so is answered only once that has been applied, or logs the claim itself at the next leader.
And the first is answered early only if its twin is next in that queue, so nothing can come between them. If a router's two requests are parted, the transaction is only as slow as before.

A twin isn't counted against the ration of claims while its first is under way, since it logs nothing. It costs one more request, with no entry. The field needs level 5, only so that nodes of 0.4 don't count both.

## What it gains

In three runs of `bench transactions --preset latency` for each build, in turn on an idle machine, the median was 1.87, 1.94 and 1.85 times an update's before, and **1.33, 1.42 and 1.42** after. An earlier pair gave 1.86 and 1.48.
**The target of 1.2 is missed**: the claim's round trip to its leader remains. Across two partitions it is 2.0 in both.
