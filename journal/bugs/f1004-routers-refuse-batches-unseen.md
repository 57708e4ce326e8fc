# F1004: beside keys with large items, routers refused whole batches of new keys

**Found by** an independent check of release 0.5, on real processes and with no fault.

**How it showed.** 300 keys each saved 60 KB once a second, far beyond the budget. 48 to 72% of other keys' batches of 25 small items were refused, though their leader would have served them.

**Cause.** Routers bound the costly requests that leaders refuse, and refuse the excess themselves. They kept one account for each budget, so the large saves' refusals were held against every costly request.

**Fix.** A refusal counts only against requests of its own sort: small items, large items, or those of keys that were lately refused. A router remembers 16,384 such keys.

On real processes, none of 189 batches was then refused.

**What it costs.** A table can waste up to three times as much of a router's streams, 6 MiB a second, if it is refused requests of all three sorts. Batches of keys that were refused before are decoded before they are refused again.

**Tests.** `TestRefusedLargeSavesCostNoOtherKeyItsBatch` and `TestKeysThatAreRefusedAgainAndAgainAreWasteOnlyAgainstThemselves`.
