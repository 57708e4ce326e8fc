# The first and the worst hours of 0.5

The manual had just been rewritten, and nobody had followed it. So [the trial of 0.3](a-first-reading.md) was repeated, by a model that had read only the README, `docs/` and the changelog, at `996d24ad`. It read code only to mend what it had met.

## What was run

| hour | steps |
|---|---|
| A newcomer's, on `dev` | The README's program, and the examples in Go, Python and JavaScript (the tournament with `-players 1000`). A table with an index and a stream. The tournament that `dev` suggests, `hot-keys` and an announcement. Backups, restores to a time, an export and its import, and `usage`. A live move to a second `dev`, with a cutover, and a standby's promotion. |
| An operator's | Three control processes, up to five nodes and a router with TLS, each with only its role's secrets. A dead node, a corrupt store, two of them put back, a planned reboot, a power cut with two processes missing, two lost disks and a salvage, a lost catalog, a rotation of certificates, and a restore into a new cluster. The upgrade from 0.4, zone by zone. |

The operator's table had 200 items, and all were there after every step. **There was no load during the faults**, so the salvage met no doubtful write. All ran on one busy machine, where a power cut was SIGKILL and the deletion of every mark. The systemd units, Kubernetes, S3, OpenTofu and the console beyond its login page were not tried.

## One bug

[H930](bugs/h930-a-schedule-that-starts-too-soon.md): the backup schedule began before control had caught up. Nothing failed. The only signs were the words "until deleted" in a listing that the installation says to check, and a row that was missing from it after the catalog had been lost.

## Stumbles

| where | what was done |
|---|---|
| **The manual's `aws` commands would have gone to AWS** from the terminal into which `dev`'s `export` line had been pasted. It set a key and a region, and no endpoint. | It sets `AWS_ENDPOINT_URL`. |
| **After losing a cluster, the newest backup set is the new cluster's own, and empty.** Restoring it succeeds, with no tables. | The steps say so. |
| **With two stores set aside and the first put back, `status` offers `trust-disks`.** Putting the second back ends the wait without it. | The runbook says to do that first. |
| Every page types `heatsink`, and neither the README nor the installation put it on the path. | Both do. |
| Nothing said that `dev` deletes its data, except its `--help`. | The README and the reference do. |
| The example gave a node a certificate for a host name, and `node.env` has it listen on an address. | They agree, and the page says that they must. |
| `salvage` failed with two nodes left. That it needs three stood below the commands. | It stands above them. |
| After the salvage, `status --check` failed until the lost node, the last of its zone, was removed. No step said to. | The runbook ends with `remove`. |
| "Found the cluster" reads as the past of *find*. *Grace period* and *salvage* weren't in the glossary. | The step says what founding is for, and the glossary has all three. |
| A restore to the second in which an item was written lacked it. "Up to the whole second" can be read either way. | The page has an example. |
| `restore-all SET`, typed as shown, failed since the tables existed, with "is not this command's work". | The page and the error name `--suffix`. |
| `heatsink compare`, typed as shown, lacked its arguments. `$arn` and an export's `ID` came from nowhere. | The commands can be pasted. |
| That an export needs recovery stood two sections below its command. | It stands above. |
| Just after recovery was turned on, `heatsink backups TABLE` printed only a heading. | It says why no time can be restored. |
| A private certificate, or an address without `https://`, got "Is a router listening?". | Each gets its own hint. |
| "Control confirms no change: it records them on…" | It says which changes, and that it must record them first. |
| The usage page didn't explain `OVER BUDGET`, or say that the records go with control's folders. | It does. |

Left as they are: some commands still print "1 tables", and a router of 0.4 answers `heatsink usage` with "does not support the call", where a newer one names the upgrade. Without `--accept-loss` or `--yes`, `salvage` and `trust-disks` end with an error although they have listed what was asked for. That keeps a script from taking the list for the deed.

## The length

The aim was 25,000 words, and **it was missed**: `docs/` had 30,800 by `wc -w`, and has about 30,600. Some 2,100 of those are tables' bars and other signs. About 1,000 words went or were reworded, mostly repetition and internals that a `doc.go` or this journal holds, and about 750 came.

Nearly every sentence that is left is a step, a limit or part of the interface. The reference and the known issues alone have 5,400 words, and the runbooks 5,600. Cutting another fifth would mean dropping limits, or going back to the riddles that the rewrite had just removed. Moving pages out of `docs/` would meet the number and help no reader.
