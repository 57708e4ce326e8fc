# D120: a throttled batch was stored

**Found by** an independent tester of clients, in 0.3.

**How it showed.** Just after a global index was deleted, batches of items that wouldn't have fitted it were throttled on every attempt, and their items were stored.

**Cause.** A router that still lists the index sends such an item ahead of its batch, for its leader to judge. When the leader wrote it, the router sent it again with the rest. A refusal of that second copy replaced the first reply.

**Fix.** An entry that has a reply is not sent again.

**Cost.** None that we know of.

**Test.** `TestAnItemThatWasWrittenAheadOfItsBatchIsNotCalledThrottled`, in `internal/router/dynamo`.
