# H4: a piece with a majority waited for its parent's

**How it showed.** b has logged a split and not applied it, and the parent has lost its majority. Either b alone has a piece's data and nobody tells it to apply the split,
or b's old replica stands in the way of a piece that is five or more splits further on.

**Cause.** b read a descriptor's splits only if it was offered a snapshot or removed. And a piece named only four ancestors, beyond which b could neither apply the split nor give up its data.

**Fix.** b now [asks around, and reads every descriptor that it hears](h1-pieces-refuse-each-other.md). A piece at any depth [lists the split until it is settled](d1-logged-split-deleted.md),
so b either finds it there and applies it, or may safely yield.

**Cost.** Those of D1 and H1. A replica still waits if 0.2 proposed the split, and nobody who knows what became of its pieces can be reached.

**Tests.** `TestAMajorityServesAPieceThatOnlyALoggedSplitHolds`, `TestAMajorityServesHoweverDeepItsPieceLiesBelowALoggedSplit`, `TestAMajorityServesThoughItsSplitIsManyAncestorsBack`
and `TestAReplicaYieldsThoughItHasLoggedASplitThatIsLongSettled`.

## A split that 0.2 logged

0.2 listed a split only in its own partition, and only among the last eight. So absence proves nothing of such a split, and a replica that has logged one and can't place it keeps its data.
The fix for D1 thereby made a new wait, with every node up: the replica refused its leader's snapshots for good, and stood in the way of every piece. Those partitions served on two copies.

- **If the split was committed**, no other entry has a new piece's ID, so a snapshot of a piece proves the commit (`lineage.Made`, `TestAPieceShowsThatASplitOfRelease02WasCommitted`).
- **If it never was**, its own partition's descriptor doesn't say so, once 0.2 has split that eight more times, or has merged it away and collected its tombstone. But the other partitions in its range do, since generations only rise.
  One of the pieces' generation that is none of them shows that the split took no effect. A later one with a piece's first hash shows that the piece, if it was made, has a majority without this replica.
  The replica gathers descriptors until each piece is accounted for (`replica/oldsplit.go`, `lineage.Unaccounted`), and then its data may go.
- **If those partitions are on other nodes**, it asks control for them, in the way that a node asks whether its tombstones can go.

It takes a node that went down under 0.2 in the middle of a split, and had not caught up when 0.2 was stopped.

**Cost.** Such a replica may wait for control. Its own partition serves on two copies meanwhile. No format or message has changed.

**Tests.** `TestAReplicaGetsPastASplitOfRelease02ThatWasNeverCommitted`, `TestControlAccountsForThePiecesOfASplitOfRelease02` and `TestOnlyALaterHolderOfItsFirstHashOrARivalAccountsForAPiece`.
They propose splits as 0.2 did, and play control's part.

**Attacked afterwards.** Control answered only with partitions that were healthy. So if another node was down, the replica's own partition took no writes until those had been repaired, though two of its three members were up.
Control now answers at once (`TestANodeHearsWhatBecameOfAPieceThoughThatIsUnhealthy`). We found no descriptor that lets the last copy go. But 3,000 seeded runs with only 0.2's splits freed a replica this way just five times, so that rests mostly on the argument.

**Without control.** The same attack showed that the partition still took no writes if control was down too. Control only repeats what the nodes hold, so a replica now asks them as well.
Whenever it refuses a snapshot, it asks every node in that snapshot's directory which partition holds each piece's first hash (`askForHolders` in `shard/lineage.go`). The answers count as any other descriptor does.
That costs two new messages, which pass between nodes that don't ping each other, as loans do. While a replica waits it sends one to each of the table's nodes for each piece, about five times a second.
The tests are `TestAMajorityWithASplitOfRelease02TakesWritesWithoutControl` and `TestNodesThatShareNoGroupCanAskWhoHoldsAHash`.

A tester then tried it on real processes, with folders that a real 0.2 had left, three shards, and control and another replica dead. All writes were done in 1.8 s where the split had been lost, and in 1.4 s where it had been committed, and every counter was exact.
An earlier build was still stuck after 25 s where it had been lost. The tester also took out the question, and then the rule that keeps the data, and a test failed each time.

## What is open

If neither control nor any replica that now holds a piece's hashes can be reached, that partition still takes no writes (`TestAMajorityWithASplitOfRelease02TakesWritesWithNoWordOfItsPieces`, expected to fail).
The replica can't delete what may be a piece's last copy. It could give up only the hashes that a snapshot brings. That was not tried: data outside any replica's range would need an owner of its own.
