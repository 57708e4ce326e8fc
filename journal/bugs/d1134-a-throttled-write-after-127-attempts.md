# D1134: from an SDK's 128th attempt on, a throttled write could be stored

**Found by** an independent check, on real processes, in 3 runs of 3.

**How it showed.** Attempt 127 was held up. Attempt 128, a second later, was throttled. Attempt 127 then arrived, and was stored.

**Cause.** A router caps the count at 127. Under an SDK's ID only counts ordered attempts, so neither of the two came before the other.

**Fix.** That of [D1004](d1004-a-throttled-retrys-copy-is-stored.md): between equal counts, the date decides.

**Test.** `TestAtTheHighestCountTheDateOrdersAttempts`.
