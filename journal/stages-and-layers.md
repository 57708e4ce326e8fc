# A stage for the shard's call, and layers for the controller

## The problem

Streams, a faster request path and work on scale will all land in `node/shard` and `control/controller`. A review of 0.4 found those to be the two tangles in the tree.

- `route` had 16 ordered cases, and inferred a call's next step from its booleans and from whether a pointer was nil. Sixteen places called it.
- The controller's `doc.go` said that each part used only those above it. By their fields, 38 types formed one cycle.
- `router/dynamo` mixed the calls for items with those that manage the cluster.

## How each step was checked

The simulation prints every message of a seed. For the stage and for the layers, the output of seeds 1 to 24 was identical before and after, at 13,000 to 39,000 lines each. The simulation doesn't run `router/dynamo`, so that move was checked by its own tests, which still go through every call.

## The call

| option | why not, or why |
|---|---|
| A stage for each place in which a call can wait: held, recalling, confirming, queued and so on | Every queue would have to set it, and a call that is routed anew would still need to remember what it had paid. That is two variables, where the queues already are the first |
| A function for the next step, stored in the call | A reader can't list the states, and no table can check them |
| **A stage for how far it has got** | Chosen. It is just what must survive a split or an election |

The stage replaced `recalled`, `resting`, `inLog`, `ended` and the test of `admitter`. `moveTo` is the only place that changes it, and panics on an order that its table lacks. `told` stays apart, since a write that is overdue gets its reply while a job still has it. Five other booleans remain, and none decides the next step.

**A wrong guess.** We began with one last stage. But a deposed leader's write is released before its router is told, and releasing can run other calls. In between, the write must still count as in the log, or it could be told to try elsewhere. Hence `inDoubt`.

**One change of behaviour, by reasoning.** A write that needed no search for its ID is not asked again if its ceiling is lowered while it waits. Its evaluation searches in any case.

## The controller

By their fields, the cycle came from four edges:

| edge | now |
|---|---|
| `lifecycle`, `Keyring`, `Revocations` and `catchUp` knew the `Escrow`, which gathers its contents from them | They know `safekeeping`, an interface of five methods |
| `BackupSets` knew `strays` | It gets their names from a function |
| `Keyring` and `Revocations` knew each other | The keyring calls a function |
| The outbox returned a `Plan`, which knows the whole controller | It returns `Work`, and `Flush` adds the plan |

The list in `doc.go` is now the order, and a test reads it from there, so the two can't drift apart. The test goes by definitions and signatures. A part can still call upward through a function that it was given, and several do.

Packages would have meant exporting 247 names, so the layers are prefixes of files, as the shard's subjects are.

## The limit on methods

Five types had exactly 59 methods, and grew by plain functions that took them first. Those now count. The types that were over 60 that way are listed with their counts, which may only fall.

## Where the tree differs from the review's

- The four pages of rules are still in the journal. They belong in `docs/internals` once they have been rewritten for an outsider, and moving them as they are would put a diary in the manual.
- The shard has the prefixes `backup_` and `compare_` too, and the files that tie it to its node have none.
- The scripts share one signer, launcher and verdict, but keep eight thin layers, since merging those would have changed their workloads.
