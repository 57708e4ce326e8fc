# Within a hot key, the hottest items pay first

## The problem

Many applications keep everything in one table. `cup#1800/meta` is then flooded while `cup#1800/entry#7` is written once, and both have the same partition key. Heat was kept by key, so they were refused alike.
In the [scorecard](scorecard.md)'s `entries`, one item gets 3,000 requests a second and the key's other items 50. Of those others, 1,228 in 1,486 were refused.

## What was chosen

A key that has had over eight requests, for items with sort keys, gets Misra and Gries's summary with 16 slots. An item with a sixteenth of the key's requests is hot, and the rest are *cool*.

- **At the leader**, cool items get the lowest watermark of a hot key, while they ask for under four fifths of what the key is served. What they take counts against the key, so spreading a flood over many items gains it nothing.
- **At routers**, the hint names the hot items, and only those are shed. A router parses a request's sort key before shedding only if the key's hint names items.

The second half is needed as much as the first, since routers make most of a flood's refusals.

| option | `entries-budget`: refused of 1,502, unannounced and announced | |
|---|--:|---|
| As it was | 961, 945 | 20 hot keys share a budget, and each has a few cool requests a second |
| The watermark that the key would have with only its cool items | 349, 211 | The neatest. But half the traffic is only 0.03 lower, and levels move by 0.1 by chance |
| The key's watermark less 0.1 | 328, 65 | |
| **The lowest watermark of a hot key** | 237, 72 | |
| 0.1 below that | 214, 72 | A small gain, for ranking above scans and an outage's backlog |

In `entries` the first, second and third each refused none; the last was not tried there. On real processes, with a ceiling of 60, 35 of 40 entries were refused without the change. `TestAFloodedItemCostsTheOtherItemsOfItsKeyNothing` allows 4, and passes with it.

Two designs were only reasoned about. Keeping heat by item would let a key with a million items pass for a million bystanders. Shedding by item only after the whole request is decoded would have spared the front door a change, but would make every refusal on a table with sort keys cost a decoding.

## What is left

A cool item still ranks as a hot key's. Most of the 237 came in the surge's first three seconds, while suspects held the budget's level below every hot watermark.
A key whose flood is spread evenly over more than 16 items has no hot item, and is treated as before.

Cool items have [since](ranking.md) been ranked as mild keys, which may wait. That ended nearly all of those refusals.

## An announced key's first requests

Announced, `entries-budget` still refused 8 of 9,943 entries on seeds 11 to 30, all in the surge's first 0.4 s. An announced key is hot at once, but its items were told apart only from its ninth request.
Counting them from the first left 5. The flooded item's first three requests, made before it was known to be hot, had been counted as the cool items' and used up their room. Leaving those out left none.

An entry can still be refused before any item of its key has had four requests. To spare it, the first requests of every announced key would have to be served ahead of returning players (reasoned).
Unannounced, counting from the third request refused 8 of 7,922 where 6 had been, so that was left.
