package bench

import (
	"fmt"

	"heatsink/internal/cli/cluster"
)

// A cpuPlan keeps the store, the protected streams and the other streams off each other's cores.
type cpuPlan struct {
	store, protected, others []int
	roles                    map[cluster.Role][]int // parts of the store's, if it is divided
}

// planCPUs divides the CPUs. It pins nothing if there are too few.
func planCPUs(all []int, forStore, forGenerators int) (cpuPlan, error) {
	if forGenerators == 0 {
		forGenerators = max(2, len(all)/3)
	}
	if forStore == 0 {
		if forStore = len(all) - forGenerators; forStore < 2 {
			return cpuPlan{}, nil
		}
	}
	if forStore+forGenerators > len(all) || forGenerators < 2 {
		return cpuPlan{}, fmt.Errorf("can't pin the store to %d cores and the generators to %d (at least 2): there are %d to pin to", forStore, forGenerators, len(all))
	}
	rest, protected := all[len(all)-forGenerators:], (2*forGenerators+2)/5
	return cpuPlan{store: all[:forStore], protected: rest[:protected], others: rest[protected:]}, nil
}

// divideStore gives each role cores of its own, as it would have machines of its own. Routers get three eighths.
// Control does so little that it shares the nodes' unless there are many.
func (p *cpuPlan) divideStore() {
	const many = 16
	if len(p.store) < 3 {
		return
	}
	routers := len(p.store) * 3 / 8
	nodes, control := p.store[routers:], p.store[routers:]
	if len(p.store) >= many {
		nodes, control = nodes[1:], nodes[:1]
	}
	p.roles = map[cluster.Role][]int{cluster.Router: p.store[:routers], cluster.Node: nodes, cluster.Control: control}
}

// confineNodes leaves the nodes so many of the store's cores, and gives the rest to the routers and control.
func (p *cpuPlan) confineNodes(cores int) error {
	if cores >= len(p.store) {
		return fmt.Errorf("can't give the nodes %d cores to themselves: the whole cluster has %d", cores, len(p.store))
	}
	p.roles = map[cluster.Role][]int{cluster.Node: p.store[:cores], cluster.Router: p.store[cores:], cluster.Control: p.store[cores:]}
	return nil
}

func (p *cpuPlan) describe(hasRoles bool) string {
	if len(p.store) == 0 {
		return ""
	}
	divided := ""
	if hasRoles && p.roles != nil {
		divided = fmt.Sprintf(" (routers %d, nodes %d)", len(p.roles[cluster.Router]), len(p.roles[cluster.Node]))
	}
	return fmt.Sprintf(" It had %d cores%s, and the generators %d others.", len(p.store), divided, len(p.protected)+len(p.others))
}
