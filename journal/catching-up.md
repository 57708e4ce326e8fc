# An old catalog catches up

The catalog can go back in time: an operator puts back a copy that was set aside, or vouches for an old disk with `trust-disks`. This page is about what happens to the tables then.

## The problem

The old rule was that the catalog is right, and that later changes are lost. But the nodes went on holding them. So control had to find each place where the newer truth survived, and overrule it.
[D23](bugs/d23-settings-that-the-catalog-lost.md) was patched five times in that way, and [D24](bugs/d24-two-tables-under-one-name.md) twice. Each patch opened or left another case.

The last was D42, shown on real processes in three runs of three. An owner turns time to live off. The catalog goes back to when it was on, and two `UpdateTable` calls arrive before any node has reported.
They carry the catalog's version past the lost one, so control notices nothing, sends its record, and items are deleted.

The cause was common to all of them. The catalog could go backwards, it issued the version numbers, and it then overruled newer state. A "lost" setting was the owner's last acknowledged wish, and a "lost" table was alive.
Control couldn't take them back instead, because partitions logged no name, schema or seed.

## The options

| option | verdict |
|---|---|
| Refuse a change that keeps time to live on while control is unsure | Three lines, and it closes D42 alone. It would have been the sixth patch |
| An epoch that fences off what came before the founding | It never reaches a router and nodes that are cut off together. Only reasoned |
| A lease on settings | Expiry would stop while control is down, which we promise that it doesn't, and nothing else is mended. Only reasoned |
| A quarantine on names after a founding | It doesn't know which names to hold. Only reasoned |
| **The catalog catches up before it answers**, as a replica with an old disk does | Built |

## The design

1. **Partitions log the table's whole record.** `Settings` carries the encoded `Table`. Nodes don't read it, and control passes on the fields that it doesn't know, in both messages. That alone mends D46, in which an older control process stripped a later release's settings.
2. **A version is the founding's number and a counter**, in one integer. Nodes compare it as they always have.
3. **After a founding each table is unsure until the leader of every partition has been heard, and a majority of its nodes.** Control adopts any later record, map or deletion. Until then it issues no record, since that would outrank the one that it has missed.
4. **A roll call accounts for the nodes.** A table serves only once two nodes of each partition hold it. So when all nodes but one have listed their tables, none has been missed. Until then no name is given out, and none is said to be free. Nodes report the list of all nodes that they keep, so nodes that joined after the copy are waited for too.
5. **A table that the catalog lacks keeps its name**, on record, and is adopted once a replica of each partition has been described.

Both kinds of certainty are recorded, for each table and each node. An ordinary election therefore doesn't begin the wait again, as it did for `DescribeTimeToLive`.

## Choices within it

- **The description has a key of its own on a node's disk.** A partition's state is rewritten with every batch that it applies, and tags can take 75 KB.
- **A change of tags doesn't make a table `UPDATING`.** The partitions log it in the background. So do those of an older folder, which get their description after the upgrade's founding. Settings without a description are never taken for a missing table. If they are later than the catalog's, control takes what they show: budgets, time to live and the two tags.
- **Control believes any node that answers at its own address, but only during the catch-up.** We had planned to believe only nodes that the old catalog knew, and to need an operator's command for the rest. That protects nothing, since a stolen certificate can join as a node at any time before the copy is made. What does limit a thief is time. So a partition whose former nodes are gone is now found without help, and only a table that turns up on a node which nobody was waiting for needs `rebuild-map`.
- **A thief gains something all the same.** It could always pose as a leader and corrupt items. Now it can also have a partition log a record, which control then adopts. Asking two replicas wouldn't help, since honest followers would repeat it.
- **An unsure table that the catalog shows as being deleted is not told so.** Another copy of the catalog may have gone on with it, and a deletion is the one record that no later one undoes.
- **Changes also wait after an ordinary election**, until the table's leaders have reported, and for 3 s at most. A machine that is rolled back with its memory goes back without a founding, and this catches that if the nodes are in reach.
- **A restore's record carries its backup's summary while it loads**, so that a catalog which missed the job can start it again.
- **A catalog that has missed changes has missed their request IDs too.** A late copy of one could turn time to live back on. Once control finds that it has missed anything, it answers calls that were signed before it began with a 500.
- **A table made while a node is absent gets another ID than its call's number.** A router's second try could otherwise make a table with the ID of a first try that the absent node holds a replica of. This was found by reasoning.

## Wrong guesses, and what the tests found

- We first took any leader's word. On rereading, two could be behind: one that has just been elected and has entries to apply, which is usual after a power cut, and one that was paused while the others went on.
  The first now says so. For the second, every node reports the latest record that it has of each table, and a majority must have reported. A leader's lease would have been simpler, but idle partitions let theirs lapse.
- `ListTables` left out a table for half a second, between the end of an old table and the adoption of its successor under the same name. The controller's tests missed that, and the first run on real processes found it.
- We expected the tests of the catalog's own durability to be unaffected. They had become blind, since the nodes now make good any table that the catalog loses. They now also fail if control has had to catch up.
- The simulation made a table that could never be deleted: an old catalog had it, and each of its nodes had in turn gone back to a disk from before it was made. A table that no node lists, once all have reported, now counts as beyond repair. Control doesn't delete it by itself, since the disks may only be unmounted.
- It found another: a deletion that the catalog had missed was committed only after control had issued a later record. A deleted partition applies nothing more, so it never logged that. Partitions now say that they are deleted, and control finishes the deletion whatever the versions.
- And a third, which takes going back twice. One copy had a creation that reached no node, and the next catalog gave the name to another table. Back on the first copy, control carried on creating, and so had two tables under one name.
  An old catalog now resumes a creation only after the roll call. A later table takes the name from one that doesn't serve, and nothing is dropped for that.
- A fourth left an empty replica on a node for good. That node knew only the ID of a table that had been deleted while it was down. If it reported first, control ignored the others' word that they had dropped the table, expecting to ask them, and had no list of them to ask.
- A fifth described a table as `DELETING` after it had been gone: the catalog went back before the nodes had dropped it. A deletion from before the founding is now finished without being described, and `DescribeTable` waits for that.
- The simulation's check of bystanders took a partition's members from control's map, and so blamed blackouts on the store when control had none.

## What it costs

- After control's machines have rebooted, changes wait for the nodes' first reports, about a second. `CreateTable` already did.
- With two nodes or more down after such a reboot, no table can be created until they return or are declared lost, and `ListTables` and calls about names that don't exist fail. That includes a whole zone being down, and dead nodes that were replaced but never removed.
  Zones could shorten the wait only if no partition ever had two replicas in one zone, which isn't so during repairs.
- A table with a leaderless partition can't be changed after such a reboot until that has a leader, or is beyond repair.
- Each founding rewrites every table's and node's record once, and the catalog holds each description twice.
- Every partition logs each change of tags. An access key's allowance of bytes counts those copies.
- The verdicts on time to live, the digests of settings, and the routers' search for lost tables are gone. The new code is longer than they were.

These are rough figures from a busy machine: four cores, six real nodes and 2,000 tables of three partitions. Each is the time from control's first answer until a `CreateTable` had returned.

| control's one process | runs | `CreateTable` |
|---|--:|---|
| was restarted, with proof | 2 | 16 and 251 ms |
| was rebooted, and so founded anew | 3 | 95 to 320 ms |
| had its folder emptied | 3 | 29 to 503 ms, by when all 2,000 tables were back. The first `UpdateTable` then took 0.6 s |

## What stays lost

Only tables are logged by partitions. Access keys, drains, declarations of lost nodes and backups that were being written go back with the catalog. [The escrow](escrow.md) has since mended that, and the next section's loss.

## A change that has reached no partition

At first control answered every change after 2 s, whether or not a partition had it. With the table's nodes cut off, a test on real processes had a change acknowledged, went back to an old catalog, and lost it.

| option | verdict |
|---|---|
| Answer no change until a partition has it | `UpdateTable` and `DeleteTable` would fail on a table with no majority. They are documented to succeed, and to leave it `UPDATING` or `DELETING` |
| Leave the record with any two nodes | The catch-up would then have to wait for all nodes but one before it changed any table, and it still fails when control reaches no node. Only reasoned |
| **Never let a change look complete until a partition has it** | Built |

Most changes already showed as under way, in the table's status, until every partition had them. Tags and deletion protection don't, so those calls now wait for one partition, and fail if there is none.
What can still be lost is a change whose table never became `ACTIVE` again. With no node in reach, the catalog is the only place where it could have been kept.

## Tests

The controller's are in `catch_up_test.go` and `strays_test.go`. `TestSeedsWithAnOldCatalog` goes back about eight times a run, to any earlier copy or to none, amid all the simulation's other faults.
`e2e/old_catalog_test.go` and `TestARestoreOutlivesOldCatalogs` do it on real processes. The tests that expected later changes to be lost now expect them to be kept.

## Two seeds that blamed routers

In seeds 21000000165 and 21000001081, bystanders waited for seconds or were refused. A router had first used a table just after the catalog had gone back to a copy without it.
The simulated router then opened the table with an empty map, and asked control again every second or two. A real one can't open a table that control doesn't have, and asks the nodes if it loses one that it had.
So the fault was the simulation's. Its router now starts from control's last map, and both seeds pass with no other change.
