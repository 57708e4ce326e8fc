# H1033: the OpenTofu example couldn't be applied once its event was over

**Found by** an independent check. Every later apply failed with a `ValidationException`, and the table kept the event's limit.

**Cause.** The example dropped its `on_demand_throughput` block, for which the provider sends an `UpdateTable` with no change. What DynamoDB answers to that wasn't checked.

**Fix.** The block stays, with a lower limit for calm. -1 for no limit was tried first: it applies, but `DescribeTable` then shows no limit, so every later plan wants to set it again.

**Test.** `.ci/opentofu` now ends the event too.
