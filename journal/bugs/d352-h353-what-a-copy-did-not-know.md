# D352, H353: a copy dropped what it didn't know, or could never finish

**Found by** reading the SDK's `TableDescription` and DynamoDB's guide against the code, at `539f7ade`. Both were shown on a stand-in for the source.

**D352.** A vector index was left out without a word, in the dry run too. The survey looked for a fixed list of what Heatsink lacks.

**H353.** A global index with three key attributes was found wanting only after every item had been written and verified. Every later run failed there too, so the next index and the time to live were never added, while the writers stood still.

**Fix.** The list is turned round. A member of the description, at any depth, is named unless the plan has a field for it, it says nothing (`false`, `[]`), or it is on a short list of those that only tell the table's state. Each index is tried against the router's own `CreateTable` checks, and the limits on their number, before anything is written. If the cluster still rejects an index, a tag or the time to live at the end, that is named, and the rest is done.

We weighed stopping at any unknown member. DynamoDB adds harmless ones, and each would then block every copy until our next release.

**Tests.** `TestWhateverIsDescribedIsPlannedOrNamed` and `TestASettingThatTheClusterRejectsIsNamedAndHoldsUpNoOther`.
