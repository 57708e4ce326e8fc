# Clients that share a pool

The benchmark's bystanders had connections of their own. A real game server has one pool for all its keys and tables, so every request that the store holds takes a connection from the others. We were not measuring that harm at all.

## One pool, two processes

The measured keys have a generator process to themselves, because beside a flood their median rose from 0.2 to 35 ms and more ([measuring](measuring.md#the-measured-keys-get-a-process-of-their-own)). But a game server's hot and ordinary requests must share a pool. Only the last of these was built:

| design | why not |
|---|---|
| Each process is some whole game servers | The flood is back beside the measured requests, and the store is blamed for the generator |
| A pipe holding 50 tokens, as `make` has | Two system calls a request. And the process with fewer waiters wins half of all races, so bystanders would jump the line |
| **Two counters in shared memory: connections asked for, and returned** | A waiter polls, so a wait can be up to a millisecond too long. That errs against the store |

A request's ticket is its place in line, across all processes. The retry quota is a third counter. A retry's pause is a timer and not a sleeping worker, since thousands are pausing at any time.

What is shared is the limit, and not the sockets: hot and ordinary requests still travel on different connections. A front door that ranked connections, and not requests, would look better here than it is.

## Against the real SDK

[experiments/game-servers](../experiments/game-servers) sends the same traffic through the imitation and through the SDK for Go (DynamoDB client v1.74.1), to a cluster of `d4b09e7`. Two clients put 600 items a second into a table with a budget of 200,
and read a quiet table 200 times a second, for 12 s. The machine was heavily shared.

| pool | client | puts: first attempts | second | third | fourth | served | quiet table's p50 | p99 |
|--:|---|--:|--:|--:|--:|--:|--:|--:|
| 50 | imitation | 7,281 | 832 | 129 | 20 | 2,437 | 8.5 ms | 1.50 s |
| | SDK | 7,327 | 819 | 143 | 20 | 2,421 | 17 ms | 1.50 s |
| 50 | imitation | 7,148 | 821 | 126 | 20 | 2,427 | 5.1 ms | 1.43 s |
| | SDK | 7,154 | 816 | 126 | 27 | 2,422 | 18 ms | 1.48 s |
| 8 | imitation | 7,193 | 3 | 0 | 0 | 3,418 | 5.0 s | 5.0 s |
| | SDK | 7,149 | 3 | 0 | 0 | 7,143 | 11.7 s | 23.3 s |

With 50 connections they agree in attempts and in the tail. The SDK's median is higher; we haven't traced why. With 8 (run twice, alike) both collapse, and differ in how it ends:
the generator drops a request that is 5 s late and counts it as refused, while the SDK waits for ever.

The quota matters more than the pauses. Two thirds of the puts were refused, yet retries added only 13%. So the SDKs make no storm, and the preset `retries` keeps its own ten tries when it is sent from game servers.

## A wrong guess about a table over its budget

We wrote the case of a table at three times its budget with 12 million keys, and expected the old build's standing queue of a second. Its served requests waited only 90 ms at a budget of 200. With 1,000 keys, each of which comes back
within seconds, they waited 1.2 s. With 5,000 keys, a budget of 1,000 and game servers, the quiet tables' p99 went from 40 ms to 4.4 s, and most of that was spent waiting for the pool. Both shapes are now cases: `over-budget` and `regulars`.
