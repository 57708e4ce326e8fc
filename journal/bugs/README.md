# Bugs

One page for each bug that was found after 0.2: how it showed, its cause, what was done and what that cost, and its tests. The [known issues](../../docs/known-issues.md) say how to avoid those that are open.

A label's letter is the kind of harm that was first seen, and its number only tells it from others:

| letter | stands for |
|---|---|
| D | **data** that is lost, or a wrong answer |
| H | a **hang** or a crash, or a majority that doesn't serve |
| F | **fairness**: bystanders that are refused or wait, budgets and overload |
| S | **security** |
| K | a **known** issue of 0.3 that had no label yet, of any kind. No new bug gets this letter |

The numbers have gaps, and two letters can share one. A label such as P60 is no bug, but a promise that [the independent check](../../e2e/promises/verdicts.go) numbers.
The scripts that tests run are in [`e2e/scripts`](../../e2e/scripts). `539f7ade` is the last commit that has the others: `git show 539f7ade:experiments/…` prints one.

**Lost data and wrong answers**

| | what happened | state |
|---|---|---|
| [D1003](d1003-a-throttled-transaction-commits-later.md) | a throttled transaction committed later, after a change of leaders | fixed |
| [D1004](d1004-a-throttled-retrys-copy-is-stored.md) | a copy of a throttled retry was stored, if the retry had the earlier date | fixed |
| [D1005](d1005-a-write-rejected-for-its-date-is-stored.md) | a write that was rejected for its UUIDv7's date was stored seconds later | fixed |
| [D1006](d1006-a-claim-skipped-after-a-split.md) | after a split, three reused tokens in four committed a second transaction | fixed |
| [D1007](d1007-large-answers-are-cut-short.md) | a dozen large reads at once got 200s that were cut short | fixed |
| [D1320](d1320-a-stop-cuts-an-answer-short.md) | a router that was stopping cut a 200 short after 5 s | fixed |
| [D1008](d1008-a-page-of-several-moments.md) | one page of an index had an item twice, or lacked it | fixed |
| [D1009](d1009-a-closed-shard-takes-records.md) | a shard that was listed as closed took new records, which consumers at `LATEST` missed | fixed |
| [D1010](d1010-an-old-record-without-its-successor.md) | `TRIM_HORIZON` gave an item's old record, and silently left out its later one | fixed |
| [D1130](d1130-a-batch-is-throttled-on-a-deleted-tables-word.md) | a batch was throttled, though an earlier attempt had stored one of its items | fixed |
| [D1131](d1131-a-throttled-write-is-stored-in-the-next-table.md) | a throttled write was stored in the next table of its name | fixed |
| [D1132](d1132-a-mismatch-is-not-final.md) | a transaction that got a mismatch could commit later | fixed |
| [D1133](d1133-an-early-signature-becomes-valid.md) | a write that was rejected for an early signature can be stored later | **open** |
| [D1134](d1134-a-throttled-write-after-127-attempts.md) | from an SDK's 128th attempt on, a throttled write could be stored | fixed |
| [D1260](d1260-denials-that-end-early.md) | a merge or a storm could end a denial early | fixed |
| [D700](d700-a-reader-skips-records.md) | a stream's reader can skip records without an error | fixed |
| [D711](d711-a-word-before-the-logs-are-read.md) | `trust-disks` could pass an old copy of the catalog in a process's first moments | fixed |
| [D1](d1-logged-split-deleted.md) | a replica that had logged a split deleted the last copy of acknowledged writes | fixed |
| [D2](d2-passing-io-error.md) | one passing I/O error threw a sound store away, and on two nodes the table with it | fixed |
| [D3](d3-a-late-change-takes-effect-again.md) | a late `DeleteTable` deleted the next table of that name, and late updates undid later ones | fixed |
| [D4](d4-check-passed-with-a-majority-in-one-zone.md) | `status --check` passed while one zone held a partition's majority, and an emptied node looked ready to Kubernetes | fixed |
| [D5](d5-a-corrupt-catalog-spreads.md) | one corrupt copy of the catalog replaced the good ones in a rolling reboot | fixed |
| [D6](d6-old-disk-beside-a-lost-voter.md) | after any earlier `declare-lost`, one old disk rolled a partition back for good | fixed |
| [D7](d7-a-founder-takes-the-catalog-back.md) | a founder of the catalog that was done without took it back | fixed |
| [D8](d8-clocks-jump.md) | a jump of the nodes' clocks deleted live items, or kept expired ones for ever | fixed |
| [D9](d9-forgetful-voters.md) | a former member's old disk vouched for a member's, and strong reads were stale | fixed |
| [D10](d10-a-late-copy-of-a-write.md) | a late copy of a write applied again, after a late retry or on a table that had taken its table's name | **partly open** |
| [D11](d11-set-aside-whole-node.md) | a node's store that had lost one empty file had its tables deleted, and a power cut could pass for damage | fixed |
| [D11](d11-the-only-copy-control.md) | control replaced the only copy of the catalog with an empty one | fixed |
| [D12](d12-not-unicode.md) | keys with half a surrogate pair, or bad UTF-8, overwrote each other | fixed |
| [D13](d13-rejected-batch.md) | a batch that was "rejected" had written items, and a retry could call a written item unprocessed | fixed |
| [D14](d14-a-write-without-a-signed-id.md) | a captured write whose ID wasn't signed applied once for each copy | fixed |
| [D15](d15-operator-calls-and-a-new-table.md) | operator calls said that an `ACTIVE` table had been deleted | fixed |
| [D16](d16-a-deleted-backup.md) | a deleted backup could be listed again, and a restore could start from one | fixed |
| [D17](d17-false-witnesses.md) | a mark that was left behind, or an empty node at a dead one's address, let an old disk answer | fixed |
| [D18](d18-going-back-to-0-2.md) | 0.2 opened this release's folders, and would have ignored what it couldn't read | fixed |
| [D19](d19-a-batch-that-is-delivered-twice.md) | a batch that was delivered twice called a written item unprocessed | fixed |
| [D20](d20-a-late-batch-of-an-import.md) | an import that had ended overwrote the application's writes | fixed |
| [D21](d21-ids-of-the-sdk-for-java.md) | one in 64 writes of the SDK for Java was rejected | fixed |
| [D22](d22-a-leader-that-is-another-store.md) | `status` showed a leader for a partition that had lost its majority | fixed |
| [D23](d23-settings-that-the-catalog-lost.md) | settings that the catalog had lost stayed in force, and time to live deleted items while it was `DISABLED` | fixed |
| [D24](d24-two-tables-under-one-name.md) | after the catalog had lost a table, two routers served two tables under its name | fixed |
| [D26](d26-a-peers-clock-after-a-pause.md) | sound UUIDv7s were rejected after a long pause of the nodes | fixed |
| [D27](d27-jobs-of-an-old-catalog.md) | an old catalog's jobs overwrote a restored table, and a finished backup | fixed |
| [D28](d28-a-folder-that-is-not-mounted.md) | while control's backup folder wasn't mounted, every backup was said not to exist | fixed |
| [D29](d29-a-second-export.md) | the import of a second export left out the files that the first had too | fixed |
| [D30](d30-a-word-for-a-process-that-was-stopped.md) | `trust-disks` covered a control process that was started later on an old disk, and tables were lost | fixed |
| [D31](d31-a-leader-on-an-old-copy.md) | `status --check` passed for a partition with no majority, whose leader had come back on an old copy | fixed |
| [D32](d32-a-list-destroyed-a-mirrors-copy.md) | listing a mirror's backups destroyed its copy of one that had been deleted | fixed |
| [D33](d33-a-slow-clock-beside-a-dead-node.md) | one slow clock beside a dead node had sound UUIDv7s rejected | fixed |
| [D34](d34-mappers-trim-the-position.md) | a mapper's `Scan` started again after an empty page, and gave items twice | fixed by [one rule](../pages.md) |
| [D35](d35-a-new-key-at-a-router-that-is-out-of-touch.md) | a router that was out of touch with control rejected a new access key | fixed |
| [D25](d25-a-page-that-is-shorter-the-second-time.md) | boto3's paginators gave items twice | fixed by [one rule](../pages.md) |
| [D36](d36-a-process-that-was-missed-in-the-upgrade.md) | a control process that was missed in the upgrade made every copy of the catalog pass for damaged | **partly open** |
| [D37](d37-two-updates-at-once.md) | of two changes to a table at the same moment, one was acknowledged and lost | fixed |
| [D38](d38-one-checkpoint-for-two-tables.md) | a finished import that was run again overwrote later writes | fixed |
| [D39](d39-a-repeated-restore-without-its-backup.md) | a restore that had been made was rejected when repeated | fixed |
| [D40](d40-splits-put-off-expiry.md) | items that were older than time to live didn't expire while their partition kept splitting | fixed |
| [D41](d41-late-copies-of-merges-and-rejections.md) | a retried merge undid a later split, and a copy of a rejected call took effect | fixed |
| [D42, D46](../catching-up.md) | two updates brought back a time to live after an old catalog, and control stripped settings that it didn't know | fixed |
| [D43](d43-throttled-but-stored.md) | a write that the application was told was throttled had been stored | fixed |
| [D51, D52](d51-an-attempt-that-was-given-up.md) | the same, after an attempt that its client had given up | fixed, up to [a limit](../../docs/promises.md#retries-and-late-copies) |
| [D53, D54](../retries-and-pages-checked.md#what-broke) | a page that was kept for its retry went to a later call, or could never be paid for | fixed |
| [D55](../retries-and-pages-checked.md#what-broke) | a write that a cut had held up was stored after its retry was throttled | fixed |
| [Unknown on a slow disk](writes-unknown-on-a-slow-disk.md) | writes ended as unknown with no fault | fixed |
| [D70, D71](d70-d71-wrong-copies-verified.md) | `import --from` overwrote newer writes, left some items unchecked, and called the copy verified | fixed |
| [D60 to D64](../old-catalogs-and-upgrades-checked.md) | after an old or empty catalog, a moved partition passed for lost, live tables for missing, old settings for the latest, a deleted table for live, and late copies reached the next table of a name | fixed |
| [D80](d80-a-deposed-leader-denies-a-write.md) | a leader behind a firewall throttles the retry of a write that its successor stored | fixed |
| [D91](d91-nodes-that-have-just-joined.md) | an empty catalog can deny a table of nodes that have just joined | fixed |
| [time to live's status](disabled-too-soon.md) | it was `DISABLED` while items could still be deleted | fixed |
| [D1032](d1032-a-linked-file-is-cut-short.md) | an import read only the first bytes of a linked file | fixed |
| [D1033](d1033-csv-with-cr-imports-nothing.md) | a CSV file whose lines end in CR imported no row | fixed |
| [D1034](d1034-gzipped-csv-is-an-empty-table.md) | a gzipped CSV file, imported without `GZIP`, gave an empty table | fixed |
| [D1035](d1035-an-open-quote-drops-rows.md) | one open quote dropped every later row | fixed |
| [D1036](d1036-items-that-share-a-line.md) | items that shared a line were all dropped, and counted as one | fixed |
| [D1037](d1037-an-import-splices-two-versions.md) | an import spliced two versions of an object | fixed |
| [D1038](d1038-export-checksums-in-hex.md) | an export's `.md5` files were in hex | fixed |
| [D1027](d1027-a-deletion-during-a-round-loses-writes.md) | with 30,000 tables, a deleted table's last writes were lost | fixed |
| [D1028](d1028-another-tables-partition-costs-a-deletion.md) | while one table had a partition down, deleting another lost its last changes | fixed |
| [D1029](d1029-restore-all-leaves-out-a-live-table.md) | `restore-all` left out a table that still took writes | fixed |
| [D1030](d1030-an-old-catalog-rewrites-settings.md) | an old catalog overwrote a deleted table's settings in the store | fixed |
| [D1300](d1300-a-bare-mount-point-ends-a-deletion.md) | a new control process without its mount let a waiting deletion go | fixed |
| [D1301](d1301-a-broken-answer-passes-for-the-file.md) | an import took an answer that broke off for the whole file | fixed |
| [D1302](d1302-damaged-utf-16-is-imported.md) | damaged UTF-16 was imported without an error | fixed |
| [D1303](d1303-a-false-map-deletes-the-true-leader.md) | a false map had control delete a partition's true replicas | fixed |
| [D1360](d1360-an-index-omits-a-disputed-item.md) | a global index could still omit a disputed item | fixed |
| [H1500](h1500-two-marks-crash-the-feed.md) | a dispute whose copies had different keys in a global index crashed each leader of its partition | fixed |
| [D1304](d1304-a-backup-hides-a-bare-mount-point.md) | a backup in a bare mount point let a waiting deletion go | fixed |
| [D1305](d1305-empty-folders-end-a-deletion.md) | two nodes that started on empty folders let a waiting deletion go | fixed |

**Hangs, crashes, and majorities that don't serve**

| | what happened | state |
|---|---|---|
| [H1540](h1540-a-disowned-leader-is-never-complained-of.md) | one cut link could keep a partition from a router for good | fixed |
| [H1](h1-pieces-refuse-each-other.md) | with one node of three lost, two pieces of a split refused each other's snapshots for ever | fixed |
| [H2](h2-joint-configuration-has-no-leader.md) | a repair that had just entered its joint configuration never elected a leader | fixed |
| [H3](h3-merge-never-ends.md) | a merge never ended once a member had made a range tombstone of it | fixed |
| [H4](h4-piece-waits-for-its-parent.md) | a piece with a majority waited for its parent's | **partly open** |
| [H5](h5-read-outlives-its-data.md) | a read that was under way when its replica yielded ended the process | fixed |
| [H6](h6-long-pause.md) | after a pause of five minutes a router never answered some requests, and could lose a node for good | fixed |
| [H7](h7-two-disks-fill-in-turn.md) | two disks that filled in turn stopped a partition with all three nodes up | fixed |
| [H8](h8-full-disk-and-a-crash.md) | one disk below its reserve and one crash left no reads and no repair | **partly open** |
| [H9](h9-memory.md) | a released node took 2.6 times its cache under reads, and any node takes several times in a catch-up | **partly open** |
| [H10](h10-a-flipped-bit-control.md) | one flipped bit put a control process in a crash loop | fixed |
| [H10](h10-files-without-checksums-node.md) | a flipped bit in a file without a checksum stopped every start of a node | fixed |
| [H11](h11-hung-backup-folder.md) | a backup folder that hung took all of control down | fixed |
| [H12](h12-elected-and-out-of-reach.md) | an elected control process that only its peers could reach was never replaced | fixed |
| [H13](h13-proof-does-not-count-for-a-piece.md) | a node with its proof waited for a dead peer, for a piece that came by snapshot | fixed |
| [H14](h14-no-tokens-for-a-lone-majority.md) | a partition with a majority gets no tokens while the rest of its table has none | **partly open** |
| [H15](h15-moved-table.md) | with control down, a router couldn't find a table that had moved | fixed |
| [H16](h16-three-of-five.md) | three of five control processes never served | fixed |
| [H17](h17-no-room-to-recover.md) | a store that was set aside took the room for its refill, and the ballast was too small to delete a table | fixed |
| [H18](h18-useless-leaders.md) | a leader that couldn't do its job was kept, or was given the job again | fixed |
| [H19](h19-wait-for-a-key.md) | a large request to a starting router was answered after 5.5 s | fixed |
| [H20](h20-failure-passes-for-success.md) | a failing backup went unseen, the systemd units couldn't write a backup folder, and `trust-disks` exited 0 though it may have missed nodes | fixed |
| [H21](h21-work-in-a-long-outage.md) | routers and nodes don't come to rest during a long outage | fixed |
| [H24](h24-a-right-clock-was-blamed.md) | a router whose clock was right rejected every signature while the nodes' clocks were ahead | fixed |
| [H27](h27-a-name-led-to-another-process.md) | after an IP address was reused, members stayed connected to the wrong process, and control could lose tables | fixed |
| [H25](h25-all-restart-with-clocks-ahead.md) | routers reject every sound signature after a restart of everything with the clocks ahead | **open** |
| [H23](h23-campaign-ended-by-an-answer.md) | an election that was about to be won was given up, and took half a second longer | fixed |
| [H26](h26-a-folder-that-was-mounted-late.md) | a backup never ended if control's folder was mounted only after it had begun | fixed |
| [H29](h29-a-lost-move-could-not-be-deleted.md) | a table that lost two disks in the middle of a move could never be deleted | fixed |
| [H30](h30-the-tools-behind-a-load-balancer.md) | the tools failed behind a load balancer, and an import could succeed in vain | fixed |
| [H31](h31-results-fill-the-disk.md) | disks stayed full though what had filled them was gone: results of writes, small replicas, logs | **partly open** |
| [H32](h32-the-way-back-during-a-refill.md) | the way back from two stores that were set aside left a partition waiting for an operator | **partly open** |
| [H146](h146-a-whole-store-passes-for-old.md) | a whole store that was put back passed for an old copy | fixed |
| [H147](h147-trust-disks-misses-control.md) | `trust-disks` succeeded though it had missed a control process | fixed |
| [H44](h44-a-move-beside-a-dead-voter.md) | a planned reboot just after another node's death waited for that node | fixed |
| [H90](h90-a-broken-join-costs-the-proof.md) | four control processes of five waited if one rebooted during a second founding | fixed, though the wait was not reproduced |
| [H33](h33-a-node-at-a-new-ip-address.md) | control couldn't command a node for up to 30 s after it came back at another IP address | fixed |
| [a rebuilt map](a-rebuilt-map-and-no-control.md) | a router that has dropped a map refuses its table if control then goes down | deliberate |
| [H34](h34-a-late-copy-made-a-router-forget.md) | a late copy of a call made a router forget a live table, which it couldn't serve with control down | fixed |
| [H35](h35-a-catch-up-spends-the-disk.md) | a catch-up from the log can leave a disk too full to compact or delete | fixed |
| [H28](h28-an-item-that-is-being-written.md) | time to live skipped an item that was being written | fixed |
| [a batch's retry](retry-of-a-batch-with-too-large-an-item.md) | it got a 500 for ever if an item was too large for the budget | fixed |
| [H1000](h1000-a-new-secret-is-rejected.md) | a new secret was rejected at first, if its ID had been used before | fixed |
| [H1001](h1001-slow-readers-stop-every-page.md) | four slow readers stopped every other table's pages | fixed |
| [H1320](h1320-slow-batches-shut-out-single-items.md) | slow readers of batches got their table's large single items refused | fixed |
| [H1321](h1321-a-batch-fills-another-tables-room.md) | a batch of two tables took the room of the first | fixed |
| [H1009](h1009-an-import-lists-the-whole-bucket.md) | importing one file made control list the whole bucket | fixed |
| [H1029](h1029-no-page-without-routers.md) | nobody was paged while every router was down | fixed |
| [H1030](h1030-no-page-without-a-first-copy.md) | nobody was paged for a table whose first copy kept failing | fixed |
| [H1031](h1031-two-controls-not-scraped.md) | the sample `prometheus.yml` scraped three control processes of five | fixed |
| [H1033](h1033-the-example-could-not-end-its-event.md) | the OpenTofu example couldn't be applied once its event was over | fixed |
| [H1032](h1032-compare-with-two-nodes-down.md) | `compare` waited for ever with two nodes down | fixed |
| [D1046](d1046-no-writes-shown-for-an-index.md) | `hot-keys` showed no writes for a global index | fixed |
| [D1045](d1045-an-outage-shown-as-calm.md) | `history` left out an outage that took control with it | fixed |
| [D1047](d1047-all-down-after-an-election.md) | `status` said that everything was down just after an election | fixed |
| [D1011](d1011-a-global-index-served-a-disputed-item.md) | a global index went on serving a copy of a disputed item | fixed |
| [H1008](h1008-no-way-back-for-on-demand-tables.md) | 0.4 couldn't restore the backup of an on-demand table | fixed |
| [H1028](h1028-a-router-without-nodes-stays-ready.md) | a router that reached no node kept its clients | fixed |
| [H1010](h1010-an-odd-name-stops-an-import.md) | another object's odd name made an import fail | fixed |
| [H1103](h1103-an-export-cant-be-imported.md) | an export with one unusual item couldn't be imported | fixed |
| [H1300](h1300-full-disks-block-a-deletion.md) | on exhausted disks, a table with recovery could not be deleted | fixed |
| [H1301](h1301-a-lost-partition-blocks-a-deletion.md) | a table with recovery and a lost partition could not be deleted | fixed |
| [H1341](h1341-a-backfill-stops-a-standby.md) | a standby stopped if it had to delete an index during another one's backfill | fixed |

**Security**

| | what happened | state |
|---|---|---|
| [S1](s1-a-guest-fills-the-catalog.md) | a limited access key could fill the catalog, and stop control for good | fixed |
| [S2](s2-a-captured-call-made-a-key.md) | a captured `CreateAccessKey` gave its sender a new administrator's secret | fixed |
| [S3](s3-strangers-pages.md) | strangers stopped a router by asking for the console's files | fixed |
| [S4](s4-costly-expressions.md) | one valid `contains`, or a long filter, took 20 s of a node or a router | fixed |
| [S5](s5-calls-not-for-items.md) | nothing bounded a key's calls that aren't for items, and they exhausted control or a router | fixed |
| [S6](s6-responses-and-replays.md) | responses were made outside the router's budget of memory, and replays of a large result were nearly free | fixed |
| [S7](s7-partitions-of-deleted-tables.md) | a key that was limited to 500 partitions could put 39,000 replicas on a node | fixed |
| [S8](s8-handshakes-and-forged-bodies.md) | nothing bounded the CPU of strangers' TLS handshakes, or of bodies sent under a known key's ID | fixed |
| [S9](s9-summing-a-keys-tables.md) | each change by a limited key summed all its tables, while every other key's calls waited | fixed |
| [S10](s10-forged-bodies-take-memory.md) | strangers' forged bodies take several times the router's memory for bodies | **partly open** |
| [S11](s11-a-revoked-key-made-another.md) | a revoked key could make itself a successor, and delete tables | fixed |
| [S12](s12-two-raises-passed-a-limit.md) | a key passed its limit on partitions by raising a budget twice | fixed |
| [S1300](s1300-logging-out-ends-no-session.md) | logging out of the console ended no session | fixed |
| [S30](s30-a-revoked-secret-under-a-reused-id.md) | a revoked secret deleted tables and made keys, once its ID had been used again | fixed |
| [S31](s31-a-key-made-again-has-no-limits.md) | a key that was made again under its ID had no limits | fixed |
| [S32](s32-a-key-rewrites-anothers-export.md) | a limited key could rewrite the items of another table's export | fixed |
| [S1301](s1301-an-old-catalog-undoes-a-logout.md) | an old catalog undid a logout | fixed |

**Bystanders, budgets and overload**

| | what happened | state |
|---|---|---|
| [F1001](f1001-a-hot-key-spends-its-indexs-budget.md) | a hot key spent its global index's budget, and other keys' writers were refused | **partly open**, as F1222 |
| [F1002](f1002-a-hot-keys-transactions-spend-as-ordinary.md) | transactions on announced keys got bystanders refused | fixed |
| [F1003](f1003-hot-keys-stop-splits.md) | hot keys stopped an on-demand table from splitting | fixed |
| [F1004](f1004-routers-refuse-batches-unseen.md) | beside keys with large items, routers refused whole batches of new keys | fixed |
| [F1005](f1005-seats-refuse-a-passing-burst.md) | a passing burst was refused if it filled its clients' pools | fixed |
| [F1006](f1006-scans-never-split-an-on-demand-table.md) | scans never split a small on-demand table | fixed |
| [F1007](f1007-shared-reads-refuse-a-burst.md) | shared reads refused a burst in an idle table | fixed |
| [F1008](f1008-shared-reads-keep-hot-keys-waiting.md) | shared reads kept hot keys waiting for 4 s, and called their partition unreachable | fixed |
| [F1220](f1220-hot-transactions-pass-the-budget.md) | a hot key's transactions took a table to ten times its budget | fixed |
| [F1221](f1221-hot-transactions-waste-the-spare-budget.md) | overloaded, a hot key's transactions got almost none of the spare budget | fixed |
| [F1222](f1222-an-unannounced-key-spends-its-index.md) | an unannounced busy key can still spend its global index's budget | open |
| [F1223](f1223-announcing-gets-a-burst-refused.md) | announcing keys got part of a passing burst of their transactions refused | fixed |
| [F1](f1-crowd-fills-the-links.md) | when a surge on hundreds of keys filled the links, half of the bystanders were refused for as long as it lasted | **partly open** |
| [F2](f2-standing-for-good.md) | after a short overload, a table at a third of its budget was refused for good | **partly open** |
| [F3](f3-keys-hot-in-ticks.md) | hot keys that came in ticks were never found, and a third of the bystanders were refused | **partly open** |
| [F4](f4-large-items-pass-the-budget.md) | large items take a table past 110% of its budget, and a partition past its ceiling | **partly open** |
| [F5](f5-debts.md) | a hot key's debt takes bystanders' tokens, and a debt that was repaid returns with the next leader | fixed |
| [F6](f6-players-who-join.md) | players who join during a surge, or on a late network, were taken for hot | **partly open** |
| [F7](f7-waits-shut-the-window.md) | one table's wait for tokens shut a node to other tables, if the network was at all late | fixed |
| [F8](f8-scans-split.md) | scans split a partition again and again, and so put their table over its budget | **partly open** |
| [F9](f9-bystanders-that-wait.md) | now and then a bystander waits for seconds, or is refused | **partly open** |
| [F10](f10-hot-keys-wait.md) | hot keys hold their clients' connections for seconds before they are refused | **partly open** |
| [F11](f11-a-delay-that-fills-nothing.md) | a delay that fills nothing gets half to three quarters of all requests refused | **partly open** |
| [F12](f12-slow-recovery.md) | after an overload, service could take over 15 s to return for good | **partly open** |
| [F13](f13-slowed-neighbours.md) | floods slow the requests beside them | **open** |
| [F14](f14-full-size.md) | the store collapsed at production's size, and now its routers fall behind there | **open** |
| [F15](f15-onset-of-a-plateau.md) | the onset of an overload of the network can cause elections, and leave writes in doubt | **partly open** |
| [F48](f48-a-probe-with-no-yardstick.md) | beside an earlier release, a slow node was given leaders again and again | fixed |
| [F109](f109-a-node-that-has-just-turned-slow.md) | requests wait while a node that has just turned slow still leads | **partly open** |
| [F16](f16-leaders-flap.md) | leaders flapped on and off a node whose link stayed slow | fixed |
| [F17](f17-a-router-that-keeps-stalling.md) | beside a router that keeps stalling, a crowd keeps bystanders waiting for seconds; with no stall, it got them refused | **partly open** |
| [F18](f18-a-backlog-before-its-leader-mints.md) | what a router had held was refused as hot if it came before its new leader could mint | fixed |
| [F19](f19-a-bar-that-is-refused.md) | a throttled batch gets a 500, because its bars are refused | fixed |
| [F20](f20-messages-of-a-slow-key.md) | borrowing for one slow key costs more messages than its tests allow | **open** |
| [F23](f23-demand-in-pulses.md) | a partition whose demand came in pulses never split | fixed |
| [F24](f24-pools-hide-an-overload.md) | a table over its budget served slowly, because its clients' pools hid the overload | fixed |
| [F22](f22-large-bystanders.md) | beside a surge, bystanders with items of middling size waited 3 s and were refused | **partly open** |
| [F29](f29-just-over-the-budget.md) | steady keys that stay just over a budget wait for seconds | **open** |
| [F44](f44-wasted-budgets.md) | transactions over the budget were served a small part of it | **partly open** |

**Found in 0.3**

These pages number the promises as [the independent check](../../e2e/promises) does.

| | what happened | state |
|---|---|---|
| [D100](d100-empty-s3-listing.md) | one empty listing from S3 gets a whole backup called damaged | fixed |
| [D101](d101-deleted-backup-is-written-again.md) | an old catalog writes a deleted backup again, and nothing can delete it | fixed |
| [D102](d102-retries-refused-after-restore.md) | after a restore under the same name, retries get a 503 for ten minutes in place of their results | fixed |
| [D103](d103-valid-transaction-rejected-for-indexes.md) | a sound transaction of 3 MB was rejected for its table's indexes | fixed |
| [D105](d105-a-failed-listing.md) | control took a folder that it failed to list for an empty one | fixed |
| [D106](d106-a-member-that-skips-changes.md) | a damaged control process skipped every change, and later served an old catalog | fixed |
| [D120](d120-throttled-batch-is-stored.md) | a throttled batch was stored | fixed |
| [D121](d121-a-transactions-own-id.md) | a transaction that is repeated under one `X-Heatsink-Request-Id` applies twice | fixed |
| [D123](d123-replicatedz-passes-too-soon.md) | `/replicatedz` let the next zone go too soon | fixed |
| [D125](d125-set-deleted-during-restore.md) | a set can be deleted while another cluster restores it | fixed |
| [D126](d126-complete-set-lacks-a-table.md) | a complete set can lack a table that was made again during `backup-all` | fixed |
| [D127](d127-resumed-import-skips-verifying.md) | a resumed `import --from` can call a stale copy verified | fixed |
| [D128](d128-remade-tables-are-not-found.md) | a transaction on two active tables was told that one didn't exist | fixed |
| [D129](d129-rejected-by-a-deleted-tables-keys.md) | a sound transaction was rejected by a deleted table's key schema | fixed |
| [D130](d130-wide-transaction-is-rejected.md) | a transaction with over 16,384 placeholders in all was rejected | fixed |
| [D132](d132-export-file-escapes-manifest.md) | an import doesn't check a file that has the name of a listed one, in another folder | fixed |
| [D133](d133-set-omits-a-table-not-taken-back.md) | after an old catalog and `declare-lost`, a schedule can delete every backup of a partly lost table | fixed |
| [D134](d134-a-snapshot-across-the-move-to-the-ring.md) | a snapshot that straddled the move to the ring could cost the store | fixed |
| [D136](d136-set-omits-a-wholly-lost-table.md) | a schedule deleted every backup of a table that was wholly lost | fixed |
| [D92](d92-a-failed-read-is-an-absent-item.md) | one failed read made an item absent, and the next write destroyed it | fixed |
| [D93](d93-a-write-past-a-hole.md) | after one failed write, a node wrote past the hole and then gave up its store | fixed |
| [D94](d94-an-unsynced-manifest.md) | a restart deleted files that the manifest on the disk still needed | fixed |
| [D95](d95-cancellation-recorded-in-part.md) | a cancellation was recorded only at the items that failed | fixed |
| [D97](d97-rejected-transaction-commits-later.md) | a transaction that was rejected as too large committed later | fixed |
| [D98](d98-unprojected-attributes.md) | a global index took attributes that it lacks for missing ones | fixed |
| [D99](d99-import-drops-protection-and-tags.md) | `import --from` drops deletion protection and tags if the target table exists | fixed |
| [F61](f61-keys-that-heat-up-slowly.md) | keys that heated up over six seconds got their neighbours refused | fixed |
| [F66](f66-steady-keys-whose-items-grow.md) | steady keys whose items grew got 42% of their neighbours' writes refused | fixed |
| [F80](f80-a-cut-made-a-transaction-pay-twice.md) | after a backup, a large transaction was throttled once at each router | fixed |
| [F81](f81-a-slow-election-after-a-one-way-cut.md) | an election after a one-way cut can take over 1.5 s | fixed |
| [F82](f82-keys-with-a-past-in-a-crowd.md) | keys with a past can still get players refused | **partly open** |
| [F91](f91-unknown-after-a-handover.md) | a planned handover could leave a transaction unknown | fixed |
| [F92](f92-a-router-blames-its-link.md) | an overloaded router had a healthy leader replaced | fixed |
| [H51](h51-a-first-write-and-a-deleted-index.md) | deleting a global index crashed a partition's nodes, at every restart | fixed |
| [H52 in control](h52-control-and-a-passing-fault.md) | a failed read passed for damage | fixed |
| [H52](h52-flaky-reads-cost-the-store.md) | a spell of failing reads made nodes give up intact stores | fixed |
| [H53](h53-large-transact-get-breaks-link.md) | a transaction on very large items made a message that no link carries | fixed |
| [H54](h54-transactions-on-stored-items-never-finish.md) | a transaction on stored items was never served | fixed |
| [H62](h62-no-inodes.md) | with no inodes left, deleting freed nothing and a restart hung | fixed |
| [H66](h66-a-stop-on-a-stalled-disk.md) | a node that was told to stop on a stalled disk never exited | fixed |
| [H67](h67-a-failed-read-in-a-rewrite.md) | a failed read in the rewrite of a blob file panicked the node | fixed |
| [H69](h69-no-hard-links.md) | without hard links a node was never refilled, and no log said why | fixed |
| [H83](h83-set-stuck-publishing.md) | a backup whose file is lost just before it is published holds up its set for good | fixed |
| [H85](h85-a-quota.md) | under a quota, no room is kept for deleting | open |
| [K1](k1-half-a-transaction-in-a-backup.md) | a backup held half of a transaction | fixed |
| [K15](k15-retry-without-id-applies-twice.md) | a retry with no request ID applied twice | fixed |
| [D165](d165-index-gets-another-type.md) | an index that is asked for on a number is silently made on a string | fixed |
| [D166](d166-indexes-disagree-on-a-type.md) | a slow `UpdateTable` gives an attribute two types, and sound writes are rejected | fixed |
| [D167](d167-import-limits-an-index.md) | `import --from` gives an on-demand index a write limit that the source lacks | fixed |
| [D168](d168-last-key-of-a-query.md) | a `Query` has a `LastEvaluatedKey` where no key can follow | fixed |
| [D210](d210-second-leader-forgets-the-router.md) | D199 returns if control restarts during its wait | fixed |
| [D211](d211-moved-control-drops-a-set.md) | a backup set vanishes if control moves meanwhile | fixed |
| [D212](d212-restart-follows-a-stale-escrow.md) | after a false start, the next reboot of control follows a stale escrow | fixed |
| [D221](d221-a-copy-takes-the-originals-set.md) | a copy of a cluster's nodes takes over the set that the original is making | fixed |
| [D222](d222-change-pending-at-the-upgrade.md) | a change that is pending as the upgrade is finished never reaches the escrow | fixed |
| [H141](h141-a-zone-holds-half-of-the-keepers.md) | with uneven zones, a catch-up needs the largest | fixed |
| [D223](d223-undone-false-start-destroys-keys.md) | undoing a false start overwrites the cluster's keys in the escrow | fixed |
| [H166](h166-name-stays-barred.md) | after a lost catalog, a twice-restored table refuses new writes | fixed |
| [D280](d280-lost-catalog-lets-a-retry-apply-again.md) | after a lost catalog, a retry applies again in a table that was restored without its request IDs | fixed |
| [D254](d254-retry-under-a-new-key.md) | a change applies twice if its retry is signed with another access key | fixed |
| [D250](d250-resumed-copy-goes-by-old-settings.md) | a resumed copy leaves out an index, and undoes a change of budget | fixed |
| [D252](d252-import-keeps-an-earlier-line.md) | an import keeps a random one of a key's lines | fixed |
| [H161](h161-import-repeats-an-old-rejection.md) | an import goes on being rejected for an index that has been deleted | fixed |
| [H162](h162-mended-export-is-refused.md) | a blank line stops an import, and the mended file is refused | fixed |
| [D194](d194-retry-gets-200-for-nothing.md) | after an old catalog, a retry gets a 200 for a change that is never made | fixed |
| [D195](d195-change-to-a-creating-table-is-lost.md) | a lost catalog drops the protection and tags that a table got while it was CREATING | fixed |
| [D196](d196-deleted-backup-returns.md) | a deleted backup returns with a lost catalog, and the same call no longer deletes it | fixed |
| [D197](d197-false-start-destroys-the-keys.md) | one start on an empty folder destroys the access keys of the true catalog | fixed |
| [D198](d198-late-write-reaches-the-successor.md) | after an old catalog, a late write from a fast clock reaches the next table of its name | fixed |
| [D199](d199-running-router-believes-a-new-cluster.md) | a running router rejects good keys when an empty catalog hears only empty nodes | fixed |
| [D320](d320-catalog-without-an-escrow-trusts-reports.md) | an old catalog of 0.3 is sure of a table on the word of a deposed leader | fixed |
| [D200](d200-new-router-gets-too-low-a-level.md) | after an emptied catalog, a new router rejects transactions as if an upgrade were unfinished | fixed |
| [H121](h121-one-zone-stops-all-changes.md) | the loss of the largest zone stops control from confirming any change | fixed |
| [H122](h122-retired-nodes-return.md) | an old catalog waits for nodes that were retired | fixed |
| [D161](d161-two-tables-under-one-name.md) | an emptied catalog gave a live table's name to another | fixed |
| [H105](h105-command-waits-for-a-paused-router.md) | one paused router makes commands fail, though another is up | fixed |
| [F95](f95-command-signs-the-default-port.md) | commands are told that their secret is wrong behind a proxy that serves SDKs | fixed |
| [D160](d160-backup-has-a-key-at-no-moment.md) | a backup holds a key as it never was | fixed |
| [H108](h108-busy-set-drops-healthy-tables.md) | A backup that only waits its turn counts as stalled | fixed |
| [D173](d173-key-of-no-moment.md) | A backup can hold a key in a state that it never had | fixed |
| [D175](d175-set-pairs-old-items-with-new-expiry.md) | `restore-all` deletes items that were never due | fixed |
| [D187](d187-late-batch-of-another-export.md) | a stopped import's late batch overwrites the import of another export | fixed |
| [D188](d188-expiry-in-a-set-below-level-4.md) | below level 4, a restored set still expires items that its source never would | fixed |
| [D189](d189-uuid-after-a-late-way-back.md) | a UUIDv7 applies twice after a late way back through two other names | fixed |
| [H117](h117-backup-refuses-a-keys-transactions.md) | a backup gets transactions on cold items throttled as a hot key's | fixed |
| [F108](f108-refusals-after-trust-disks.md) | a few bystanders are throttled as a cluster recovers from a power cut without one node | fixed |
| [S13](s13-invalid-expressions.md) | invalid expressions took a router's memory and lanes | fixed |
| [K2](k2-old-catalog-undoes-a-change.md) | an old catalog can undo an acknowledged change to a table | fixed |
| [K6](k6-old-catalog-loses-an-access-key.md) | an old catalog loses later access keys, drains and unfinished backups | fixed |
| [K17](k17-late-delete-table-deletes-its-successor.md) | after an old catalog, a late `DeleteTable` can delete the next table of that name | fixed |
| [K9](k9-an-absent-control-processs-old-catalog.md) | an absent control process's old catalog can win | fixed |
| [K4](k4-lost-table-undoes-transactions-elsewhere.md) | deleting a table that has lost its disks undoes acknowledged transactions in other tables | fixed |
| [K5](k5-trust-disks-loses-a-write.md) | `trust-disks` and `declare-lost` lose writes if a waiting disk is an old copy | fixed |
| [K3](k3-a-sealed-old-disk-can-vote.md) | a sealed old disk can vote after either command | fixed |
| [K8](k8-old-disk-with-its-mark-loses-a-write.md) | an old disk passes for the latest if it returns with its mark | a limit |
| [K13](k13-no-command-recovers-a-partition-from.md) | no command recovers a partition from its one surviving replica | fixed, up to [a limit](../../docs/promises.md#ways-to-lose-data) |
| [D255](d255-a-served-table-passes-for-unopened.md) | after an old catalog, a table that had served was taken for one that never opened | fixed |
| [D256](d256-salvage-stores-a-failed-write.md) | a salvage could store a write whose client had been told that it failed | fixed |
| [D180](d180-deleting-a-salvaged-table.md) | deleting a salvaged table undoes acknowledged transactions in others | fixed |
| [D181](d181-a-mark-copied-in-place.md) | an old disk passes for the latest if plain `cp` puts its mark back | fixed |
| [D182](d182-salvage-revives-expiry.md) | a salvaged partition deletes items though time to live is off | fixed |
| [D183](d183-a-lost-pair-serves-again.md) | two lost nodes that wake after a salvage serve as a second group | fixed |
| [K7](k7-items-expire-early-if-most-machines.md) | items expire early if most machines reboot with their clocks ahead while the routers are down | fixed |
| [K10](k10-a-node-doesnt-notice-a-data.md) | a node doesn't notice a data file that was swapped for a valid one of the same size | fixed |
| [F97](f97-expiry-is-late-after-a-power-cut.md) | items expire late after every machine has rebooted | open |
| [H112](h112-an-exact-date-is-outvoted.md) | expiry stays late though one node's machine has timed the outage | fixed |
| [D107](d107-a-flipped-bit-in-the-log.md) | a flipped bit at the very end of a lone control process's log can pass for a torn write | fixed |
| [D124](d124-schedule-deletes-set-being-restored.md) | a backup can be deleted under another cluster's restore, until that has written its notice to the store | a limit |
| [D341](d341-a-deposed-publisher-deletes-files.md) | a deposed control process could destroy a backup that its successor had written again | fixed |
| [D342](d342-slow-store-clock-deletes-a-backup.md) | if the store's clock was slow, a backup could be deleted under another cluster's restore | fixed |
| [D343](d343-a-set-is-complete-without-a-backup.md) | a set was still listed as complete once one of its backups had been deleted | fixed |
| [K12](k12-a-schedule-can-delete-the-sets.md) | a schedule can delete the sets of a cluster whose control folders were copied | fixed |
| [K11](k11-an-import-that-is-begun-afresh.md) | an import that is begun afresh can be overwritten by a late batch of the stopped one | fixed |
| [D350](d350-unfinished-export-is-imported.md) | half of an unfinished export was imported, with exit status 0 | fixed |
| [D351](d351-second-source-passes-for-the-first.md) | a second source without a `TableId` was called copied and verified, with nothing copied | fixed |
| [D352, H353](d352-h353-what-a-copy-did-not-know.md) | `import --from` dropped what it didn't know in silence, or could never finish | fixed |
| [D354](d354-import-shrinks-on-demand-table.md) | `import --from` gave a busy on-demand table the default budget, in silence | fixed |
| [K16](k16-repeated-first-attempt-throttled-but-stored.md) | a proxy's repeat of an SDK's first attempt can be throttled, though the write is stored | fixed |
| [K18](k18-unprocessed-item-is-written.md) | an item that a batch returned as unprocessed can be written | fixed |
| [D96](d96-rejected-after-an-effect.md) | a write that was rejected for a missing table can still apply | fixed |
| [K21](k21-token-on-other-items-runs-again.md) | a token that is reused on wholly other items runs a second transaction | a limit |
| [K32](k32-a-very-late-attempt-can-apply.md) | a very late attempt can apply twice | a limit |
| [K19](k19-a-retry-can-apply-twice-across.md) | a retry can apply twice across the upgrade from 0.2 | fixed |
| [D135](d135-retry-after-restore-through-another-name.md) | a retry can apply twice after a chain of three restores within minutes | fixed |
| [K14](k14-an-old-catalog-can-briefly-show.md) | an old catalog can briefly show old tags, or a deleted table | fixed |
| [K20](k20-strong-scan-gets-an-old-page.md) | a strong `Scan` can get an old page if its client reuses an invocation ID | a limit |
| [K22](k22-botos-resume-token-can-repeat-items.md) | boto's resume token can repeat items if the data changes | a limit |
| [D104](d104-hashed-tokens-are-rejected.md) | one token in 70,000 that is made by hashing is rejected for good | a limit |
| [D390](d390-clones-share-request-ids.md) | copies of one client process share request IDs, so their equal writes count as one | a limit |
| [D391](d391-a-copy-whose-source-loses-an-item.md) | a stopped copy can add an item that has left its source | fixed |
| [D401](d401-an-overtaken-copy-says-delete.md) | an overtaken copy told its operator to delete a table that was in use | fixed |
| [D402](d402-any-answer-ends-a-scan.md) | a copy took any answer with status 200 for the end of its source | fixed |
| [D122](d122-the-type-of-a-deleted-index.md) | a new index can take its key's type from one that another client deletes at that instant | fixed |
| [D131](d131-repeated-delete-table-is-dated-1970.md) | a repeated `DeleteTable` describes a table of 1970, with no keys | fixed |
| [H58](h58-node-cut-from-control-keeps-leading.md) | a node that is cut off from control keeps leading | **partly open** |
| [H55](h55-large-transaction-voids-itself.md) | a large transaction can keep failing while others write or strongly read its items | fixed |
| [H56](h56-one-cut-link-stalls-index.md) | one cut link stops a global index, and then its table's writes | fixed |
| [D281](d281-a-set-given-up-after-a-move.md) | a set that is given up just after control has moved leaves its backups | **partly open** |
| [H181](h181-a-notice-outlives-its-restore.md) | a backup can't be deleted for 10 minutes after release 0.3 has ended its restore | ended: no release runs beside 0.3 any more |
| [H182](h182-a-price-found-in-two-steps.md) | a write whose price is found in two steps is refused, though that is saved up | open |
| [H183](h183-the-least-budget-is-not-enough.md) | the least budget that a transaction is told doesn't serve it | open |
| [H184](h184-catalog-lost-between-two-restores.md) | a catalog that is lost between two restores can make a small table refuse all writes | fixed |
| [H180](h180-a-lock-is-cut-from-its-anchor.md) | a dead router's lock stays while its leader reaches none of the anchor's nodes | fixed |
| [H57](h57-lock-outlives-router-across-one-cut-link.md) | one cut link keeps a dead router's lock | fixed |
| [H59](h59-node-cut-from-peers-is-never-replaced.md) | a node that its peers can't reach is never replaced, and stops other repairs | fixed |
| [H60](h60-one-control-process-empties-a-healthy-zone.md) | a control process that can't reach a healthy zone empties it | fixed |
| [H340](h340-restore-of-a-later-levels-backup.md) | a restore never ended if its backup was of a later level, and the cluster went back a release | fixed |
| [H87](h87-restore-to-first-name-refuses-new-writes.md) | a table that is restored back to its earlier name can refuse all writes for 15 to 25 minutes | fixed |
| [H61](h61-slow-reads-keep-the-lead.md) | a node whose disk reads slowly keeps leading, and refuses most requests | fixed |
| [H68](h68-stalled-control-keeps-the-lead.md) | a stalled disk under the elected control process can stop control for 32 s or more | fixed |
| [H86](h86-a-stall-during-a-start.md) | a node's start can hang on a stalled disk, in a few of its calls | fixed |
| [K30](k30-control-cant-recover-from-a-power.md) | control can't recover from a power cut while its best log is on a full disk | **partly open** |
| [H80](h80-full-store-cannot-be-freed.md) | a full store of backups can't be freed while a set is under way | fixed |
| [H63](h63-restore-stuck-after-lost-catalog.md) | a restore that an old catalog has missed never resumes, and `status` shows nothing | fixed |
| [K31](k31-a-creation-that-an-old-catalog.md) | a creation that an old catalog cuts short stays stuck too | fixed |
| [H64](h64-restore-all-hangs-on-a-limit.md) | `restore-all` retries a permanent rejection without end | fixed |
| [H82](h82-an-item-that-cannot-be-deleted.md) | a large item that has gained entries in many local indexes can't be deleted | fixed |
| [H65](h65-index-backlogs-take-memory.md) | lagging global indexes can take gigabytes of a node's memory | fixed |
| [H118](h118-lagging-indexes-refuse-a-bystander.md) | other tables' lagging indexes get a healthy table's writes refused | **partly open** |
| [K28](k28-a-partition-without-a-majority-keeps.md) | a partition without a majority keeps its transactions' items locked in healthy ones | open |
| [K23](k23-after-a-reboot-a-majority-with.md) | after a reboot, a majority with intact disks can wait for the others | open |
| [K29](k29-a-router-that-restarts-while-control.md) | a router that restarts while control is down can't serve | open |
| [H81](h81-keys-create-tries-one-router.md) | `heatsink keys create` tries only the first of its endpoints | fixed |
| [H88](h88-reused-token-with-a-misfit-is-unknown.md) | a transaction with a key that doesn't fit its table can get a 500 or a 503 in place of its error | fixed |
| [D174](d174-retry-after-going-back.md) | after going back to 0.3, a transaction's retry was rejected as a mismatch | fixed |
| [D203](d203-a-late-copy-of-a-shed-write.md) | a late copy of a write that a router has shed can be stored | fixed |
| [D204](d204-a-repeat-from-a-fast-clock.md) | a stored write's repeat can be throttled if its client's clock is fast | fixed |
| [D205](d205-a-held-attempt-of-an-earlier-call.md) | an earlier call's held attempt was stored after a later call was throttled | fixed |
| [H190](h190-roll-call-waits-for-removed-nodes.md) | after a false start, control can wait for nodes that had been removed | fixed |
| [F330](f330-a-refusal-waits-for-a-cold-disk.md) | on a very slow disk, a hot key's write can wait for two reads to be throttled | **open** |
| [F139](f139-a-deaf-leader-after-another-cut.md) | writes can wait 1.9 s after a one-way cut that closely follows another cut | **open** |
| [D290](d290-import-passes-over-files.md) | an import without a manifest could leave out files of items, and succeed | fixed |
| [F138](f138-expiry-stops-after-restarts.md) | expiry stopped if a partition's nodes restarted while control, or half of the nodes, were down | fixed |
| [F137](f137-controls-clock-withholds-the-date.md) | jumps of control's clock kept the date from a node, and expiry then stopped | fixed |
| [F136](f136-a-flood-of-batches.md) | keys that are flooded with batches of reads hold up players | **partly open** |
| [F140](f140-a-batch-that-waits-at-its-router.md) | a batch that waited at its router made its key hot | fixed |
| [F135](f135-a-deposed-leader-forgets-its-grant.md) | two leaders minted one slice of a budget for 93 ms | fixed |
| [D257](d257-salvage-drops-an-acknowledged-write.md) | a salvage dropped the last write that its survivor had acknowledged | fixed |
| [D260](d260-salvage-chooses-a-stale-survivor.md) | a salvage could choose the staler of two survivors | fixed |
| [D261](d261-import-into-a-remade-table.md) | a stopped import's late writes could land in a remade table, or after a fresh `--from` | fixed |
| [H171](h171-claim-on-a-full-disk.md) | a node that was upgraded on a disk with no byte free exited at every start | fixed |
| [H170](h170-trust-disks-misses-a-starting-node.md) | `trust-disks` missed a node that was still opening its store | fixed |
| [D206](d206-a-misfits-token-runs-another.md) | a misfit transaction's token ran another that shared an item | fixed |
| [D253](d253-prepare-announces-other-keys.md) | `prepare` reported success, and had announced other keys | fixed |
| [H128](h128-an-item-too-dear-for-its-budget-to-delete.md) | an item in many local indexes couldn't be deleted on a small budget | fixed |
| [H129](h129-a-full-bucket-cannot-be-freed.md) | a full S3 bucket couldn't be freed while a set was under way | fixed |
| [H130](h130-a-node-takes-up-anothers-certificate.md) | a running node took up another's certificate | fixed |
| [F100](f100-batches-over-budget-are-busy.md) | batches far over a budget got a 503 in place of `table-budget` | fixed, but seen once since |
| [K24](k24-old-catalog-revives-a-revoked-key.md) | after an old catalog, a revoked key can work until control hears from the nodes | fixed |
| [S14](s14-one-create-table-fills-the-nodes.md) | one `CreateTable` with 20 global indexes can make 210,000 partitions, and stop other tables | fixed |
| [S24](s24-key-passes-its-budget.md) | a key raises its budgets past `--max-budget`, for good | fixed |
| [K25](k25-one-nodes-certificate-passes-for-any.md) | one node's certificate passes for any node's | **partly open** |
| [S15](s15-revoked-key-splits-partitions.md) | a revoked key can split partitions until its router hears from control | fixed |
| [K26](k26-on-plain-http-a-captured-read.md) | on plain HTTP, a captured read can be replayed for 15 minutes | open |
| [K27](k27-controls-folder-and-backups-arent-encrypted.md) | control's folder and backups aren't encrypted, and metrics need no key | **partly open** |
| [S16](s16-console-denials-not-audited.md) | denials at the console leave no audit line | fixed |
| [F67](f67-a-crowd-of-hot-index-keys.md) | hundreds of hot keys in a global index get half of all other writers refused | **partly open**, as F125 |
| [F70](f70-a-table-over-both-its-budgets.md) | a table over both its budgets can keep its clients' other tables waiting for 9 s | fixed |
| [F68](f68-one-batch-makes-a-player-hot.md) | in a surge, one batch for many items of one key makes that key hot | fixed for reads |
| [F69](f69-many-hot-items-in-one-key.md) | with 16 hot items in a key, half of the writes to its quiet items are refused | fixed |
| [F62](f62-expiry-spends-index-budget.md) | expiry can spend a global index's budget, so that writes are refused for minutes | fixed |
| [F133](f133-a-burst-leaves-an-index-far-behind.md) | a burst of large items leaves a global index far behind | **partly open** |
| [F134](f134-expiry-is-late-in-large-partitions.md) | expiry is late in large partitions | fixed |
| [F63](f63-conflict-comes-early-after-a-routers-pause.md) | after a router's pause, transactions are cancelled for conflicts without their wait | fixed |
| [F45](f45-a-lock-taken-for-overload.md) | a router took the wait for a dead router's lock for overload | fixed |
| [D251](d251-the-php-sdks-id-is-ignored.md) | the request ID of the SDK for PHP was ignored | fixed |
| [H163](h163-a-transaction-over-several-tables.md) | a large transaction over several idle tables was never served | fixed |
| [H164](h164-the-largest-item-in-a-transaction.md) | under the default ceiling, no transaction can write an item of over 360 KB | open |
| [H165](h165-retries-keep-the-ceiling-empty.md) | a large transaction's own retries kept it from being served | **partly open** |
| [H175](h175-overlapping-locks-starve-a-scan.md) | overlapping large transactions starved a strong `Scan` | fixed |
| [H176](h176-a-lock-outlives-all-who-knew-its-anchor.md) | a lock was never freed once its anchor's table and nodes had gone | fixed |
| [H177](h177-a-paused-router-stalls-an-import.md) | one paused router stalled an import | fixed |
| [H178](h178-a-transaction-on-announced-keys.md) | a transaction on announced keys is refused on an idle table | open |
| [D270](d270-an-old-router-takes-a-cancellation-for-a-commit.md) | a router of 0.3 answered a cancelled transaction's retry with a 200 | fixed |
| [D271](d271-a-quoted-transaction-pays-its-indexes-twice.md) | a large transaction paid twice for its local indexes | fixed |
| [D272](d272-a-flood-of-misfits-gets-503s.md) | a flood of writes whose keys don't fit gets 503s in place of 400s | fixed |
| [H179](h179-a-keys-last-price-starves-a-transaction.md) | after an update of a large item, a transaction on its key is never served | fixed |
| [F141](f141-a-small-call-pays-the-last-price.md) | after a call on a large item, small ones on its key were refused for 11 s | fixed |
| [D235](d235-a-new-restore-passes-for-0.2s.md) | a restored table could reject new UUIDv7s for five minutes | fixed |
| [F65](f65-dearest-page-starves-on-a-tiny-budget.md) | on a tiny budget, a large page can be throttled for over a minute | open |
| [H84](h84-old-rows-outgrow-a-link.md) | a transaction on over 16 MiB of items in one partition can be throttled during a backup | **partly open** |
| [F64](f64-expiry-rests-too-long.md) | after large items have expired, expiry can rest for two minutes | fixed |

**Found in 0.4**

| | what happened | state |
|---|---|---|
| [H300](h300-systemd-kills-every-node.md) | under the shipped systemd unit, no node could start | fixed |
| [H301](h301-a-killed-follower-distrusts-its-catalog.md) | a killed control process called its sound catalog damaged, and a majority didn't serve | fixed |
| [D302](d302-history-counts-other-tables-events.md) | one table's history counted other tables' events | fixed |
| [H360](h360-a-refill-stops-other-repairs.md) | a refill stopped every other repair | fixed |
| [H420](h420-a-founding-that-is-cut-short.md) | a founding or a first start of `dev` that was cut short could not be resumed | fixed |
| [H421](h421-emptied-machines-finish-an-upgrade.md) | emptied control beside one emptied node finished an upgrade, and stopped every process of 0.4 | fixed |
| [H303](h303-free-space-in-the-wrong-unit.md) | control could overestimate its free space | fixed |
| [H440](h440-a-salvage-misses-a-moves-newcomer.md) | a salvage took an old copy, and deleted the latest, if a move had ended unheard | fixed |
| [H441](h441-replicas-that-are-down-agree.md) | `compare` said that replicas agreed while all of them were down | fixed |
| [H710](h710-a-torn-file-with-an-old-sum.md) | two power cuts in a row could make a node set a sound store aside | fixed |
| [H712](h712-a-split-as-a-node-stops.md) | a split just before a planned reboot left its pieces waiting for a dead node | fixed |
| [H400](h400-a-killed-follower-must-join-anew.md) | a killed control process had to join anew, which failed backups, and left a majority down after a second kill | fixed |
| [H680](h680-a-refused-deletion-holds-up-a-backup.md) | in a write-once bucket, an operator's backup waited up to ten minutes for a deletion that was being refused | fixed |
| [H930](h930-a-schedule-that-starts-too-soon.md) | a scheduled backup set that began before control had caught up was skipped, or kept for good | fixed |
| [F830](f830-flushes-pile-up-behind-one-compaction.md) | flushes piled up behind one long compaction, and every read grew dearer | fixed |
| [F831](f831-slow-snapshots-take-the-cache.md) | slow snapshots took a node's whole cache | fixed |
| [F832](f832-a-lost-zone-is-rebuilt-slowly.md) | a lost zone is rebuilt at 20 to 40 MB a second, and bystanders are slowed meanwhile | **open** |
| [F840](f840-unreachable-with-no-fault.md) | hot keys' requests were refused as `unreachable` when a leader moved, or was slow for 30 ms | fixed |
| [F841](f841-a-new-leaders-first-tokens.md) | a new leader gave its first tokens to hot keys, ahead of the bystanders who had waited for it | fixed |

**Found in streams, before their release**

| | what happened | state |
|---|---|---|
| [D660](d660-a-merge-ends-a-stream-early.md) | a merge ended a stream before an acknowledged transaction was in it | fixed |
| [H661](h661-old-control-stores-a-stream.md) | a stream that was asked for in mid-upgrade was ignored, or crashed the new control at every start | fixed |

**Found in point-in-time recovery, before its release**

| | what happened | state |
|---|---|---|
| [D780](d780-a-retry-succeeds-after-a-restore.md) | after a restore, the retry of a cancelled transaction or a needless write took effect | fixed |
| [D781](d781-clocks-that-were-ahead-hide-writes.md) | after clocks had been ahead, restores lacked every later write | fixed |
| [D782](d782-a-csv-import-drops-carriage-returns.md) | an import from CSV dropped carriage returns from strings | fixed |
| [D860](d860-an-export-goes-by-controls-clock.md) | an export without a time lacked acknowledged writes if a clock was wrong | fixed |
| [D861](d861-one-fast-clock-stops-recovery.md) | one machine's fast clock stopped recovery and exports | fixed |
| [D890 to D892](d890-a-cutover-trusts-a-stale-checkpoint.md) | a cutover vouched for tables that lacked writes, and a restore forgot its date | fixed |
| [D880](d880-no-restorable-time-until-a-lead-has-passed.md) | after clocks were ahead, a table has no new restorable time until the lead has passed | fixed |
| [D881](d881-a-lead-that-nobody-saw-end.md) | if clocks were ahead just before a power cut, restores to the outage lacked writes | fixed |
| [D882](d882-restore-all-leaves-out-a-table.md) | `restore-all` succeeded without a table that was deleted only later | fixed |
| [D940](d940-restore-all-forgets-a-table-without-a-base.md) | `restore-all` said nothing of a table that ended before its first base, or whose creation was misdated | fixed |
| [D883](d883-right-clocks-refuse-seconds.md) | with right clocks, seconds were refused in which control had not heard the nodes promptly | fixed |
| [D1016](d1016-two-slow-clocks-hide-a-lead.md) | a restore lacked 12 s of writes, since two slow clocks elsewhere excused a jump | fixed |
| [D1017](d1017-a-jump-refuses-all-earlier-history.md) | a jump of 8 s made a table's earlier history unrestorable for good | fixed |
| [D1018](d1018-one-fast-leader-hides-a-second.md) | one clock that was 1 s fast made a restore lack a second of writes | fixed |
| [D1019](d1019-a-small-correction-hides-writes.md) | after clocks were put back by 2 s, a restore lacked writes | fixed |
| [D1020](d1020-a-lead-that-nobody-saw-end.md) | after fast clocks and a stop of all processes, a restore lacked 15 s of writes | fixed |
| [H1002](h1002-two-fast-clocks-stop-recovery.md) | two clocks that were fast for 5 s stopped recovery for a day | fixed |
| [D1201](d1201-trust-clocks-cuts-a-deleted-tables-end.md) | after `trust-clocks`, a deleted table's latest restore lacked its last writes | fixed |
| [D1202](d1202-a-reboot-forgets-a-dispute.md) | a reboot of every machine ended a dispute, and misdated seconds were then restored | fixed |
| [F1203](f1203-no-restore-while-half-the-nodes-are-lost.md) | with half of the nodes lost, nothing could be restored to a time | fixed |
| [F1204](f1204-one-wrong-clock-stops-an-upgrade.md) | one slow clock stopped recovery while nodes were upgraded before control | fixed |
| [F1205](f1205-latest-is-refused-in-a-dispute.md) | in a dispute the latest time was refused too, and refusals were 500s | fixed |
| [H1208](h1208-two-clocks-and-no-third.md) | after a power cut, one dead node and one wrong clock stop recovery | open |
| [F1206](f1206-a-gap-before-the-upgrade-is-finished.md) | before `upgrade --finish`, a power cut under load left a gap though all clocks were right | fixed |
| [D1207](d1207-stream-dates-fall-after-a-setting.md) | stream records' dates fell just after `trust-clocks` | fixed |
| [H1200](h1200-a-guess-that-was-ahead.md) | a leader's guess from fast clocks stops its table's recovery until that time has come | open |

**Found in 0.5: large and slow stores, and what a restore reports**

| | what happened | state |
|---|---|---|
| [H1003](h1003-a-week-of-sets-cant-be-restored.md) | with a week of daily sets of 30,000 tables, `restore-all` and `backup-sets` always failed | fixed |
| [H1004](h1004-a-backlog-never-reaches-a-slow-store.md) | a backlog was never shipped to a slow store, for any table of its node | fixed |
| [H1005](h1005-an-export-outgrows-a-message.md) | an incremental export over a time in which its table grew never ended | fixed |
| [H1006](h1006-a-sound-restore-is-called-held-up.md) | a sound restore was reported as held up, and `restore-all` gave up on it | fixed |
| [H1007](h1007-backup-commands-blame-control.md) | with the store unmounted, the backup commands blamed control | fixed |
| [F1000](f1000-a-grown-table-is-restored-into-one-partition.md) | a table that had grown since its base took five times as long to restore to a time | fixed |
| [D1031](d1031-bad-deploy-drops-deletion-protection.md) | the runbook for a bad deploy left the live tables without deletion protection | fixed |

**Found in 0.5: the operator's tools**

| | what happened | state |
|---|---|---|
| [D1100](d1100-a-set-takes-a-tables-successor.md) | a complete set lacked a table that was deleted while it was being made, or held its empty successor | **partly open** |
| [D1101](d1101-a-settled-transaction-is-restored-in-half.md) | after `settle-locks --commit`, restores of healthy tables split acknowledged transactions | fixed |
| [D1102](d1102-a-restore-takes-stale-settings.md) | a restore to a time got the indexes, budget and tags of up to a minute ago | fixed |
| [D1103](d1103-a-clone-takes-the-originals-past.md) | a clone's restore of its own table gave the original's items | fixed |
| [D1104](d1104-an-interrupted-restore-of-latest-ends-early.md) | an interrupted `restore-all --at latest --suffix`, run again, restored its own copies and succeeded | fixed |
| [D1105](d1105-drain-calls-a-full-node-empty.md) | `drain --wait` called a node empty that held all its replicas | fixed |
| [D1106](d1106-a-repeated-restore-passes-off-spoiled-tables.md) | a repeated `restore-all` said "Restored" of tables that had been written to since | fixed |
| [H1100](h1100-one-damaged-file-spoils-every-time.md) | one damaged file of links spoiled every restorable time of every table in it | fixed |
| [H1102](h1102-a-power-cut-and-a-full-store-stop-restores.md) | after a power cut, a store that refused writes stopped the restores of live tables | fixed |

**Found in 0.5: clusters that share a store**

| | what happened | state |
|---|---|---|
| [D1021](d1021-latest-restores-a-new-clusters-test.md) | after a disaster, `restore-all --at latest` restored the new cluster's own deleted table, and succeeded | fixed |
| [D1022](d1022-a-restore-takes-a-drills-tables.md) | a restore to the time of an outage took a drill cluster's tables for production's | fixed |
| [D1023](d1023-latest-restores-an-ended-history.md) | `--at latest` restored a history that had been turned off, and so kept a newer set out | fixed |
| [D1024](d1024-from-cluster-restores-the-copys-own-table.md) | in a clone, `--from-cluster ORIGINAL` restored the clone's own items | fixed |
| [D1025](d1025-freeing-an-old-id-breaks-the-live-history.md) | freeing the files of an ID from before a power cut destroyed the live history, unnoticed | fixed |
| [H1242](h1242-restore-all-fails-through-a-0.5-router.md) | `restore-all --at` always failed through a router of 0.5 | fixed |
| [D1243](d1243-the-list-of-clusters-hides-a-needed-id.md) | `backups --clusters` succeeded with other clusters left out, so needed files seemed free to delete | fixed |
| [D1244](d1244-a-clone-hides-the-lost-cluster.md) | snapshots that are started after a loss hide the lost cluster, and `--at latest` restores their old items | fixed |
| [D1245](d1245-latest-restores-a-deleted-tables-past.md) | `--at latest` restored a deleted table's past under a live table's name, and kept a newer set out | fixed |
| [D1246](d1246-a-deleted-table-comes-back-from-another-cluster.md) | a deleted table that had no recovery is restored from another cluster's | fixed |
| [D1480](d1480-two-items-in-one-record.md) | an import was `COMPLETED` without the first item of a record that had two | fixed |
| [D1481](d1481-one-column-with-mixed-line-ends.md) | a CSV of one column whose line ends differed was `COMPLETED` with rows run together | fixed |
| [D1482](d1482-a-compressed-file-among-plain-ones.md) | a gzipped file among plain ones gave a wrong count of errors | fixed |
| [H1483](h1483-a-name-that-is-not-utf-8.md) | a file's name that isn't UTF-8 held an import up | fixed |
| [D1484](d1484-a-stalled-history-keeps-a-set-out.md) | `--at latest` restored a lost cluster's stalled history, and kept a newer set out | fixed |
| [D1486](d1486-a-newer-set-under-another-id.md) | `--at latest` passed over a newer set that was made after a power cut | fixed |
| [H1487](h1487-an-unrelated-set-stops-a-restore.md) | `--at latest` failed beside an unrelated cluster's set from below level 6 | fixed |
| [D1485](d1485-a-killed-follower-leaves-ready.md) | `promote` gives no warning for a standby whose follower was killed long before | open |
| [D1026](d1026-a-token-returns-another-clusters-export.md) | a `ClientToken` returned another cluster's export or import, and nothing was done | fixed |
| [D1240](d1240-a-copy-deletes-the-originals-backup.md) | deleting a `FAILED` backup in a copy of a cluster deleted the original's | fixed |
| [D1241](d1241-a-restore-of-nothing-succeeds.md) | `restore-all` of an empty set succeeded | fixed |
**Found in 0.5**

| | what happened | state |
|---|---|---|
| [H1560](h1560-control-runs-out-of-ports.md) | with thousands of tables, control ran out of ports towards an S3 store | fixed |
| [D1015](d1015-a-recreated-table-is-billed-for-each-life.md) | `usage --by-tag` and `--total` counted a recreated table's size once for each life | fixed |
| [D1014](d1014-replacing-control-loses-the-usage-records.md) | replacing the control processes in turn, by the runbook, lost all usage records | fixed |
| [D1012](d1012-the-check-passes-with-every-table-down.md) | `status --check` and `/replicatedz` passed with every table down, if the catalog was lost | fixed |
| [D1013](d1013-a-restart-forgets-disk-use.md) | after a restart, a node left nearly all its data out of its disk's use | fixed |
| [D1000](d1000-lost-disks-serve-after-a-salvage.md) | lost nodes that returned after a salvage served stale reads, and took writes that vanished | fixed |
| [D1280](d1280-a-router-finishes-another-clusters-upgrade.md) | a router that ran on through a mistaken `found` could finish the first cluster's upgrade | fixed |
| [D1001](d1001-a-second-cluster-takes-in-the-firsts-nodes.md) | after a mistaken `found`, the second cluster took in the first one's nodes, and the runbook then emptied them | fixed |
| [D1002](d1002-found-beside-running-nodes.md) | `found` founded a second cluster beside running nodes that had data | fixed |

**Found in 0.5: full disks, thousands of partitions, wide shards and the console**

| | what happened | state |
|---|---|---|
| [F1010](f1010-one-consumer-fills-the-network.md) | one consumer of a wide shard moves 17 times what it reads, and slows another table's writes tenfold | open |
| [H1018](h1018-snapshots-fill-the-disk-together.md) | a returning node never catches up, because its snapshots fill its disk together | fixed |
| [H1019](h1019-moves-ignore-writes-results.md) | a move ignores the stored results of writes, and fills its target's disk again and again | open |
| [H1020](h1020-a-refill-onto-a-full-disk-is-never-moved.md) | a refill onto a disk without room is never moved elsewhere, even by `drain` | fixed |
| [H1021](h1021-one-partition-holds-a-whole-stream.md) | a stream's records never split a partition, so writes stop while most disks are empty | open |
| [H1022](h1022-lowering-the-retention-frees-nothing.md) | lowering a stream's retention can free nothing for 68 minutes | open |
| [H1023](h1023-many-replicas-never-settle.md) | nodes with tens of thousands of replicas never elect leaders again, even with no load | open |
| [H1024](h1024-many-partitions-throttle-their-node.md) | a table with 3,000 leaders on a node serves 100 reads a second, and can't be scanned | open |
| [H1025](h1025-compare-stops-service.md) | `heatsink compare` stalls every table on nodes with thousands of partitions | open |
| [H1026](h1026-a-wide-shard-stalls.md) | with one node of three down, a stream's shard of over 64 partitions can't be read | open |
| [H1027](h1027-full-disks-stop-a-stream.md) | on disks that are quite full, a stream can't be read, and is said to be read too fast | open |
| [H1322](h1322-a-cut-off-zones-router-stays-ready.md) | a router in a zone that is cut off serves nothing, and stays ready | open |
| [H1101](h1101-a-restore-fills-the-disks.md) | a restore that doesn't fit fills the disks, and other tables' writes are refused | fixed |
| [H1510](h1510-a-restores-indexes-fill-the-disks.md) | a restored table's global indexes fill the disks, and other tables' writes are refused | open |
| [H1380](h1380-the-consoles-faults.md) | the console hides long names, leaves out reasons, and shows a few wrong figures | open |
| [H1400](h1400-a-slow-clock-after-a-ban.md) | a new client with a slow clock can't write an item that was lately hot | open |
| [H1401](h1401-a-slightly-slow-clock-starves.md) | a clock that is 2 s slow starved on a banned item | fixed |
| [H1520](h1520-weighing-the-store-is-a-data-race.md) | weighing the store was a data race, which ended a node under the race detector | fixed |
**Found in 0.5: cutovers and standbys**

| | what happened | state |
|---|---|---|
| [D1039](d1039-a-write-applies-twice-across-a-cutover.md) | a write just before a cutover applied twice | fixed |
| [D1040](d1040-a-missing-iterator-ends-an-open-shard.md) | one answer without an iterator ended an open shard | fixed |
| [D1041](d1041-the-lag-hides-a-backlog.md) | a backlog of 30 s showed as under 3 | fixed |
| [D1042](d1042-a-standby-keeps-an-old-index.md) | a standby served an index's old definition | fixed |
| [D1043](d1043-a-deleted-index-stops-a-standby.md) | a deleted index stopped a standby, and `promote` didn't say so | fixed |
| [D1044](d1044-later-losses-are-never-named.md) | settings that were lost after the start were never named | fixed |
| [D1120](d1120-a-cutover-trusts-a-stale-router.md) | a cutover believed a router that was cut off from control | fixed |
| [D1121](d1121-a-plain-copy-applies-a-write-again.md) | a table that moved in without `--follow` applied a UUIDv7 write again | **partly open** |
| [D1122](d1122-verify-goes-on-from-an-old-pass.md) | `--verify` went on from an earlier run's pass | fixed |
| [D1123](d1123-a-restored-standby-is-ready-with-half.md) | a standby that was restored to a second of its first copy was ready | fixed |
| [D1124](d1124-an-announcement-is-dropped-in-silence.md) | a move left a table's announcement behind in silence | fixed |
| [D1125](d1125-the-audit-example-repeats-a-record.md) | the example consumer repeated a record at each resume | fixed |
| [D1340](d1340-a-record-is-skipped-for-its-date.md) | a follower left out records by their dates | fixed |
| [F1009](f1009-promote-keeps-the-imports-limit.md) | `promote` opened an on-demand table with half of its budget | fixed |
| [H1011](h1011-a-global-table-is-never-cut-over.md) | a cutover from a global table failed once the writers had stopped | fixed |
| [H1012](h1012-a-stopped-cutover-cannot-go-on.md) | a cutover that was stopped while it compared couldn't be run again | fixed |
| [H1013](h1013-a-trimmed-shard-stalls-the-copy.md) | a trim at the first listing kept the copy from starting | fixed |
| [H1014](h1014-an-emulator-passes-for-heatsink.md) | an emulator's rollover passed for a salvage | fixed |
| [H1015](h1015-a-new-billing-mode-is-not-followed.md) | a standby kept its small budget once its source was on demand | fixed |
| [H1016](h1016-a-larger-budget-waits-for-the-backlog.md) | a larger budget wasn't followed under the load that needed it | fixed |
| [H1017](h1017-a-remade-table-is-never-followed.md) | a new table with a deleted one's name was never followed | fixed |
| [H1120](h1120-expiries-keep-the-writers-waiting.md) | items that expired during a cutover kept the writers waiting for 70 s | fixed |
| [H1121](h1121-an-index-overtakes-the-backlog.md) | a standby added an index before older records, and stopped at them in every run | fixed |
| [H1122](h1122-a-lowered-budget-is-never-raised.md) | one large item stopped a standby whose source had lowered its budget | fixed |

**Tools**

| | what happened | state |
|---|---|---|
| [checker](checker-drowned-in-reads-of-absence.md) | the check of linearizability ran out of time on a history that was right | fixed |
| [ports](dev-lost-its-ports.md) | a `dev` cluster that had stopped could lose its ports, and then not resume | fixed |
| [clients](clients-queued-for-a-lock.md) | on a busy machine the torture's clients queued for their own locks, and the routers were blamed | fixed |
| [H1541](h1541-clients-waited-for-the-collector.md) | the torture's clients waited for their own garbage collector, and the routers were blamed | fixed |
| [H1542](h1542-a-cut-missed-a-connection.md) | the tests' cut of a link could leave one of its connections open | fixed |
