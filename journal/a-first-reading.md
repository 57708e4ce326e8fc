# A first reading of the manual

The manual had been halved in a hurry, by models that knew the code. Nobody had checked that a newcomer could follow it, or that it was still true.

## The trial

A model that had read neither the source nor the journal followed the documents at `f29d5ffe`. It ran the README's program and the tournament example against `dev`.
It then set up three control processes, three nodes and a router with TLS on 0.2, each with only its role's secrets, and followed the runbooks for an upgrade, tournament day and a power cut.
All ran on one machine, without systemd. A power cut was SIGKILL and the deletion of every mark. There was no load, and only one item, which survived every step.

| where it stumbled | what was done |
|---|---|
| **After a power cut, the command that `/readyz` and `status` offered failed.** It named the process's own `--secrets`, which lack the operator's certificate. Tests run that very command, but give every process the whole folder. | The advice names a folder only if it has that certificate, and otherwise has a placeholder. |
| The runbook's first command, `status`, got no answer while control waited. | It now says to ask `/readyz` then. |
| `declare-lost` promised a rebuild at once, but two nodes were left. | The runbook says to add one. |
| The upgrade began with "take a backup", and that page with `backup-all`, which 0.2 lacks. | The step names `create-backup`. |
| "Until all are ready" and "until the keys have been spread" gave nothing to look for. | Both name a command or its output. |
| The `aws` commands needed a region and a key that no page mentioned, and some had no endpoint, so they would have gone to AWS. | The operations page has a section on clients. |
| `keys create` prints `AWS_…` variables, but the revoked key in `HEATSINK_…` would win. | The step says to replace it. |
| No page said which port serves `/readyz`, and tournament day used *budget* and *ceiling* unexplained. | They do now. |
| `--help` said that a role needs the whole folder of secrets. | It mentions the role's part. |
| The tournament example ended with an error, and its page didn't say what it should print. | See below. |

Two small things were left. `history` says that "an operator asked for" the splits that an announcement causes, and a few commands print "1 tables".

### The example on a starved machine

The machine had 32 cores and a load average of 150 to 220, and the example ran at idle priority. So these runs show only how it fails.

| flags | fees that failed |
|---|--:|
| none, in three runs | 3, 2,273 and 2,257 of 4,500 |
| `-within 10s` | 8 of 4,500 |
| `-within 20s` | 21 of 4,500 |
| `-players 1000` | 0 of 900 |

A fourth run with no flags, on six shared cores, had 1,625 fees fail. **So this trial never saw the example pass at its default size.** The 45,000 in its documented output is calculated.

In each run, the pool held exactly the fees that had succeeded. Our first advice, to spread the rounds out, was wrong. The example derives its budget from its rate, so a backlog after a stall probably exceeds that all the same.

## Is it still true?

- A script looked for every flag and identifier of the manual in the source, and for every metric on a running cluster. It found no stale one.
- The limits and timings were compared with the code's constants by reading. The limits on large items and large transactions were also tried, and held to the unit.
- The commands for indexes and backup sets were run. So were the steps to rotate certificates, retire a node, replace a disk, reboot beside a dead node, and recover from an empty catalog. All worked, though `remove` first asked for a wait of 3 s.
- The reference, the guides to operations and migration, and the list of differences were compared with those at `2ebfe65`.

That found no wrong number, though [the check of the promises](promises-checked-a-sixth-time.md) then found two timings that were too good. These statements were wrong or missing:

- The README said that no open bug loses data, and left out three documented limits: a throttled write behind a proxy, damage that leaves no trace, and a stolen certificate.
- Transactions were said to need `upgrade --finish` after any upgrade, but a cluster that comes from 0.2 starts at the newest level.
- Five facts had left the manual though users need them: only a missing `LastEvaluatedKey` ends a `Scan`, `status --check` takes a node without a zone for a zone, `--private-network` suits a load balancer that ends TLS, control's disk holds hot keys' names, and a stolen node reaches the backups.

Not run were the systemd and Kubernetes files, S3, imports, and the runbooks for alerts and damaged disks. The measured figures weren't measured again.
