# D168: a `Query` has a `LastEvaluatedKey` where no key can follow

**Found by** an independent tester of clients, at `27c4f313`. Release 0.3 has it too.

**How it showed.** A `Query` for one whole key with `Limit` 1 returned a `LastEvaluatedKey`. ScyllaDB's `test_query_no_sort_key_paging` and `test_query_exclusivestartkey_last_key_of_condition` record that DynamoDB gives none. We didn't run them against DynamoDB. It costs a client one empty page.

**Cause**, from reading. `pager.take` calls a page full at its `Limit`, even if nothing is left of the key range.

**Script.** `e2e/scripts/protocol/query_has_a_needless_last_key.py`. It showed in 3 runs of 3, and in none of 3 controls.

**Fix.** A page of a table's `Query` is the last if its key condition allows no further key. Such a key is still accepted as an `ExclusiveStartKey`, though DynamoDB rejects it, since 0.3 handed those out.

**Cost.** One comparison for each read.

**Test.** `TestAQueryHasNoLastKeyWhereNoneCanFollow`.
