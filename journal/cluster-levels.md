# Cluster levels: two releases side by side

## The problem

Every release so far meant stopping the whole cluster, because processes of two wire versions refuse each other. That strictness also hid a worse trap.
A unit test showed that a log command of an unknown kind did nothing, and counted as applied (D45). Protocol buffers skip unknown fields in the same way.
So in the first rolling upgrade, an older follower would have stored an item without its index entries, and nobody would have known.

The one test with two builds replaced only nodes, and was skipped unless someone named an older binary.

## The design

One number, the cluster's level, says what may be written. Only control raises it, once every process supports the next, and it never falls.
Hearing of a level is therefore proof that it may be used, whoever says it. That makes the rest small: each process keeps the highest level that it has heard of, and the level travels ahead of whatever needs it.

| it goes with | so that |
|---|---|
| control's answers to reports | every process hears within a second, marks its folder, and stops if it is too old |
| every batch from a router, and every order from control | a node that is cut off from control has heard before the request that needs it; and it refuses a router that is too old, even on a stream that was open already |
| a partition's commands, until one has been applied | followers and snapshots carry it, and a later change to how commands are applied can switch at the same index on every replica |

## Options that lost

These were reasoned, not built.

| option | why not |
|---|---|
| A command of its own for the level, which control sends to every partition | 100,000 log entries to drive and retry, and `--finish` would wait for partitions that have no majority. A stamp on the next command costs an idle partition nothing. |
| Control announces the level to routers only once all nodes have it | A node that control can't reach, but routers can, would hold up the upgrade, or get a request that it may not log yet. |
| Agreeing on the level in the TLS handshake | It doesn't cover streams that are already open, and a failed handshake can't say why. Two small fields in each batch do both. |
| A flag for each feature | Each combination is a cluster that nobody has tested. Levels give only two, during an upgrade. |
| Raising the level by itself once all support it | The way back would end just when the last zone is upgraded, which is when an operator wants to watch. It is done only for a cluster with no level, which has no way back anyway. |
| Letting 0.3 run beside the build before it | That build skips what it doesn't know, and can't be taught otherwise. So there is one last stop. |
| Not waiting for a process that is down, if it last reported the new release | It may be down because it is being put back. Waiting costs an operator one command, and a node that holds nothing is not waited for. |

## An old catalog

The level is a record of the catalog, which can go back to an old copy, or be lost. So folders remember it too, and control takes it from their reports.

The first rule was to take a reported level only if every process that is up supports it, so that one false report can't stop the rest in the middle of an upgrade.
That was not enough. Writing the test showed that an *older* control process on an old catalog would then never learn that it is too old, and would go on giving orders that every node refuses.
Now a level is also taken from a majority of the nodes, and a control process that doesn't support it stops.

A lost catalog must not finish an upgrade by accident either. It picks a first level only if no folder that it has heard of has one.

## Finding what is unknown

The generated decoders keep unknown fields, but only reflection can find them at depth. Instead the coded bytes are walked with a table made from the descriptors.
That took 225 ns for a write of 200 bytes (`BenchmarkKnown`, one run on a busy machine, so rough), and doesn't grow with the item. Each replica pays it once for each command. Its effect on a cluster's peak was not measured.

The same table has each field's level, which gives three more things:

- A leader below the newest level checks what it proposes, and panics sooner than log a field that the level doesn't allow. The alternative is an entry on which every older replica stops for good.
  Half of the simulation's faulty seeds run at the oldest level, so a command without its gate fails there. Giving an existing command level 2 showed that.
- A linker flag makes a build that treats the newest level's fields as unknown. The tests use it as the earlier release, so none is skipped.
- A test lists every field that has no level. A new field fails it until someone has decided, and so does a number that is dropped and not reserved.

Control is the exception. It stops on a level or a kind of record that it doesn't know, but keeps unknown fields of a table's record and passes them on (D46).

**What this can't see** is a change of meaning with no new field, or inside opaque bytes, such as a new instruction in a compiled expression. Those need a level too, and only a run against the real earlier release (`HEATSINK_EARLIER`) would show that one lacks it.

## What was run

Three control processes, six nodes and three routers were rolled a zone at a time: forward, back and forward again, with a leader killed while the builds were mixed, and a split after each zone.
At 100 requests a second, none of about 2,200 attempts was refused or left unknown, in four runs of four. About 190 more in each couldn't connect to the router that was restarting, which a load balancer hides.

At 2,000 a second on three shared cores the test failed, with 12,891 refusals and no wrong answer. The median request took 80 to 500 ms throughout, also between restarts, so those cores were overloaded. That size needs about eight of its own.

## Earlier releases' data

The fixtures are what `kill -9` left of real builds, with those builds' own answers to every describing call. Today's must give the same answers, and they do, but for `TableId`, which became a UUID.

We feared that 0.1's folders would be relabelled before they were refused, since their file `HEATSINK` reads like 0.2's. That would have left nothing to import from.
It doesn't happen: 0.1's secrets are refused first, and with new secrets the folder is another cluster's. A test now holds that.

The code for old formats couldn't become one package, since most of it needs the private state of a replica, a shard or a catalog. It is in a file called `oldformats.go` in each package that has any. A few conditions stay in the functions that they belong to.
