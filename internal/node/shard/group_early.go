package shard

import (
	"slices"
	"time"

	"heatsink/internal/node/replica"
	"heatsink/internal/rpc/wire"
)

const (
	// The first messages of a new partition often arrive just before the split, or the order,
	// that creates it here. They are kept this long, so that it starts without a round lost.
	earlyPatience = 100 * time.Millisecond
	maxEarly      = 4096
	maxEarlyBytes = 16 << 20
)

// earlyMessages holds messages for replicas that don't exist here, oldest first.
type earlyMessages struct {
	peer  func(address string) replica.Peer
	kept  []earlyMessage
	bytes int
}

type earlyMessage struct {
	until time.Duration
	from  *wire.Identity
	m     *wire.PeerMessage
}

// keep drops the message if there is no room.
func (e *earlyMessages) keep(now time.Duration, from *wire.Identity, m *wire.PeerMessage) {
	if len(e.kept) < maxEarly && e.bytes < maxEarlyBytes {
		e.kept, e.bytes = append(e.kept, earlyMessage{now + earlyPatience, from, m}), e.bytes+m.SizeVT()
	}
}

// next returns when expire next has work, or zero.
func (e *earlyMessages) next() time.Duration {
	if len(e.kept) == 0 {
		return 0
	}
	return e.kept[0].until
}

// take removes a replica's messages, and returns those that it may still hear.
func (e *earlyMessages) take(name replica.Name) (taken []earlyMessage) {
	e.kept = slices.DeleteFunc(e.kept, func(k earlyMessage) bool {
		if addressee(k.m) != name {
			return false
		}
		if e.bytes -= k.m.SizeVT(); !e.outdated(k) {
			taken = append(taken, k)
		}
		return true
	})
	return taken
}

// expire calls lastChance for each message that has waited long enough, and drops it unless that takes it.
// An outdated one gets no such call: a replica started for it would hear nothing, and know nobody to ask.
func (e *earlyMessages) expire(now time.Duration, lastChance func(replica.Name)) {
	for len(e.kept) > 0 && e.next() <= now {
		first := e.kept[0]
		if !e.outdated(first) {
			lastChance(addressee(first.m))
		}
		if len(e.kept) > 0 && e.kept[0] == first {
			e.kept, e.bytes = slices.Delete(e.kept, 0, 1), e.bytes-first.m.SizeVT()
		}
	}
}

// outdated reports whether the message's sender has restarted. Nothing from a node's
// earlier run may be heard once its next is known: a replica's recovery depends on it.
func (e *earlyMessages) outdated(k earlyMessage) bool {
	boot := e.peer(k.from.Address).Boot
	return boot != 0 && boot != k.from.Boot
}
