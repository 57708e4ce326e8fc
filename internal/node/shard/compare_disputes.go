package shard

import (
	"slices"
	"time"

	"heatsink/internal/node/partition"
	"heatsink/internal/rpc/wire"
)

// disputedRetry is what a client is asked to wait, since only an operator can help.
const disputedRetry = time.Second

func refuseDisputed(s *server, c *call) {
	reply := s.stats.refusal(wire.Refusal_BUSY, disputedRetry)
	reply.Disputed = true
	s.reply(c, reply, 0)
}

// disputes remembers whether a leader's partition has any, so that its reports don't read the disk.
type disputes struct {
	generation uint64 // at which it looked; zero to look again
	found      bool
}

func (d *disputes) any(g *group) bool {
	if st := g.replica.State(); d.generation != st.Desc.Generation {
		d.generation, d.found = st.Desc.Generation, partition.HasDisputes(g.s.host.Reader(), st, st.Desc.Range())
	}
	return d.found
}

func (d *disputes) applied(cmd *wire.Command) {
	if cmd.GetDispute() != nil || d.found && cmd.GetEntries() != nil {
		d.generation = 0
	}
}

// CompareReplicas begins the passes that an operator has ordered, and adds the shard's part to the answer. It may be repeated.
func (s *Shard) CompareReplicas(now time.Duration, order *wire.ComparisonOrder, answer *wire.ComparisonProgress) {
	s.now = now
	var last *table
	var name, owner string
	for g := range s.tables.groups {
		st := g.replica.State()
		if st == nil || st.Settings.Deleted {
			continue
		}
		if g.table != last {
			last, name = g.table, g.table.describe().Name
			owner = wire.OwnerOf(name)
		}
		if named := slices.Contains(order.Tables, owner); !named && len(order.Tables) > 0 {
			continue
		} else if named && !slices.Contains(answer.Tables, owner) {
			answer.Tables = append(answer.Tables, owner)
		}
		desc, ordered := st.Desc, st.Comparison.GetOrder() >= order.Number
		answer.LatestOrder = max(answer.LatestOrder, st.Comparison.GetOrder())
		if !ordered || partition.OwesComparison(st) {
			answer.Pending++
		}
		if !ordered && g.leads() && g.replica.AsLeader().HasRoom(wire.Fullness_FULL) {
			cmd := &wire.CompareCommand{Step: wire.CompareCommand_ORDER, Generation: desc.Generation, Order: order.Number}
			g.lead.command(&wire.Command{Kind: &wire.Command_Compare{Compare: cmd}}, nil)
		}
		if partition.HasDisputes(s.host.Reader(), st, desc.Range()) {
			answer.Disputed = append(answer.Disputed, &wire.DisputedRange{Name: name, Table: desc.Table, First: desc.First, Last: desc.Last})
		}
	}
}

// ListDisputes returns a page of those that a replica here has applied, whether or not it leads.
func (s *Shard) ListDisputes(r *wire.DisputedRange) *wire.DisputePage {
	return partition.ListDisputes(s.host.Reader(), r)
}

// ChooseCopies begins to end the disputes that an operator has decided, and returns those that the shard's replicas still have.
// It may be repeated: each command raises the fence, so no choice takes effect twice.
func (s *Shard) ChooseCopies(now time.Duration, choices []*wire.Choice) (left []*wire.Choice) {
	s.now = now
	var leaders []*group
	commands, bytes := map[*group]*wire.DisputeCommand{}, 0
	for _, choice := range choices {
		g, place := s.tables.holder(choice.Table, choice.Hash), partition.Place(choice.Table, choice.Hash, choice.Key)
		if g == nil {
			continue
		}
		st, dispute := g.replica.State(), partition.DisputeAt(s.host.Reader(), place)
		if dispute == nil || dispute.Fingerprint() != choice.Fingerprint {
			continue
		}
		left = append(left, choice)
		// An index's entry follows from its table, and has a locator that may differ too. So only a change from there ends its dispute.
		if !g.leads() || st.Settings.IndexOf != 0 || !g.replica.AsLeader().HasRoom(wire.Fullness_SPENT) {
			continue
		}
		if end := partition.EndDispute(st, place, dispute, choice.Node); end != nil && bytes < maxEntryBytes { // or else the next call comes to it
			if commands[g] == nil {
				commands[g], leaders = &wire.DisputeCommand{Fence: st.Fence}, append(leaders, g)
			}
			commands[g].Items, bytes = append(commands[g].Items, end), bytes+end.SizeVT()
		}
	}
	for _, g := range leaders {
		g.lead.command(&wire.Command{Kind: &wire.Command_Dispute{Dispute: commands[g]}}, func(took bool) {
			if took {
				s.cfg.Log.Warn("an operator has chosen among the copies of disputed items", append(g.logAttrs(), "items", len(commands[g].Items))...)
			}
		})
	}
	return left
}
