package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// A world is a cluster whose leaders obey: each step is reported done a second after it was planned.
type world struct {
	*Cluster
	t       testing.TB
	now     time.Duration
	zones   map[string]string
	truth   map[ID]Partition
	tables  uint64
	pending []Step
}

func newWorld(t testing.TB, nodes, zones int) *world {
	w := &world{Cluster: New(rand.New(rand.NewPCG(1, 2))), t: t, zones: map[string]string{}, truth: map[ID]Partition{}}
	for range nodes {
		w.addNode(zones)
	}
	return w
}

func name(i int) string { return fmt.Sprintf("n%03d", i) }

func (w *world) addNode(zones int) string {
	address, zone := name(len(w.zones)), ""
	if zones > 0 {
		zone = string(rune('a' + len(w.zones)%zones))
	}
	w.zones[address] = zone
	w.SetNode(address, zone, Up)
	return address
}

// set changes a node's condition. If it goes down, its partitions elect other leaders.
func (w *world) set(address string, condition Condition) {
	w.SetNode(address, w.zones[address], condition)
	for _, p := range slices.Clone(w.byAddress[address].partitions) {
		w.edit(p.id, func(*Partition) {})
	}
}

func (w *world) edit(id ID, change func(*Partition)) {
	p := w.truth[id]
	p.Voters = slices.Clone(p.Voters)
	change(&p)
	up := slices.DeleteFunc(slices.Clone(p.Voters), func(a string) bool { return !w.byAddress[a].condition.running() })
	if p.Healthy = len(up) == Replicas; len(up) < 2 {
		p.Leader = ""
	} else if !slices.Contains(up, p.Leader) {
		p.Leader = up[w.rand.IntN(len(up))]
	}
	w.truth[id] = p
	w.Set(id, p)
}

func (w *world) addTable(partitions int) []ID {
	w.tables++
	ids := make([]ID, partitions)
	for i := range ids {
		ids[i] = ID{w.tables, uint64(i)}
	}
	placed, err := w.Place(ids)
	if err != nil {
		w.t.Fatal(err)
	}
	for i, id := range ids {
		w.edit(id, func(p *Partition) { p.Voters, p.Leader = placed[i], placed[i][0] })
	}
	return ids
}

// fill adds mostly small tables, and a few large ones.
func (w *world) fill(partitions int) {
	for len(w.truth) < partitions {
		w.addTable([]int{1, 1, 1, 1, 2, 2, 4, 16}[w.rand.IntN(8)])
	}
}

func (w *world) carryOut(s Step) {
	w.edit(s.Partition, func(p *Partition) {
		if s.Kind == Transfer {
			p.Leader = s.To
		} else {
			p.Voters[slices.Index(p.Voters, s.From)] = s.To
			p.Joining, p.Changing = "", false
		}
	})
}

func (w *world) second() []Step {
	for _, s := range w.pending {
		w.carryOut(s)
	}
	w.now += time.Second
	w.pending = w.Plan(w.now)
	return w.pending
}

// settle runs until nothing has been planned for longer than any rest or patience.
func (w *world) settle() (steps []Step) {
	w.t.Helper()
	for began, last := w.now, w.now; w.now-last < 2*replicaRest; {
		if planned := w.second(); len(planned) > 0 {
			steps, last = append(steps, planned...), w.now
		}
		if w.now-began > time.Hour {
			w.t.Fatalf("still taking steps after an hour, %d so far", len(steps))
		}
	}
	return steps
}

// spread returns the least and the most that any of the nodes that are up has of something.
func (w *world) spread(of func(Usage) int) (least, most int) {
	least = 1 << 30
	for _, n := range w.nodes {
		if n.condition == Up {
			least, most = min(least, of(w.Usage(n.address))), max(most, of(w.Usage(n.address)))
		}
	}
	return least, most
}

func replicas(u Usage) int { return u.Replicas }
func leaders(u Usage) int  { return u.Leaders }
func peers(u Usage) int    { return u.Peers }
func load(u Usage) int     { return int(u.Load + 0.5) }

func (w *world) wantSpread(what string, of func(Usage) int, atLeast, atMost int) {
	w.t.Helper()
	least, most := w.spread(of)
	w.t.Logf("%s: %d to %d a node", what, least, most)
	if least < atLeast || most > atMost {
		w.t.Errorf("want %d to %d", atLeast, atMost)
	}
}

func (w *world) wantZones(n int) {
	w.t.Helper()
	for id, p := range w.truth {
		zones := map[string]bool{}
		for _, address := range p.Voters {
			zones[w.zones[address]] = true
		}
		if len(zones) != n {
			w.t.Fatalf("partition %v is on %v, in %d zones; want %d", id, p.Voters, len(zones), n)
		}
	}
}

func count(steps []Step, kind Kind) (n int) {
	for _, s := range steps {
		if s.Kind == kind {
			n++
		}
	}
	return n
}
