package liveness

import (
	"time"

	"heatsink/internal/fairness/queue"
)

// How lateness is measured.
const (
	// A round trip may take jitter longer than usual without being late.
	jitter = 3 * time.Millisecond
	// An excess counts once it has stood for this long, so that a hiccup doesn't.
	standingFor = 80 * time.Millisecond
	// A longer path is accepted as usual once so many spans of that length have been alike.
	steadySpans = 20
	// One that jitters is accepted in the end too, since the usual round trip is the quickest of the last
	// usualMemory or two. It is at most longestUsual, or an overload that lasted would come to pass for usual.
	usualMemory, longestUsual = 10 * time.Minute, 100 * time.Millisecond
	// A queue that background work fills is empty at some moment in this long, since that work yields to it.
	recentMemory = 5 * time.Second
	// One round trip that is this late shows a queue that may well overflow.
	strainAt = 50 * time.Millisecond
	// TCP waits at least this long before it sends a lost packet again, unless later ones show the loss.
	firstRetransmission = 200 * time.Millisecond
	// One link in lossWitnesses must have lost a packet for the others to be taken as full too. Among hundreds, some always seem to have.
	lossWitnesses = 8
	// A process that lags by more than this is overloaded, or has been paused, and is excused no further.
	maxLag = time.Second
	// A silence is put down to the process's own stalls for at most so many times the latest: the question may have
	// waited for one, and the answer for another. To excuse them all would stop the clock of one that is always short of CPU.
	excusedStalls = 3
	// A link has a say for this long after its last use.
	inUseFor = 2 * time.Second

	reviewGap = 50 * time.Millisecond
	// Lateness is believed quickly and forgotten slowly, and patience outlasts it. These are time constants.
	riseTime, easeTime, fallTime = 70 * time.Millisecond, 2500 * time.Millisecond, 400 * time.Millisecond
	peakMemory                   = time.Second
)

// What follows from it, in the order in which it comes as lateness grows.
const (
	// Hot keys lose their room from the first lateness on, and have none left at PaceFrom.
	// Only then are batches paced, which delays everyone.
	PaceFrom = 10 * time.Millisecond
	MaxPace  = 125 * time.Millisecond
	// A request waits for the pace on its way to the leader, to a follower, and back over both hops.
	PacedHops = 4
	// Background work sends so many bytes between pauses. At the slowest, that is 64 KiB and 1 MiB a second.
	// A node can lead nothing until it has caught up, and the network may be late just for want of it.
	catchUpBytes, snapshotBytes = 8 << 10, 128 << 10
	// A link that alone has been this late for this long is bad. By then either end would have said if all of its links were.
	badAt, badAfter = 150 * time.Millisecond, 300 * time.Millisecond

	graceFactor, maxGrace = 8, 5 * time.Second
	// Fewer peers than this may well fail together by themselves.
	manyPeers = 4
)

// How long a silence lasts, in calm, before something is done about it. Each wait is longer by its link's Allowance.
const (
	// A router pings a node that has requests of its own to answer, and has said nothing for this long. A request may rightly
	// take long; a ping may not. It pings sooner if one of them is a hot key's, or if others wait for the window.
	PingAfter, HotPingAfter = 70 * time.Millisecond, 10 * time.Millisecond
	// Counted from that ping, it gives up on hot keys' requests, which would soon tie up all their clients' connections.
	HotAfter = 20 * time.Millisecond
	// It holds other requests back, and asks the followers who leads.
	SuspectAfter = 130 * time.Millisecond
	// It has those who still follow the silent node ask for its place.
	ComplainAfter = 830 * time.Millisecond

	// It tells a node that it falls behind once requests have piled up for it for this long. That outlasts a stall, which a handover would not cure.
	FallsBehindAfter = time.Second

	// Peers ping each other this often.
	PingInterval = 100 * time.Millisecond
	// They give up one that has been punctual, and elect. This is also the longest that they promise not to.
	PunctualDeadAfter = 350 * time.Millisecond
	// They give up any other.
	DeadAfter = time.Second

	// Anyone replaces the connection. After a cut, TCP would wait up to two minutes before it tried the old one again.
	RedialAfter = 2 * time.Second
	// LongestRetransmission is the most that it waits, on a system that can be told so.
	LongestRetransmission = time.Second
	// ConnectionLife is for how long one lasts while nothing that it sends is acknowledged.
	ConnectionLife = 10 * time.Second
	// A process that has heard nobody for deafAfter is cut off. Once it hears somebody, the others have rejoinFor to follow.
	deafAfter, rejoinFor = DeadAfter, 1500 * time.Millisecond
)

// The relations that the timers must keep. A line that fails to hold doesn't compile.
const (
	_ = uint64(queue.HotPatience - HotPingAfter - HotAfter)  // a hot key waits for a silent node no longer than in any queue
	_ = uint64(PunctualDeadAfter - PingAfter - SuspectAfter) // routers are asking by the time that there is a new leader
	_ = uint64(PunctualDeadAfter - 3*PingInterval)           // one lost ping costs no election
	_ = uint64(PingInterval - standingFor)                   // two late pings in a row are lateness
	// A complaint comes no sooner than the followers would elect had the node gone silent for them too: their last
	// ping may be an interval old. So a mere stall costs no more elections than it would without routers.
	_ = uint64(PingAfter + ComplainAfter - (DeadAfter - PingInterval))
	_ = uint64(RedialAfter - DeadAfter)                            // a stall that is forgiven costs no handshake
	_ = uint64(inUseFor - DeadAfter)                               // a silent link has a say for as long as it matters
	_ = uint64(rejoinFor - LongestRetransmission - 2*PingInterval) // every link has been tried again, and has had a round trip

)
