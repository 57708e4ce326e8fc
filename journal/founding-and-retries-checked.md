# Founding and retries, checked

A tester who wrote neither tried to break [the founding](founding.md), [checked throttles](checking-every-throttle.md) and [obstacles](bugs/d96-rejected-after-an-effect.md#how-it-ended), on real processes that shared four cores. It found two bugs in the founding, [H420](bugs/h420-a-founding-that-is-cut-short.md) and [H421](bugs/h421-emptied-machines-finish-an-upgrade.md), and both are fixed. It found no lost write and no wrong answer. The scripts were not kept, since both bugs have deterministic tests.

## Founding

| tried | result |
|---|---|
| Six start orders, each with two `found`s at once. In four, the elected control process or all three were killed meanwhile | One `found` succeeded and the other failed, as did a third afterwards |
| Control killed as it logs the founding, with its folder kept | **It waited for `trust-disks`** (H420) |
| The same with its folder emptied, up to 100 ms later | Held: a new `found` succeeded, or the nodes gave the cluster back |
| `dev` and its children killed at 14 moments of a first start, and resumed | **Three never came back** (H420). With the fix all 14 did |
| Control's folders lost, beside a stale node that reports first, an absent one, four paused ones or an emptied one; and lost again during the rebuild | Held: only 503s, and then the table and a later key. `CreateTable` of its name and `found` never succeeded |
| A mistaken `found`, with the first cluster's nodes stopped or paused, a table of the same name, and routers that ran on. Then the runbook | Held: the first cluster's table and key came back, and the second's were gone. **But a router's level outlived it** (H421) |
| A cluster of 0.4, with and without a table, opened with its catalog and without; and new, empty control among nodes of 0.4 | Held, at level 4, and `found` failed |
| In the middle of an upgrade, emptied control and one emptied node come up first | **The upgrade finished, and every process of 0.4 exited** (H421) |

One wait was left alone. A new cluster of 0.4 with no table, which was killed as soon as it was ready and then lost its catalog, asked for an operator. Killed 8 s later, it recovered by itself. We take it that its nodes held no deposit yet, but didn't look.

## Retries

For 28 s, 24 clients wrote mostly to one hot key in each of four tables: a plain one, one with a small budget, one that combines writes, and one whose global index can't keep up. They sent updates that add 1, batches of 3 and 20, and transactions, each to items of its own. IDs were the SDK's, the application's or both, and two calls in five had a clock that was 200 s wrong.
About half of the attempts had a copy that arrived through any of three routers, up to 6 s later or after the load had ended. Some were given up, and a fifth were also sent twice in a row. Each call's last answer was then compared with a scan.

| cluster | runs, of about 4,000 to 7,000 calls | refused or unprocessed, and stored | lost, doubled or torn |
|---|---|---|---|
| 0.4 alone, as the control | 1 | **26** | 0 |
| this release | 2 | 0 | 0 |
| the same, with nodes killed and paused, a router killed, splits and merges | 2 | 0 | 0 |
| with two nodes and a router of 0.4 | 1 | 0 | 0 |
| the same, with those faults | 2 | 0 | 0 |

In the mixed runs, an answer to a first attempt always came from a new router, since the old one has the bug that the control shows. Copies and retries went to both. No run without faults ended a call with a 500.

These held too, one attempt at a time:

- After its access key was revoked, a stored write's retry was *unknown*, for puts, batches and transactions of 10 bytes to 300 KB.
- A held attempt had no effect once its retry had been rejected for the item's contents, or throttled as too large for the budget, though the item or the budget was then changed to suit it.
- A stored write's retry got its 200 after the budget had been lowered to 1.
- boto3, the AWS CLI and the Go SDK, with their defaults, put, batched and transacted, and got `ResourceNotFoundException` for a missing table.

**Not tried:** cut links, reboots, more nodes than keepers, and a mistaken `found` beside nodes of 0.3.
