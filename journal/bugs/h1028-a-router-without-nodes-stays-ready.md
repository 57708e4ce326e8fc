# H1028: a router that reached no node kept its clients

**Found by** an independent check. One of five routers was cut off from every node. For 40 s it served nothing, and passed `/readyz`, `/ping` and `status --check`.

**Cause.** Readiness covered keys, maps and lateness. A router that gets no answers has no round trips, and so isn't late.

**Fix.** Each second a router looks whether any node has replied. If none has, it asks the one that answered last, and then eight at random. After two looks in vain it tells control. If it says so in three reports while control hears a node, `status` shows it as waiting, and it stands aside provided that another ready router does reach one. So when all are cut off, or every node is down, all stay in the load balancer and give their 503s.

A router that reaches neither nodes nor control can't learn how the others fare, and leaves by itself. That is wrong only when control and every node are out of all routers' reach, and then no request could be served. Staying would be wrong whenever one zone is cut off.

On real processes, an idle router left 6.5 s after its cut, and was back 0.6 s after that ended. One that was cut off from control too left after 8 s. None left while all were cut off, or every node was dead.

Going by failed requests alone was considered. A router that has left gets none, so it would have to return on trial, at its clients' cost.

**Cost.** An idle router makes one empty call a second, to one node. A busy one makes none. The last router that reaches a node gets all the clients.

**Tests.** `TestAnIdleRouterKnowsWhetherItReachesAnyNode`, `TestARouterThatReachesNoNodeStandsAsideUnlessAllAreLikeIt` and `TestARouterThatReachesNoNodeLeavesOnControlsWordOrWithoutControl`.
