# An adversarial review

The replicated core, admission, the router's outcomes and control were read against the seven promises by
a model that had written none of them. By then thousands of simulated seeds and several torture runs had found no
wrong answer. Every defect below was first shown by a test that failed. Most need three or four things to happen in
order, which is why chance had missed them.

## Found and fixed

**A lowered budget didn't bind.** The table became `ACTIVE` once every partition had logged the change, while
tokens minted at the old rate had 0.8 s to live. On real processes, after a cut from 2,000 to 20 writes a second,
779 writes were done in the 10 s after `ACTIVE`: 390%. Emptying each node's purse would not be enough, since a node
that hears later can still lend its own. So control waits one token's life, and only after a cut. The same run then gave 214.

**A stall released a burst.** Work in flight is bounded for each partition, and a node may lead many. With 16
partitions stalled for 2 s, 11,580 writes *ended* in the next 10 s on a budget of 1,000. The history checker can't
see this, as it counts only what both begins and ends in a window. A bound for the whole table would let one stalled
partition hold up the others. Instead, work that outlives its tokens is paid for again, as a debt, which ordinary keys don't wait for.

**An old disk with nobody to ask passed its vetting.** If both other voters that it knew had since been replaced,
"every witness has testified" was true of none. It then helped a lagging newcomer to lead, and an acknowledged write
was lost. It now waits for a member to write to it. That doesn't keep its node from being ready.

**A witness could vouch with an empty answer.** A replica that is replaced on its own node without hearing of its
removal leaves a tombstone with no proof. Asked about it, the node answered like one that had never promised anything,
and an old disk and a lagging voter formed a second group. It now stays silent.

**An old disk could vote twice in a term.** Vetting ended once a leader was known and the floor reached, but a
candidate can testify before it has logged anything in its term. It now ends only when an entry of that term has applied.
(The test injects the rival's late request.)

**A replica threw away a split that it had logged.** A and B commit a split, and B is cut off before it hears so. C
catches up on the parent by a snapshot, and not yet on the new piece. A is lost. B returns, gets a snapshot of the
parent or learns of its removal from it, and deletes the range: the last copy of the piece's acknowledged writes. No disk
was old, and only one node was lost. A descriptor now lists where its last eight splits are in the log, and a replica that
holds one of those entries applies it before it gives anything up.

## Found and left

- **An old disk, a lost disk and a lagging voter together lose a write.** C is cut off; A's replica moves to D; A's disk
  is wiped; D is down; B returns with a copy from before the move, and C with it. B and C elect a leader. This was run.
  To B it looks just like a power cut in which A lost its disk, so the only cure seemed to be a wait for an operator.
  It has since been closed by asking control ([old-disks.md](old-disks.md)).

The rest were only reasoned about.

- A replica with an unapplied split is still deleted if a message for its successor on the same node comes before any descriptor.
- The debt in a partition's last write is owed again by each new leader, however long ago it was repaid. That refuses too much, never too little.
- Only one large item is meant to be on credit at a time. The pool learns of debts by message, so one that is cut off from a debtor may allow a second.
- A ceiling, too, can be passed by part of one large item, and counted by when requests end, by what was in flight.

## Tried and found safe

`internal/node/shard/traps_test.go` adds the known traps of splits and moves that had no test: a vote cast before the split
applies; a piece's snapshot over its lagging parent; a late split of a piece that has moved away, or moved back; a parent's
read of a key that its piece has changed; a split or move overtaken by another change; two changes at once; a handover
during a split; an empty newcomer and a dead leader; late messages to a removed replica. All passed as they were.
Fourteen guards in `replica` and `shard` were then removed one at a time, and the package's tests failed or hung each time.

From outside, with only the reference to go by, on 3 nodes: settings from the environment, `--port 0`, resuming; restarts
from `argv` with a wiped folder and with a copied one; replays, mismatches and UUIDv7s through two routers; the operator calls
and their edge cases; `Healthy` after a kill; control down, with a split and a refill meanwhile; each control process wiped in turn.
Behind proxies that accept and then close, or go silent, 20 keys were served again within 1.0 to 1.1 s (a busy machine).
24,000 random and mangled requests got only 200 and 400, and nothing panicked. One surprise: `dev` resumed without its
flags took the default ceiling and grew to six nodes. It now keeps what its folder had.

By reading alone: founding a group without an election, including a late founder; who mints across a handover, a split
and a pause; the item cache, and sparing followers the search for a new request ID; the ledger's clock; the router's rule that
doubt is never called a refusal; and the catalog's refounding, by everyone or by the survivor of two.

## Changed tests

The test of `--trust-disk` had been changed to kill all three control processes, which no longer showed that a running one
gives way. The earlier story is back beside it, and passes. The battering test is back from 10 blows to 12.

## A second reading

Later, another model read every file that isn't generated, from the store up to control, again against the promises. That
found no way to lose a write or give a wrong answer. It found six other defects, each shown before it was fixed.

- **Two leaders minted one slice**, without end, after a handover whose old leader missed the result ([liveness.md](liveness.md#support-outlived-the-leader)).
- **A second large item got credit** while the first debtor was paused or cut off ([admission.md](admission.md#is-it-really-one-item)).
- **A stream to a pool stayed silent** for most of a minute after a cut of one ([liveness.md](liveness.md#a-stream-that-nobody-watches)).
- **A move could block all repair.** A move was given up only if the newcomer's node was down. If its disk filled, or every
  snapshot failed, the move went on for ever, and a group makes one at a time: with a voter dead, it stayed at two replicas while other
  nodes had room. It is now given up after 10 s of a full disk or a minute of failed snapshots. Placement doesn't know how much
  room a node has, so it may still choose one again that is not full but too small.
- **A removed learner could stay for ever.** A zone is cut off in the middle of a move, with the leader and the newcomer in it, and
  the others replace both. The old leader learns of it and deletes itself. The newcomer, which still follows it, has no reason to ask
  anybody, and keeps its data and its range. A replica now passes the proof on before it goes. Our first story of this passed,
  because the newcomer's last answer happened to arrive after the deletion, and was rebuffed.
- **Control called a partition healthy just after one of its disks was wiped**, until its leader's next report. An operator who
  believed that would go on to the next disk. Control now also compares each voter's store with the one that its node reports.

Seeds 201 to 3,200 of the simulation were then run once, at `50a63f9`. One failed: in seed 2960 a key at ten writes a second
was ranked hot by a new leader, waited 0.6 s at its ceiling behind the backlog, and so went unwritten for 1.68 s where 1.5 is allowed.

Two known complaints were looked at and left.

**Replicas' tombstones are never collected.** They are bounded: one record for each partition that has left a store, deleted with
its table. And they are evidence, since the descriptor in one is what tells an old disk that its group has moved on. What does grow without
bound is the mark of a deleted table: a key of ten bytes on each node that held it, and a short record in the catalog.

**A hot write can end *unknown* after a pause.** Its first try sits in the paused node's socket, and the new leader has no record of it and
refuses it as hot until the router's time is up. The router can't call that a refusal, because the paused node may wake, lead again and
then read the try. To rule that out, a request would have to name the term and generation in which it may be proposed, and every election
and split would cost the requests in flight another hop. *Unknown* is a true answer, and a retry under the same ID is safe (reasoned, not built).

## A third reading

The changes made after the second reading were read by yet another model, with their tests and the documents.

- **The first two nodes to report set the cluster's time** ([clocks.md](clocks.md#whose-time)). That was the one defect found in the store.
- **`go test` reused the results of `e2e` after the store had changed.** The tests build the program in a child process, which the cache can't see into. They now
  look at each of its source files, and the cache does record that. Importing the program's packages would have missed `main`, and `-count=1` relies on everyone remembering it.
- **The capacity page still used figures that had since been measured again**, and the guide called control small on a figure that had no command: 270 MB. In production's
  shape `BenchmarkControlAtScale` gives 921 MiB (one run). Links, and the tests that documents name, are now checked by a test. Figures can't be.

`.ci/run` had grown to 25 minutes on 32 cores, nearly all in three runs of `e2e`: light, light under the race detector, and at full size. None repeats another, since their loads and
faults differ. `t.Parallel` would have let one cluster's load into another's timing, so the three now run side by side, each pinned to a third of the cores. They still share the disk.

## A fourth reading

A model that wrote none of them read the changes to minting, elections, snapshots, full disks and overload as they landed. Nothing was found that loses a write or gives a wrong answer.

- **Rounds broke rolling upgrades** ([minting.md](minting.md#what-went-wrong-on-the-way)). Every test ran one build, so none could see it.
- **A throttled partition held up other tables' large writes.** An update of a large item is logged once to learn its price. It then kept its part of the shard's
  bound on large writes while it waited for tokens, so 32 such waiters, on items of 256 KiB, used all of it. A write now gives that up while it waits.
- **An installation's batch was committed by `defer`**, so a panic in the ingestion would have recorded a snapshot whose data was absent. Reasoned, and never seen.
- **Keeping a backlog from a spent disk costs reads if the leader then dies.** In a scripted story the successor served nothing for a minute, and did once the rule was taken out.
  We kept the rule, and [list the limit](../docs/promises.md#where-the-promises-stop). Sending the backlog could take that disk's last byte, and then its idle partitions would stop too (reasoned).

## A fifth reading

A model that wrote none of them read merges, tombstones, evaluation at the leader, ingestion and the proof of the latest disk. Nothing was found that loses a write or gives a wrong answer.
Three smaller defects were each shown by a test before they were fixed. The first two came from the simulation, where each left a removed learner behind.

- **A follower could miss its leader's resignation** (seed 329025). It compared the sender with the leader as of its last turn. If it had accepted that leader in the same turn, it ignored the news,
  and then followed it for ever. A voter was open to this too. It now asks Raft whom it follows (`TestAFollowerHearsAResignationThatComesWithAHeartbeat`).
- **A resignation could go unsent** (seed 321495). It waits for any change of members to be applied. If that change removed a follower, the address had gone by then, and no leader had
  applied it to say so. The address is now kept with the answer that is owed (`TestALearnerHearsOfARemovalThatNoLeaderApplied`).
- **A handover could mint twice.** Seed 425036 did, for 10 µs, under a rule that has since been replaced. The new rule had a gap of the same kind: it allowed a tenth for clocks' rates on what was left of a leader's head start,
  but the error is in all of it. With rates a tenth apart, that came to 12 ms after the shortest tenure (`TestASuccessorAllowsForASlowClockToTheEndOfTheHeadStart`).

The seeds belong to earlier builds, and take other courses now. Their events were read, and the stories follow them.

These were left. All are reasoned, and none was run.

- **A piece still depends on its parent's majority** if one of its members missed the split. The simple cure is to empty the stale replica and let it keep its vote. But that deletes the last copy within reach
  of the parent's own hashes, just when its other two are dead. A safe cure gives up only the piece's range, and needs a new stored state that applying, snapshots, removal and merges would all have to respect.
- **A piece that comes only by snapshot may still wait despite a proof.** A recovered parent that holds the range would show that the piece has no forgotten life here, unless it is frozen.
  But the parent's own snapshot usually comes first, so that would have to be stored too.
- **A proof made from a range tombstone lists none of the splits that a replica has missed.** One that has logged a split and not applied it is then deleted with the piece's data, which its other members must supply.
  It takes a node that was up to date in the left partition when the merge began, and yet had not heard of an earlier commit in the right one.
- **No successor skips more than one lease.** So a leader that hands over in its first 50 ms, and whose clock is a tenth slower, can still overlap with it.

## A reading of the budget, the HTTP server, backups and access

A model that wrote none of them read the new code for the budget, shared reads, the catalog's proof, backups, the router's server and dispatch, certificates, rights and limits.
Nothing was found that loses a write or gives a wrong answer. Each of these has a test that failed before its fix.

- **A stall broke the 110%, counted by answers:** 113.9% after 0.79 s, and 121.1% after 2 s on forty partitions ([minting.md](minting.md#counted-by-when-answers-leave)).
  The one test of this had sixteen partitions and a stall of 2 s, which is just what the old rule covered.
- **A client with no key could keep a connection for ever.** Reading a request can take a write, such as "100 Continue", and eviction set a deadline for writes only during a response.
  Such connections are also the oldest, so a full router would have chosen them to evict again and again, and accepted nobody (that part is reasoned).
- **The quick parser accepted a bare CR in a header's value.** A proxy that ends the line there sees other headers than we do, `Transfer-Encoding` among them. It is now refused.

Read and found sound, by reading only: a group of readers closes before its read begins, at the router and at the leader; a write in doubt is never called refused; nothing sent to a node points into a
connection's buffer; a frozen partition logs no backup's barrier; a backup with a gap can't be sealed; etcd's votes and acknowledgements all leave after the mark has advanced.

Left as they are, all reasoned:

- A request with both `Content-Length` and `Transfer-Encoding` is read as chunked, and its connection stays open, as with Go's own server.
- A backup that is deleted between a restore's check and its start leaves a table that never opens, says why, and can be deleted.
- A control process that was deposed while publishing a backup can write its summary after a successor has deleted it. A restore from that is refused, since its files are missing.
