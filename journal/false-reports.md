# False reports: control calls back

## The problem

The catalog keeps the descriptor with the highest generation, whoever reports it. One report under a node's certificate, with a generation that no partition will reach, replaced a table's map for good.
[Rotating](access.md) shut the sender out and mended nothing. Reading the code showed three more ways for one report to last. A descriptor with no members would crash each control process that asked after it.
A version of the settings or of the directory near the largest number would leave no higher one to give. And control sends its descriptors to replicas that have no leader, which leave if they aren't named.

## Options

Only the last was built.

1. **Check that the descriptor is plausible**: known members, a generation not too far ahead. A forger copies the true one and adds one. An idle partition never catches up, and the bound on a jump would be a guess.
2. **Check who sent it.** All nodes share a certificate.
3. **Want the same word from a majority.** One sender can use three names.
4. **Call back.** Control dials a node that it already knows to hold the table, and believes the answer. A report only prompts the question. A forger must now hold that node's address, and not only its certificate.

It costs one question, batched with the others, for each descriptor that changes. Leaders, terms and figures are still taken from reports, since they are never written, and a new control process would otherwise have to ask about every partition.
A false term therefore misleads control about one partition's leader, until its descriptor changes, another control process is elected, or the map is rebuilt.

Two things had leaned on a report counting at once.

- A node reports figures only when they change. So the report is held, and passed on once the answer agrees with it. If the question is lost, the node is asked to report in full.
- A replica that may have forgotten takes control's word that no newer descriptor is known. Control doesn't give that word while it holds another node's report on the table.

A catalog that was rolled back to before all of a partition's members moved used to mend itself from reports. It now needs the operator's command, unless the partition's leader holds another of the table's partitions in the old map.

## Rebuilding a map

`heatsink rebuild-map` takes nothing from the old map, not even whom to ask. It wants a leader's word for every hash, or changes nothing: a map that was half mended would still hold descriptors that outrank the true ones.
Routers keep the highest generation too, so the table carries a version of its map, and a router that hears of a higher one loads the table afresh.
In `TestAnOperatorMendsAMapThatAnImpostorSpoiled`, a router without that step still refused every request after 85 s.
