# D165: an index that is asked for on a number is silently made on a string

**Found by** an independent tester of clients, at `27c4f313`. Release 0.3 has it too.

**How it showed.** A table had a global index on the string `score`. Adding one on the number `score` got a 200, and the new index was on the string. ScyllaDB's `test_gsi_key_type_conflict_on_update` records that DynamoDB rejects this, with "Attributes cannot be redefined". We didn't run it against DynamoDB.

**Cause**, from reading. `attributesOf` in `request/global_indexes.go` replaces the type that was asked for. The conformance suite's test shows that behaviour only for an attribute that the new index doesn't use.

**Script.** `experiments/sdks/index_gets_another_type.py` (at `539f7ade`). It showed in 3 runs of 3, and in none of 3 controls.

**Fix.** A new index whose key gives an attribute another type is rejected. A definition that the index doesn't use is still ignored.

**Cost.** A program that relied on the silent change gets a `ValidationException`.

**Test.** `TestANewIndexTakesNoTypeFromOneThatIsBeingDeleted`.
