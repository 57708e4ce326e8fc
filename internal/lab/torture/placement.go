package torture

import (
	"context"
	"slices"
	"sync"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/lab/history"
	"heatsink/internal/lab/workload"
	"heatsink/internal/sys/wait"
)

// A refused bystander is excused only by what befell its own replicas, so the rig keeps track of where those are.

const (
	// surveyInterval is less than a move takes.
	surveyInterval = 200 * time.Millisecond
	// surveyLag is how far behind the truth a description may be, and how long one is waited for.
	surveyLag = time.Second
)

// placements holds every description of a table's partitions that the rig has been given. It is safe for concurrent use.
type placements struct {
	mu      sync.Mutex
	byTable map[string][]placement // in order of time
}

type placement struct {
	at         time.Duration
	partitions []client.Partition
}

func (ps *placements) note(table string, p placement) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.byTable == nil {
		ps.byTable = map[string][]placement{}
	}
	ps.byTable[table] = append(ps.byTable[table], p)
}

// groups returns the nodes that held a hash, in each description from the last before one time to the first after another.
func (ps *placements) groups(table string, hash client.Hash, from, to time.Duration) (groups [][]string) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	all := ps.byTable[table]
	for i, seen := range all {
		if i+1 < len(all) && all[i+1].at <= from || i > 0 && all[i-1].at >= to {
			continue
		}
		for _, p := range seen.partitions {
			if p.FirstHash <= hash && hash <= p.LastHash {
				groups = append(groups, slices.Sorted(slices.Values(p.Replicas)))
			}
		}
	}
	return slices.CompactFunc(groups, slices.Equal)
}

// survey describes a table again and again, until the context ends.
func (r *Rig) survey(ctx context.Context, table string) {
	for wait.For(ctx, surveyInterval) {
		asking, cancel := context.WithTimeout(ctx, surveyLag)
		_, _ = r.Describe(asking, table) // there are gaps while routers or control are out
		cancel()
	}
}

// addCircumstances gives the history the outages, and the replicas of each bystander that was refused.
func (r *Rig) addCircumstances(ctx context.Context, h *history.History) error {
	if r.Machines == nil {
		return nil
	}
	for _, o := range r.Machines.Outages() {
		outage := history.Outage{Of: o.Of.Address, From: r.At(o.From), To: r.At(o.To)}
		if o.CutFrom != nil {
			outage.CutFrom = o.CutFrom.Address
		}
		h.Outages = append(h.Outages, outage)
	}
	hashes, needed := map[workload.Account]client.Hash{}, dependencies(h)
	for i := range h.Attempts {
		a := &h.Attempts[i]
		if !a.RefusedBystander() {
			continue
		}
		own := workload.Account{Table: a.Table, Key: a.Key}
		for _, it := range append([]workload.Account{own}, needed(own, a.Ended)...) {
			if _, known := hashes[it]; !known {
				hash, err := r.Hash(ctx, it.Table, it.Key)
				if err != nil {
					return err
				}
				hashes[it] = hash
			}
			a.Groups = append(a.Groups, r.placements.groups(it.Table, hashes[it], a.Sent, a.Ended+surveyLag)...)
			a.Former = append(a.Former, r.placements.groups(it.Table, hashes[it], a.Sent-history.Settling, a.Sent-history.Settling)...)
			if it == own {
				a.Replicas = slices.Compact(slices.Sorted(slices.Values(slices.Concat(a.Groups...))))
			}
		}
	}
	return nil
}

// dependencies returns a function that lists the items which have shared a transaction with one, up to a time. It may be locked until
// one of their partitions says how that transaction ended, so their loss of a majority excuses its refusal as its own would.
func dependencies(h *history.History) func(of workload.Account, until time.Duration) []workload.Account {
	transactions := map[workload.Account][]*history.Attempt{}
	for i := range h.Attempts {
		for _, p := range h.Attempts[i].Parts {
			it := workload.Account{Table: p.Table, Key: p.Key}
			transactions[it] = append(transactions[it], &h.Attempts[i])
		}
	}
	return func(of workload.Account, until time.Duration) (others []workload.Account) {
		for _, t := range transactions[of] {
			for _, p := range t.Parts {
				if it := (workload.Account{Table: p.Table, Key: p.Key}); t.Kind.Writes() && t.Sent < until && it != of && !slices.Contains(others, it) {
					others = append(others, it)
				}
			}
		}
		return others
	}
}
