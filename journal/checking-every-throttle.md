# Checking every throttled write

**Decision.** A router asks the key's leader before it throttles any write that has an ID. The leader logs its answer, a *denial*, which also stops the write's late copies.

## The problem

"Throttled" tells an application that nothing was stored. Retries were checked already. An SDK's first attempts were not, if the router could argue that no other router would have let a copy through: the write drew a lot from its ID, and that lot had lost under the key's last 24 hints.

The argument guessed at three things, and independent testers broke each on real processes:

- Other routers had the same hints. One that had just started had none ([K16](bugs/k16-repeated-first-attempt-throttled-but-stored.md)).
- The key would stay hot. A copy that came after the surge was stored, 29 times in 34 ([D203](bugs/d203-a-late-copy-of-a-shed-write.md)).
- The client's clock told the write's age ([D204](bugs/d204-a-repeat-from-a-fast-clock.md)).

Each patch had narrowed one of these, and left a rarer case.

| option | |
|---|---|
| Check only behind a proxy that marks requests, or by a flag | That was the last patch. Nothing in a request shows an unmarked proxy, and a default must be right |
| **Check every write that has an ID** | Chosen. It deletes the lots, the past hints and the search for proxies' headers |

## Batches

A router used to refuse a large batch undecoded, if its table was far over its budget. It can't ask about items that it hasn't decoded, so checked batches got a 503, and with every write checked all would have ([F100](bugs/f100-batches-over-budget-are-busy.md)).
Such a batch is now decoded in its table's turn, and only its keys go to the leaders. It still waits 20 ms for its refusal, which is what keeps a flood from filling the router. We didn't time such a flood.

A large transaction on such a table still gets a 503, as it did whenever it had a token, and SDKs always send one.
