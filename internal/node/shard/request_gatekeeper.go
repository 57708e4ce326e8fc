package shard

import (
	"time"

	"heatsink/internal/fairness/admission"
	"heatsink/internal/fairness/heat"
	"heatsink/internal/fairness/queue"
	"heatsink/internal/fairness/split"
	"heatsink/internal/node/feed"
	"heatsink/internal/rpc/liveness"
	"heatsink/internal/rpc/wire"
)

// gatekeeper is the server as its admission.Gate sees it.
type gatekeeper struct{ s *server }

func (k gatekeeper) MintUntil(table, partition uint64) time.Duration {
	if g := k.s.tables.group(table, partition); g.leads() {
		return g.replica.AsLeader().LeaseUntil()
	}
	return 0
}

func (k gatekeeper) Lateness() time.Duration { return k.s.host.cfg.Env.Lateness() }

// NodeLevel reaches the lowest of hot keys' watermarks just as pacing begins, so nobody is paced for a flood that could have been refused.
func (k gatekeeper) NodeLevel() float64 {
	return 1 - (1-heat.HotWatermark)*float64(k.s.host.cfg.Env.ExcessLateness())/float64(liveness.PaceFrom)
}

func (k gatekeeper) Send(address string, table uint64, m *wire.AdmissionMessage) {
	k.s.host.Send(address, &wire.PeerMessage{Table: table, Kind: &wire.PeerMessage_Admission{Admission: m}})
}

func (k gatekeeper) Resolve(t *admission.Ticket, d admission.Decision) {
	if p, ok := t.Handle.(*feed.Payment); ok {
		p.Decided(k.s.now, d)
	} else {
		c := t.Handle.(*call)
		c.shortOfTokens = c.req.Step != nil && k.s.now-c.arrived > queue.HotPatience
		k.s.decided(c, d)
	}
}

func (k gatekeeper) pledge(table, partition uint64, pledge *wire.Pledge, logged func()) {
	if g := k.s.tables.group(table, partition); g.leads() {
		g.lead.pledge(pledge, func(took bool) {
			if took { // or else the gate asks again
				logged()
			}
		})
	}
}

func (k gatekeeper) ban(table, partition uint64, wishes []*heat.BanWish) {
	if g := k.s.tables.group(table, partition); g.leads() {
		g.lead.bans.renew(wishes)
	}
}

func (k gatekeeper) Split(table, partition uint64, plan split.Plan) {
	if g := k.s.tables.group(table, partition); g.leads() {
		_ = g.lead.split(plan, nil) // the gate asks again
	}
}
