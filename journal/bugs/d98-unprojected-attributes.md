# D98: a global index took attributes that it lacks for missing ones

**Found by** an independent tester of clients, at `abcc0f6f`.

**How it showed.** On an index that doesn't project `banned`, the filter `attribute_not_exists(banned)` returned a banned player.

**Cause.** `globalSource` checked only `Select`. We had believed that DynamoDB treats such attributes as missing, and had documented that. Its users quote a `ValidationException` for queries.

**Fix.** A `Query` or `Scan` is rejected if its filter or projection names such an attribute, in either style of parameters. We don't know what DynamoDB does for a `Scan`, but the answer would be just as wrong.

**Cost.** A program that names such an attribute now gets an error.

**Test.** `TestAGlobalIndexRejectsAttributesThatItDoesNotProject`.
