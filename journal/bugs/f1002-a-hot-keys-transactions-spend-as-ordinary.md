# F1002: transactions on announced keys got bystanders refused

**Found by** an independent check of release 0.5, on real processes and with no fault.

**How it showed.** 600 transactions a second each wrote one of 30 announced keys and 20 new ones, on a budget of 1,000. Bystanders asked for half of it, and a tenth of returning players' writes were refused.

**Cause.** Only the announced item's two units were held to a hot key's watermark. The other 40 were paid as first visits, which go ahead of returning players, and counted as ordinary demand.

**Fix.** From level 6, the steps of a transaction that has a hot key say so. Its other items then take only what ordinary keys leave, count as no demand and no visit, and are refused as `hot-key`. While their table is short of tokens they are paid for together, before any is locked. [The three rules](../three-rules-for-bystanders.md) has the designs that failed.

On real processes, none of 14,136 bystanders' writes was then refused.

**Tests.** `TestAnAnnouncedKeysTransactionsGetNoBystanderRefused`, with the announced keys in the same table and in another.
