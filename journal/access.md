# Roles, rotation and limits

Until now every process held one certificate and the first access key. A storage node could call `Watch`, which returns every key's secret, or `CreateAccessKey`,
or join the catalog. Nothing could be rotated. And one tenant's key made 50,000 partitions in 10 s. All figures here are from a shared machine at a load of 90 to 150.

## A certificate for each role

The role is the certificate's name. Clients check it as well as servers, or a node at a control process's address would be believed. One table says who may call what.
A call that isn't in it takes its service's roles, and a service that isn't in it is closed. The test walks the services' own lists of methods, so it meets new calls too.

Three doors weren't in that table:

- **etcd's peer port** checked only the authority, and a peer is sent the whole catalog. It now wants control's name, both ways.
- **`Admin`** serves control and routers alike, and can drop a table. It is checked operation by operation.
- **Session tickets.** [At scale](scale.md) we had all members share a ticket key, so that a router's first meeting with a node was already a resumption. The obvious change was a key for each role.
  But a ticket says which certificate the client showed, and certificates are public, so whoever has the nodes' ticket key can write one that names control. That was reasoned, not tried. Tickets are gone.

| both ends of a handshake, three alternating runs | ms |
|---|---|
| before, in full | 2.13, 1.80, 1.85 |
| before, resumed | 1.41, 1.49, 1.33 |
| now: in full, but each certificate's chain is verified only once | 1.76, 1.62, 1.61 |

So a first meeting costs about 18% more. Dialling was once 29% of the CPU of 200 routers as they met 600 nodes; that run hasn't been repeated for this change.

All nodes share one certificate, so a stolen one can still corrupt items. A certificate for each node would need an authority that is at hand whenever a machine is added, and a check of the sender
in every Raft message; and a replica can corrupt its own partitions in any case. We didn't build it.

## Rotation

The first plan kept the authority's key, with one command to reissue members' certificates and three to replace the authority. But our certificates never expire, since [no clock may cut a member off](clocks.md),
so reissuing one takes nothing from a thief. Only dropping its authority does. That leaves one procedure, which replaces everything, and the authority's key can still be forgotten at birth.

A handshake is checked once, and members' connections last for months, so a thief who had one open would have outlived the rotation. Each connection now checks again every 2.5 to 5 s, which is a lookup in a map.

etcd reads its certificate at each handshake, but its authorities only at its start. The choices, of which we built only the last:

| | against it |
|---|---|
| Cross-sign the new authority with the old | It needs the old key, and etcd would go on trusting the old authority. |
| Have the operator restart control | If that is forgotten, nothing shows until the next broken connection. |
| Control restarts itself, as it already does for a full disk | An election or two at each step, which no request for a known table waits for. |

The test rotates under load, with each role on its own folder, and renews a router's TLS certificate three times with the two files out of step for over a second. A client there makes a new connection for each call and never retries.
At 200 requests a second all 5,616 recorded attempts were served. At 2,000 all 57,256 were (one run each). It has no hot keys.

## Limits without a counter

We first meant to record each table's owner and keep a count for each key. But then a new key starts from nothing, replacing a key orphans its tables, and a counter has to be right through every
path and election. A key already has patterns. So its usage is the sum over the tables that they match, made afresh in the same turn of the controller as the change that it allows.

The harder part is what control hasn't heard of yet:

- A raised budget makes leaders split by themselves. So a table counts the partitions that its settings will lead to, not those that it has.
- Raise one table, lower it at once, raise another: the first one's splits may still be on their way. So a table that is `UPDATING` counts the most that it has taken.
- An operator's split goes from the router to the leader, so that it works with control down. For a key with a limit, the router first reserves the hash in the catalog, for a minute.

Splits for heat are left alone. Refusing one would make bystanders pay for an account's limit, and their own credit bounds them.

## What the tests catch

Each of these was taken out, to see its test fail:

| without | the test saw |
|---|---|
| the name on etcd's peer port | nodes, routers and operators let in |
| checking connections again | the thief's stream still served when the test gave up, minutes after the rotation |
| reserving splits | 43 partitions under a limit of 8 |
| counting what an `UPDATING` table took before | a lowered budget spent again while it was still in force |
