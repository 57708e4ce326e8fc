# H27: a host name led to another process, and the connection was kept for good

Found by a tester. The loss of tables was found while fixing it.

**How it showed.** Members advertised host names and shared one port, as in `deploy/kubernetes`. Some restarted at each other's IP addresses, and the names followed 8 s late.

- After two nodes of one zone had swapped, every partition stayed unhealthy, though `status` showed all nodes up. The death of one more node left 24 of 48 partitions without a leader.
- After the three control processes had rotated, control never served again.

**Cause.** Nobody checked who had answered a dial. All processes of a role share a certificate, and a name is looked up again only when its connection breaks.

**It could lose data.** Control founds its catalog anew only when every process is present, since an absent one may hold the only copy of a change.
A process that an absent one's name led to was counted for both. With one disk behind, a second wiped and the third away, control served an empty catalog, without the table that it had acknowledged.
Items were not exposed in that way, as far as reading the code shows. Raft's messages and snapshots name the store that they are for, and their answers name the sender, so a node was never counted as two.

**Fix.** A dialler says in the TLS handshake which address it means, and another process fails the handshake ([`callee.go`](../../internal/rpc/link/callee.go)).
So nothing is sent to the wrong process, and each new try looks the name up again. The failure doesn't count as a refused connection, since the process that was meant may be well.

- A node refuses whoever means any address but the one that it advertises. Members learn that address from the node itself, so relays and `--listen` make no difference.
- A control process refuses only those who mean another address in its `--control`. A router's or a node's list may still use an alias for each process.
- etcd dials for itself. Its streams name their member, but its probes and snapshots share a connection that is kept. So its port answers a request for another's host with 421, and hangs up.
- `trust-disks` means nobody, since a person may spell an address in any way.

**Cost.** 77 bytes in each handshake. The wire version is the same: a process that says nothing is served, and an older one ignores what is said.

**What it leaves.** An alias in a router's or a node's `--control` isn't checked. If it goes stale, two entries can lead to one process, and none to the elected one, until that connection breaks. The advertised names are safe.
One load balancer can't stand for the whole list, though the handshake allows it. A tester gave a node one as its only entry, and the node was still waiting for control after 60 s, probably because its connection led to a follower. It was stuck before this fix too (one run of each).

**Tests.** These four use relays that lead to the wrong process for a while, and each failed without the fix:
`TestNodesThatSwappedAddressesServeOnceTheirNamesAreRight`, `TestControlProcessesThatSwappedAddressesServeOnceTheirNamesAreRight`,
`TestAControlProcessDoesNotAnswerForAnAbsentOne` and `TestAPeerPortHangsUpOnWhoeverMeansAnother`.
`TestOnlyTheProcessThatIsMeantAnswers` lists who is refused and who isn't. The tester's three runs with real host names now pass.
