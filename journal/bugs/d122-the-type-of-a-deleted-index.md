# D122: a new index got its key's type from one that had been deleted

**Found by** an independent tester of clients, at `abcc0f6f`.

**How it showed.** A client deleted an index on a string, and repeated a `Create` on a number until that was accepted. In 5 tries of 20 the new index was on a string.

**Cause.** An attribute that was defined kept its type, in silence. The router saw the index that was being deleted, and that had gone by the time control got the update.

**Fix.** Such an index defines nothing for a new one. Control accepts the new one only once it has gone, so that is right in either order. Since D165, no index takes a type that it didn't ask for.

**Cost.** None.

**Test.** `TestANewIndexTakesNoTypeFromOneThatIsBeingDeleted`.
