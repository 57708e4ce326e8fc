# F6: players who join during a surge, or on a late network, are taken for hot

**This is mended in part, and still open.**

**How it showed.**

| | refused before | now |
|---|--:|--:|
| 50 players at 2 a second join a surge whose keys are each served 3.1 | 385 of 1,476 | 0 |
| Keys at 2, 5 and 12 a second begin on a network that is 0 to 30 ms late, with nothing full | 848 of 1,965 | 97 |
| Keys at 2, 5 and 10 a second begin with a surge, at a ceiling | 172 of 1,022 | 172 |
| The same, at a budget | 402 of 1,022 | 276 |

**Cause.** Any key that comes more than about once a second is hot unless it has a baseline, and baselines are learned only in calm. Such a key should then get an equal share. It got less: its watermark was only a little below
those of keys that had been served more, and levels move by more than that. And on a late node, one key at over 10 a second had all the hot keys of its table refused.

**What was mended.**

- A hot key that asks for less than the refused ones are being served has the lowest watermark of a hot key.
- A late node refuses keys only once one of them comes over 25 times a second, which is more than any baseline excuses. Slower keys are left to routers' windows, which [now rank them](bug-f1-crowd-fills-the-links.md).

**Cost.** With 20 hot keys before full links, the node refuses later and less. Bystanders' median went from 70 to 118 ms in the simulation, and hot keys were served five times as much.

**What is left.**

- A key with no baseline that asks for more than an equal share is held to it. Serving whole those that ask for a third of what the others do, up to three shares, took the last two rows to 12 and 25.
  It was left out: it still failed, and under Zipf's law it would let the cooler keys of a surge starve the hottest (reasoned).
- On the late network, a key at over 10 a second still gets its table's hot keys named to routers whenever a request has had to wait for a window. That is the likely cause of the 97, which were not traced.

**Tests.** `TestPlayersWhoJoinDuringASurgeAreNotRefused` passes. `TestKeysThatTurnSteadyInASurgeAreNotThrottled` and `TestSteadyKeysThatBeginOnALateNetworkAreServed` are marked as expected to fail.
