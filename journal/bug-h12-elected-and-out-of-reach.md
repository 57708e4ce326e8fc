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

There was no handover when the leader stuttered, when the followers were cut off, or when one node or one of two routers couldn't reach the leader. Such a router stays cut from control, though the followers answer it: they don't pass calls on.
