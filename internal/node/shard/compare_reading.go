package shard

import (
	"slices"

	"heatsink/internal/fairness/queue"
	"heatsink/internal/node/partition"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

// maxReadings bounds the views that a shard holds open. Each other shard asks for one at a time, and asks again if it gets no answer.
const maxReadings = 64

// readings are the stretches that a shard's replicas are reading for their leaders (compare_leader.go).
type readings struct{ open []*reading }

// A reading is one replica's, of the disk as one entry left it.
type reading struct {
	Job
	holding
	desc           *wire.Descriptor
	cmd            *wire.CompareCommand
	term, proposal uint64
	view           store.View

	spoiled bool // a snapshot has been installed, which may show through a view
	stretch *wire.Stretch
}

// begin comes before the replica applies its next entry.
func (rs *readings) begin(g *group, cmd *wire.Command) {
	s, st := g.s, g.replica.State()
	if len(rs.open) >= maxReadings || !st.Desc.Member(g.name.Replica).Votes() {
		return
	}
	s.host.write(s.now)
	r := &reading{holding: holdingOf(g), desc: st.Desc, cmd: cmd.GetCompare(), term: st.AppliedTerm, proposal: cmd.Proposal, view: s.cfg.Engine.View(nil)}
	r.Job = Job{Terms{Flow: queue.Flow{ID: g.name.Table, Hot: true}, Long: true, Background: partition.StretchWork(st)}, r}
	rs.open, s.server.jobs = append(rs.open, r), append(s.server.jobs, &r.Job)
}

func (rs *readings) spoil(g *group) {
	for _, r := range rs.open {
		r.spoiled = r.spoiled || r.g == g
	}
}

// Close lets go of the disk. No job may be running, and the shard can't be used afterwards.
func (s *Shard) Close() {
	for _, r := range s.readings.open {
		r.view.Close()
	}
}

func (r *reading) run(store.Reader, int) bool {
	r.stretch = partition.ReadStretch(r.view, r.desc, r.cmd)
	return true
}

func (r *reading) finish() {
	g, rs := r.g, &r.g.s.readings
	r.view.Close()
	rs.open = slices.DeleteFunc(rs.open, func(other *reading) bool { return other == r })
	if r.stretch == nil || r.spoiled || !r.lasts() {
		return
	}
	r.stretch.Term, r.stretch.Proposal = r.term, r.proposal
	if leader, _ := g.replica.Leader(); g.leads() {
		g.lead.comparer.hear(g.name.Replica, r.stretch)
	} else if to := r.desc.Member(leader); to != nil {
		g.s.host.Send(to.Address, &wire.PeerMessage{
			Table: g.name.Table, Partition: g.name.Partition, From: g.name.Replica, To: leader, ToStore: to.Store, Kind: &wire.PeerMessage_Stretch{Stretch: r.stretch},
		})
	}
}
