package shard

import (
	"heatsink/internal/rpc/wire"
)

// Two partitions' leaders may have no link, though each has its majority. A follower of the one that is asked
// then passes questions on, and their answers come back the same way. journal/cut-links.md says why no leader is moved.

// sendVia sends a message by way of another node, or straight if none is named.
func (h *host) sendVia(via, address string, m *wire.PeerMessage) {
	switch self := h.Self().Address; {
	case via == "":
		h.Send(address, m)
	case via != self && via != address && address != self:
		m.Detour = &wire.Detour{From: self, To: address}
		h.Send(via, m)
	}
}

// passOn sends a message on if it is for another node. Otherwise it returns the address that it first came from.
func (h *host) passOn(from string, m *wire.PeerMessage) (origin string, passed bool) {
	if m.Detour == nil {
		return from, false
	}
	if m.Detour.To != h.Self().Address {
		h.Send(m.Detour.To, m)
		return "", true
	}
	return m.Detour.From, false
}
