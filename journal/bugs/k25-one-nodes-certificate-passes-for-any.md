# K25: one node's certificate passes for any node's

**Found by** an independent reader of the documents and the journal, at `abcc0f6f`. It has not been shown on real processes.

**One stolen node's certificate passes for any node.** It can read and corrupt items. Since 0.3 it can also forge a table's settings or deletion, which control adopts. A router's certificate gives every access key's secret. Certificates never expire.

Security and loss; a theft. Source: `docs/security.md`, `journal/catching-up.md`.

## What is fixed

`secrets export --advertise` gives a node a certificate that names its address. Whoever dials an address checks it, and so does whoever gets a report, a stream of messages or a snapshot in a node's name ([`speaker.go`](../../internal/rpc/link/speaker.go)).
A replica also drops a message in a member's name that comes from another address.

| who signs it (reasoned) | |
|---|---|
| The authority | Its key is forgotten at `init`, so no existing cluster could. Keeping it would add a key to steal. |
| Control, as a node enrols with the shared certificate | The thief could enrol too. A node must be able to return with an empty disk, so no earlier key can be demanded. |
| **Control's key, at an export** | Chosen. That key can do everything already, and every folder since 0.2 has it. |

A tester read two holes in the first fix. Control relayed a report before it had checked the name, and a running node would take up another's certificate. Both are closed.

**What it costs.** One export for each node, and again at each step of a rotation. Release 0.3 refuses such a certificate. No message or stored format has changed.

**Tests.** `TestANodesOwnCertificateServesItAndNoOther`, `TestOnlyControlCanCertifyAndOnlyOneNode` and `TestANodesOwnCertificateStaysItsOwnThroughARotation`.

## What is open

Any role must be able to start from the folder that `init` wrote, at any address. So the shared certificate stays valid, and the Kubernetes manifest uses it (`TestTheCertificateThatNodesShareCannotSpeakForEach`, marked).
Machines that hold the same secrets can't be told apart by any means.

A node can still lie under its own name. Raft must listen to a member that it hasn't heard of yet, control adopts what a table's replicas say, and a node that passes on a message for an index or a lock is believed about where it came from. Ending that takes a protocol for Byzantine faults, which was not tried.
