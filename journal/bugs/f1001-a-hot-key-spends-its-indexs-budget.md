# F1001: a hot key spent its global index's budget, and other keys' writers were refused

**Found by** an independent check of release 0.5, on real processes and with no fault.

**How it showed.** One key of a table held a tournament's entries, and an index by player listed each. That key got 700 writes a second, and other keys 70, on an index with a budget of 200. Half of the others' writes were refused as `table-budget`, whether or not the key was announced.

**Cause.** The feed chose whom to refuse by the index's key alone. Each of those came once, so all ranked alike.

**Fix.** A write whose own key is hot ranks as an announced index key's, whichever key it feeds, and counts against none. It is refused once half of the index's room is taken. From level 6, its changes are also admitted as hot at the index's leader, so that the others' entries pass them. See [the three rules](../three-rules-for-bystanders.md).

On real processes, none of 2,128 other writes was then refused. The hot key's own entries can fall 45 s behind, as announced index keys' can.

**Tests.** `TestAHotKeyThatFeedsManyIndexKeysGetsNoOtherWriterRefused`.
