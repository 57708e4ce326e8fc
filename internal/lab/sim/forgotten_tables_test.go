package sim

import (
	"slices"
	"testing"
	"time"
)

// hostsOf returns the machines of a holding's partition.
func (m market) hostsOf(h holding) []*machine {
	hosts := m.w.control.Routes(h.table).Routes[0].Desc.Addresses()
	return slices.DeleteFunc(slices.Clone(m.w.machines), func(machine *machine) bool { return !slices.Contains(hosts, machine.address) })
}

func TestALockGoesThoughNoNodeRemembersItsAnchorsTable(t *testing.T) {
	playMarketOn(t, 9, 1000, func(m market) {
		w, c := m.w, m.w.control
		holdings := m.idleTables(4, 1, 100)
		locked, sleepers := holdings[0], m.hostsOf(holdings[0])
		anchor := holdings[slices.IndexFunc(holdings, func(h holding) bool {
			return !slices.ContainsFunc(m.hostsOf(h), func(host *machine) bool { return slices.Contains(sleepers, host) })
		})]
		if c.named(locked.table).id > c.named(anchor.table).id {
			locked, anchor, sleepers = anchor, locked, m.hostsOf(anchor)
		}
		doomed, witnesses := c.named(anchor.table), m.hostsOf(anchor)
		m.pay(new(tab), w.routers[0], locked, anchor)
		m.until(func() bool { return m.has('l') != 0 })
		killRouter(w, 0)
		w.runFor(100 * ms)
		for _, host := range sleepers {
			host.crash(false)
		}
		_, err := c.DeleteTable(c.now(), w.id(), doomed.name)
		must(err)
		m.until(func() bool { return c.Deleted(doomed.id) })
		for _, host := range witnesses {
			host.crash(false)
		}
		for _, host := range sleepers {
			host.start()
		}
		w.runFor(30 * time.Second)
		if gold, _ := m.gold(locked); gold != 0 {
			t.Errorf("read %d, though the transaction never committed", gold)
		}
		for _, host := range witnesses {
			host.start()
		}
	})
}
