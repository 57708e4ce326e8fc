# The parts of a replica

## The problem

`Replica` had 120 methods in 13 files, any of which could touch any field, and the package had no test of its own. Every rule was tested only through whole shards.
Two of the [minting bugs](minting.md) came of that: one field, "who leads", stood both for Raft's belief and for a promise, and several files cleared it for reasons of their own.

## Options

| option | verdict |
|---|---|
| A type for each role, which replaces the last at an election, as toydb has | Raft's library already holds the role, and changes it between two flushes. We would have had two to keep in step. Reasoned |
| A package for each part, as etcd's raft has for its tracker | The parts share the log, the state and Raft's node. Each would need an interface as wide as those. Reasoned |
| **One shared core, and parts that are given it and can't reach the replica** | Built. [`doc.go`](../internal/node/replica/doc.go) has the map |

What only a leader can do is now on a `Leader`, which lasts one term, so the compiler asks every caller whether the replica leads. `Replica` is left with routing events,
and has under 60 methods. It is still the largest, since requests for recovery need nearly every part.

## How we knew that nothing changed

The simulation replays a seed exactly. Over its 200 usual seeds it made 21,441,311 events before the split, and 21,441,311 after.
