package controller

import (
	"maps"
	"slices"
	"time"

	"heatsink/internal/rpc/wire"
)

// dropPatience is for a node that reports, and that commands don't reach. It must not hold a key's allowance for good.
const dropPatience = 30 * time.Second

// leftovers are the deleted tables that running nodes have yet to drop. They still count against keys' limits: a table
// can be deleted far sooner than its replicas are made, so a key could otherwise order any number of them.
//
// A node makes no replica of a table that it has dropped, so its answer covers the orders that are still on their way.
// Nothing here is recorded. Unsent orders end with the term, and each node's first report to a successor shows what it must drop.
type leftovers struct {
	tables []*leftover

	dropOrder func(table uint64) *wire.AdminOp
	nodes     *nodeSet
	out       *outbox
}

type leftover struct {
	id      uint64
	name    string
	usage   *wire.Usage
	deleted time.Duration
	hosts   []string // that haven't dropped it
	failed  []string // those of them that are to be asked again
}

// add tells the table's nodes to drop it. One that misses this is told when it next lists its tables.
func (ls *leftovers) add(now time.Duration, t *table) {
	l := &leftover{id: t.Table.Id, name: t.Table.Name, usage: t.usage(t.Settings), deleted: now, hosts: slices.Clone(t.Directory.Hosts)}
	ls.tables = append(ls.tables, l)
	if t.outcomesLost { // all its nodes may be gone, and somebody must tell the locks that it has left
		l.hosts = slices.Sorted(maps.Keys(ls.nodes.byAddress))
	}
	ls.order(now, l, slices.Clone(l.hosts))
}

// order asks those of the nodes that are up, and stops waiting for any that isn't.
func (ls *leftovers) order(now time.Duration, l *leftover, addresses []string) {
	l.hosts = slices.DeleteFunc(l.hosts, func(address string) bool { return !ls.nodes.byAddress[address].up(now) })
	for _, address := range addresses {
		n := ls.nodes.byAddress[address]
		if !n.up(now) {
			ls.nodes.resync([]string{address}) // it may go on reporting, and then only an audit would have it list its tables
			continue
		}
		ls.out.send(address, ls.dropOrder(l.id), func(_ time.Duration, result *wire.AdminResult) {
			if succeeded(result) {
				l.hosts = slices.DeleteFunc(l.hosts, func(host string) bool { return host == address })
			} else {
				l.failed, n.behind = append(l.failed, address), true
			}
		})
	}
}

func (ls *leftovers) review(now time.Duration) {
	ls.tables = slices.DeleteFunc(ls.tables, func(l *leftover) bool { return len(l.hosts) == 0 || now-l.deleted >= dropPatience })
	for _, l := range ls.tables {
		ls.order(now, l, l.failed)
		l.failed = nil
	}
}

// usage sums those that the key's patterns match.
func (ls *leftovers) usage(key *wire.AccessKey) *wire.Usage {
	sum := &wire.Usage{}
	for _, l := range ls.tables {
		if len(l.hosts) > 0 && key.Covers(l.name) {
			addUsage(sum, l.usage)
		}
	}
	return sum
}
