# The words of the code and the journal

These come on top of [the manual's](../docs/glossary.md).

| word | meaning |
|---|---|
| advance | Tokens that a leader creates early, for a [large item](admission-rules.md#large-items). A *pledge* in the log makes its successor repay them. |
| bar | A logged record that shuts out late attempts of a request. |
| baseline | A key's usual rate, which it may keep without counting as hot. |
| boot, incarnation | One run of a node's process, and a series of runs on a disk that was provably not replaced. |
| census | A walk over a partition's items to count them. |
| descriptor | A partition's range and members. Its version is its *generation*, and with its leader it is a *route*. |
| fence | A counter that is raised to void every write that was evaluated before. |
| founding | A restart of the catalog from the best copy that control has. |
| hint | A leader's message to routers that a key is hot. They then *shed*, or refuse, its excess themselves. |
| lateness | How much [longer than usual](../docs/fairness.md#overload) round trips take. |
| lineage | The splits and merges that a partition comes from. A split's results are its *pieces*. |
| lot | A number that a write draws from its key and ID. A ban closes the highest lots, one *term* at a time, and may *parole* a write that *pleads*. |
| mint | To create tokens. Each leader mints its *slice* of the budget, and lends spare tokens through the table's *pool*. |
| preparation | An [announced event](../docs/fairness.md#announcing-an-event). |
| ring | A node's write-ahead log. |
| shard | A single-threaded part of a node that owns some tables. It is not a piece of a table. |
| sweep | A log entry that does one step of upkeep, such as expiring items. |
| watermark | How full a token bucket must be for a request to take from it. |
| window | How many requests a router may have under way on one node. |
