# F3: hot keys that came in ticks were never found, and a third of the bystanders were refused

**How it showed.** 300 keys each got 10 writes together, once a second, and were 94% of a table's traffic. 1,447 of 5,000 bystanders were refused. Three keys with 16 writes of 8 KiB did the like to a small table.

**Cause.** Heat counts visits. A burst is one visit, and one a second leaves no evidence. So these keys were ordinary, the ordinary queue for tokens stood, and it refused whoever found no room.

**Fix.** Each queue keeps the mean of the units that its requests' keys have lately asked for. A key that has asked for under a third of that goes first, and may wait 250 ms even while the queue stands.
When all keys are alike nobody is so modest, and nothing changes.

**What lost.** Counting a heavy burst as up to three more visits did find the keys hot. But it found players hot too, whose bursts had items of a few units, and refused them in three of the simulated openings.

**Cost** (reasoned). Requests no longer leave the queue strictly by age: in a backlog, a key with many waits behind keys with one.

**What is left.** Such keys are still not called hot, so their refusals say `table-budget` or `partition-ceiling`, and routers don't shed them. A bystander who asks for over a third as much as they do is refused with them.

**Test.** `TestKeysThatAreHotInTicksRefuseNoBystander`.

**Other shapes.** With 100 to 300 keys and 3 to 10 writes a tick, small bystanders lose up to 2% after the first 4 s, where they lost up to 45%. So the fix is not whole even for them.
Steady keys still lose a quarter, though they have baselines, and writes of 16 KiB are all refused. `TestKeysThatAreHotInTicksRefuseNoSteadyKeyOrLargeItem` is marked as expected to fail.

Bystanders with large items are also refused in the first 5 s of a smooth surge of large writes, with or without this fix. Their size makes suspects of them, so they wait among the keys of the surge (reasoned), which is F9.
`TestASurgeOfLargeWritesRefusesNoBystanderWithALargeItem` is marked for it.

`bench tournament --preset large-items` refused one bystander of 23,154 in a traced run. Of the leaders' refusals only one fits: a read of 1 unit, whose key had asked for 4. That made it a suspect, with a watermark of 0.24,
while hot keys that were not yet found held the budget's level at 0.20. It had waited 355 ms, short of a suspect's probation, when the ordinary queue stood and it was refused. That is F9 too.
