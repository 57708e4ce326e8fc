# Which cluster is meant

## The problem

The manual advises trying a restore now and then, and a drill restores from production's store, with recovery on. So a store that matters has several clusters, with the same tables. Release 0.5 chose among them by signs: which had any history of its own, and which had the second. An independent check showed five ways in which that succeeds with the wrong items (D1021 to D1024, and D1026), and one in which the manual's tidying destroys the right ones (D1025).

The signs were worse than none. After a disaster, the cluster that is wanted is the one whose history has stopped, and the one that asks has only had tests.

## The rule

1. A cluster that is named is obeyed: its ID stands for the last manifest written under it.
2. A table that this cluster has, or had at the time, means this cluster. So a drill never stops production from undoing a bad deploy.
3. Otherwise there must be just one cluster with such tables. If there are more, the restore fails and lists them.
4. This cluster's deleted tables count even without a history, and so does a cluster whose old disks another has started from (D1246, D1244).

Only then is the time looked at. The runbook always names the cluster, so nothing that the new one has done can matter.

The other options were only reasoned about:

| option | why not |
|---|---|
| Always require `--from-cluster` for another cluster | It breaks the documented command in the commonest case, a store with one cluster |
| Leave out clusters whose tables were all created after the time | It goes by dates, and a mistyped time would pick an older cluster. A second attempt at a recovery now has to name its source |
| Take a table that was restored from another for the less likely | After a recovery, the restored one is production |
| Let an old ID stand for the cluster that went on from it | Right after a power cut, and wrong in a clone, and control can't tell the two apart |

`restore-all --suffix` in a cluster whose table has no history used to take another cluster's. It now does so only if the table here was restored from that one.

## Tokens

There is no identity that a clone doesn't share, so a token goes by what the transfer left behind. An import leaves a table, and the catalog remembers every table's ID. An export leaves nothing in the cluster, and a clone has the same table IDs. The founding would tell clones apart, but a retry after a power cut would export twice. So the record names the last manifest, and is ours if our history includes that round. It is only in the store, where 0.5 ignores the fields, so it needs no level.

A clone begins from the original's latest manifest when it starts, and not when its disks were copied. Exports from between those moments count as its own.

## Noticing that files have gone

Checking every table costs three or four calls each: 100,000 a pass at 30,000 tables. Files are lost by the folder, or by a bucket's rule, so a sample finds it: four tables in each round's time, and one for each earlier ID. Any change starts a whole pass. One table's lost base may take five days to find at that size, and files of changes aren't looked for.

The lost times stay listed, and `status` goes on failing. Dropping them would clear the alarm, but a versioned bucket can bring the files back, and nothing could bring back the times.

## Sets

The operator names a set by its ID, so nothing is guessed. But a clone's schedule makes sets with production's name and tables. So from level 6 a set records its cluster's ID, and the address of a control process, since a cluster without recovery has no ID. A clone at the same addresses, without recovery, still can't be told from its original.
