# H12: an elected control process that only its peers could reach was never replaced

**How it showed.** The elected process was cut off from all nodes and routers, and not from the other two control processes. Those could be reached by everybody, and kept naming it. No table could be created or listed.

**The cause.** The elected process is etcd's leader, and Raft asks only whether a leader's peers hear it.

**The fix.** Nodes and routers report every second, and already try the other processes when the elected one is silent. Each process now counts who has tried it in the last 3 s, and the leader compares once a second (`catalog/reach.go`).
If for three looks a follower has heard from more nodes, or more routers, than it has, it hands over. It then rests for a minute.

Silence alone would not do as the sign: the nodes may really be down, and then every leader would resign in turn. A leader that is only late still hears from everybody, and causes no election.

**The cost.** The leader makes one small call a second to each other process. Control is out of reach for about 6 s.
By reasoning only: if nodes reach only one process and routers only another, the job changes hands about twice a minute. Raft may still elect a process that is out of reach, which then hands over again.

**The tests.** `TestControlServesThoughOnlyItsPeersReachTheElectedProcess`, `TestControlServesThoughItsElectedProcessIsOutOfReach`, `TestWhomALeaderHandsOverTo`.

**Attacked afterwards.** The minute's rest was a hole. A caller whose leader is silent tries only the next process that answers, so if that one was resting, control stayed out of reach for the rest of the minute.
A resting process is now passed over only if fewer nodes or fewer routers reach it than reach the leader, which is the case that could go back and forth (`TestAProcessThatHandedOverTakesTheJobBackIfNoOtherIsInReach`).

There was no handover when the leader stuttered, when the followers were cut off, or when one node or one of two routers couldn't reach the leader. Such a router stayed cut from control, though the followers answered it.

**One router alone.** It couldn't manage tables, and heard of no revoked key. A handover can't be the cure, since each process may be out of some router's reach. So followers now relay ([`relay.go`](../../internal/control/relay.go)).
Each call names the processes that have answered nothing of the caller's for 2 s. A follower relays it if the elected one is among those, with the call's number and origin, so a change still takes effect once.
It gives the call up as soon as another process is elected, so that a paused leader delays no failover.

Relaying every call that is slow would have been simpler, but would triple the work of a control that is only busy.
Reports aren't relayed: who gets them decides a handover, and they are how the router finds that its link is mended.

That costs such a router 2 to 3 s without control, and then one more hop. While the link is down `status` shows the router as down, and lacks its traffic and its complaints about nodes.
A node that alone can't reach the elected process still counts as dead, and is replaced. `TestOneRouterIsServedThoughItAloneCannotReachTheElectedProcess` shows the fix.

**An attack on the relay** found that a router could end every control process. While none is elected, the elected address is empty, and a call that named the empty address as silent was relayed over a connection that didn't exist.
It takes a router's certificate. Nothing is relayed now while none is elected (`TestNoCallIsRelayedWhileNoProcessIsElected`).
The rest held. Through a router that was cut from the elected process, 912 keys were created while that process was paused, killed, and made to stutter. Each was made once, none failed, and the slowest took 2.5 s.
A relayed call is served without passing the relay again, so none can loop (by reading).
