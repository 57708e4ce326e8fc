package shard

import (
	"time"

	"heatsink/internal/node/replica"
	"heatsink/internal/rpc/wire"
)

// roomPatience is about as long as a failover holds writes up.
const roomPatience = time.Second

// roomWait holds ordinary writes while one follower's disk is full, and the other has room but needs a snapshot.
//
// Nobody knows how long that will take. So the patience is the shortage's, and not each write's: a short
// snapshot gets no write refused, and a long one ties up clients' connections only in its first second.
type roomWait struct {
	l     *leadership
	until time.Duration // zero unless a write has waited since there last was room
	calls []*call       // at most maxHeld, none of which admission has seen

	nextLook time.Duration // at the followers' disks, while their history refuses writes
}

// holds reports whether it has taken a write for which there is no room now.
func (w *roomWait) holds(c *call) bool {
	s := w.l.s
	if c.flow().Hot || len(w.calls) >= maxHeld || !replica.RoomIsComing(w.l.g.replica.AsLeader()) {
		return false
	}
	if w.until == 0 {
		w.until = s.now + roomPatience
	}
	if s.now >= w.until {
		return false
	}
	w.calls = append(w.calls, c)
	s.runQueue.add(w.l.g)
	return true
}

// review sends the writes back to the start once there is room, or no more reason to wait for it.
func (w *roomWait) review() {
	if w.until == 0 {
		return
	}
	switch r := w.l.g.replica.AsLeader(); {
	case r.HasRoom(wire.Fullness_FULL):
		w.until = 0
	case replica.RoomIsComing(r) && w.l.s.now < w.until:
		w.l.maintainAt(w.until)
		return
	}
	w.l.reroute(w.take())
}

func (w *roomWait) take() (calls []*call) {
	calls, w.calls = w.calls, nil
	return calls
}
