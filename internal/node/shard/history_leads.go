package shard

import (
	"cmp"
	"math"
	"slices"
	"time"

	"heatsink/internal/node/partition"
	"heatsink/internal/rpc/wire"
)

// A leadWatch notes when a shipped partition's timestamps are ahead of all its members' clocks. It must look about once a second,
// written to or not: a write that clocks dated ahead is found out only when they are put back. Followers look too, in case there is no leader.
type leadWatch struct {
	seen  []*wire.Misdating // since the round
	round uint64

	fromUs uint64 // of the one that goes on, if the last look found one
	dateUs uint64 // of the last look
	at     time.Duration

	stampUs uint64 // the date that a write would have had then

	leap leapWatch
}

// watchLeads sorts only the groups that have something to log, since as a rule none has.
func watchLeads(tables *tableSet) {
	var leading []*group
	for _, t := range tables.byID {
		for _, g := range t.groups {
			if g.misdatings.look(g); len(g.misdatings.seen) > 0 {
				leading = append(leading, g)
			}
		}
	}
	slices.SortFunc(leading, func(a, b *group) int { return cmp.Or(cmp.Compare(a.name.Table, b.name.Table), compareGroups(a, b)) })
	for _, g := range leading {
		g.misdatings.review(g)
	}
}

func (w *leadWatch) look(g *group) {
	st := g.replica.State()
	round := partition.LatestRound(st.GetHistory().GetShipping())
	if round != w.round {
		w.seen, w.round, w.fromUs = nil, round, 0
		w.leap.accept()
	}
	if round == 0 {
		w.leap = leapWatch{}
		return
	}
	if m := w.leap.look(g); m != nil {
		w.seen = partition.WithMisdating(w.seen, m)
	}
	dateUs := uint64(1)
	for _, m := range st.Desc.Members {
		dateUs = max(dateUs, 1000*uint64(max(g.s.cfg.Env.WallClock(m.Address), 0)))
	}
	sinceUs := min(uint64((g.s.now - w.at).Microseconds()), dateUs-1)
	if w.dateUs == 0 {
		sinceUs = 0
	}
	switch lastUs := dateUs - sinceUs; {
	case st.TimestampUs <= dateUs+wire.MaxLeadUs:
		w.fromUs = 0
	case w.fromUs == 0 || max(lastUs, w.dateUs)-min(lastUs, w.dateUs) > wire.MaxLeadUs: // the clocks have been set
		w.fromUs = lastUs
	}
	w.noteFall(st.TimestampUs, dateOf(g.s.host, st.Desc), dateUs)
	if w.dateUs, w.at = dateUs, g.s.now; w.fromUs != 0 {
		w.seen = partition.WithMisdating(w.seen, &wire.Misdating{FromUs: w.fromUs, ToUs: st.TimestampUs, LeadUs: st.TimestampUs - dateUs})
	}
}

// noteFall is for the converse. A quiet partition's timestamps lag the date, so once that has fallen, writes get timestamps of seconds that have passed.
func (w *leadWatch) noteFall(timestampUs, stampUs, dateUs uint64) {
	switch fromUs := max(timestampUs, stampUs); {
	case w.stampUs > fromUs+wire.MaxLeadUs:
		w.seen = partition.WithMisdating(w.seen, &wire.Misdating{FromUs: fromUs, ToUs: w.stampUs, LeadUs: w.stampUs - stampUs})
	case w.stampUs == 0 && w.fromUs != 0: // it fell before this process began, from nobody knows where
		w.seen = partition.WithMisdating(w.seen, &wire.Misdating{FromUs: fromUs, ToUs: math.MaxUint64, LeadUs: timestampUs - dateUs})
	}
	w.stampUs = stampUs
}

// review looks, and has a leader log what the state lacks.
func (w *leadWatch) review(g *group) {
	if w.look(g); len(w.seen) == 0 || !g.leads() || !g.replica.AsLeader().HasRoom(wire.Fullness_EXHAUSTED) {
		return
	}
	proposed := true
	for _, m := range w.seen {
		if !slices.ContainsFunc(g.replica.State().History.Shipping.Misdatings, func(logged *wire.Misdating) bool {
			return logged.FromUs == m.FromUs && logged.ToUs >= m.ToUs && logged.LeadUs >= m.LeadUs
		}) {
			proposed = g.lead.command(&wire.Command{Kind: &wire.Command_Misdating{Misdating: m.CloneVT()}}, nil) && proposed // if it is lost, the next review logs it again
		}
	}
	if proposed {
		w.leap.accept()
	}
}

// all returns those that control may not have heard of.
func (w *leadWatch) all(g *group) (all []*wire.Misdating) {
	w.look(g)
	for _, m := range slices.Concat(g.replica.State().History.GetShipping().GetMisdatings(), w.seen) {
		all = partition.WithMisdating(all, m)
	}
	return all
}
