package controller

import (
	"log/slog"
	"slices"
	"time"

	"heatsink/internal/rpc/wire"
)

// stuckAfter is time for a node to repeat a report several times, and for a new leader to make its own.
const stuckAfter = 6 * resyncEvery

// malformed reports whether no replica could have said this, so that nothing may rely on its shape.
func malformed(status *wire.PartitionStatus) bool {
	desc := status.GetRoute().GetDesc()
	return desc == nil || desc.First > desc.Last || !slices.ContainsFunc(desc.Members, (*wire.Member).Votes) || status.SettingsVersion >= maxVersion
}

// confirmations keeps reports from changing the catalog on their own word.
//
// All nodes share one certificate, so a report doesn't prove who sent it. And the catalog keeps the descriptor
// with the highest generation, so a false one would never be replaced. A status that would change a record is
// therefore held while control calls nodes that it already knows to hold the table. Their answers change the
// record. The held status is then passed on if it agrees, for its figures, which the node won't repeat.
type confirmations struct {
	held map[*table]map[claim]*wire.PartitionStatus // the latest of each, for as long as its question is out

	nodes  *nodeSet
	out    *outbox
	log    *slog.Logger
	accept func(time.Duration, *table, *wire.PartitionStatus)
}

// A claim is one node's word about the partition that starts at a hash.
type claim struct {
	reporter string
	first    uint64
}

// A dispute begins when a report on a partition goes unconfirmed, and lasts until the partition's record moves on.
type dispute struct {
	generation, settings uint64 // the record's
	since                time.Duration
}

// disputed notes an unconfirmed report, and returns how long ago the record, as it is now, had its first.
func (p *partition) disputed(now time.Duration) time.Duration {
	if d := p.dispute; d == nil || d.generation != p.route.Desc.Generation || d.settings != p.settings {
		p.dispute = &dispute{p.route.Desc.Generation, p.settings, now}
	}
	return now - p.dispute.since
}

// agrees reports whether the status says nothing of the table's records that is new.
func (t *table) agrees(status *wire.PartitionStatus) bool {
	desc := status.Route.Desc
	for _, p := range t.partitions.Overlapping(desc.Range()) {
		if known := p.route.Desc; desc.Generation >= known.Generation && !desc.EqualVT(known) {
			return false
		}
	}
	first, _ := t.partitions.Get(desc.First)
	return status.SettingsVersion <= max(t.Settings.Version, first.settings) && (!status.Deleted || t.Settings.Deleted)
}

// hear takes a status from a node's report.
func (c *confirmations) hear(now time.Duration, reporter *node, t *table, status *wire.PartitionStatus) {
	key := claim{reporter.identity().Address, status.Route.Desc.First}
	switch {
	case c.held[t][key] != nil: // even if it agrees, it mustn't overtake the one before it
		c.held[t][key] = status
	case t.agrees(status):
		c.accept(now, t, status)
	default:
		if c.held[t] == nil {
			c.held[t] = map[claim]*wire.PartitionStatus{}
		}
		c.held[t][key] = status
		c.ask(reporter, t, key)
	}
}

// ask calls the reporter if it leads and holds the table, which is the usual case, and otherwise the partition's known members.
// While the table is unsure, any node may hold it: the catalog may have missed moves, and the nodes that it knows may be gone.
func (c *confirmations) ask(reporter *node, t *table, key claim) {
	asked := c.held[t][key]
	var witnesses []string
	if t.unsure || slices.Contains(t.Directory.Hosts, key.reporter) {
		witnesses = append(witnesses, key.reporter)
	}
	p, _ := t.partitions.Get(key.first)
	if witnesses == nil || !asked.Leading {
		for _, m := range p.route.Desc.Members {
			witnesses = append(witnesses, m.Address)
		}
	}
	op := &wire.AdminOp{Table: t.Table.Id, Hash: key.first, Kind: &wire.AdminOp_Describe{Describe: &wire.Empty{}}}
	pending := len(witnesses)
	for _, address := range witnesses {
		c.out.send(address, op, func(now time.Duration, _ *wire.AdminResult) {
			if pending--; pending == 0 {
				c.conclude(now, reporter, t, key, asked)
			}
		})
	}
}

// conclude follows the last answer, which has been observed.
func (c *confirmations) conclude(now time.Duration, reporter *node, t *table, key claim, asked *wire.PartitionStatus) {
	latest := c.held[t][key]
	delete(c.held[t], key)
	if len(c.held[t]) == 0 {
		delete(c.held, t)
	}
	if latest != asked || t.agrees(latest) {
		c.hear(now, reporter, t, latest)
		return
	}
	p, _ := t.partitions.Get(key.first)
	if p.route.Desc.Generation > latest.Route.Desc.Generation {
		return // the partition has changed again since, and its leaders will report that
	}
	// A true report goes unconfirmed if the question is lost, or the replica has moved away since. That needs no operator.
	stuck := p.disputed(now) >= stuckAfter && reporter.answers(now)
	switch {
	case reporter.behind:
	case stuck:
		c.log.Warn("no node that holds the table confirms a repeated report; ignoring it. If it is true, run heatsink rebuild-map", "table", t.Table.Name, "in_the_name_of", key.reporter)
	default:
		c.log.Info("a report is not confirmed yet; asking the node to repeat it", "table", t.Table.Name, "in_the_name_of", key.reporter)
	}
	reporter.behind = true // if it was true, and only the question was lost, the node will say it again
}

// heardOthers reports whether the catalog has every descriptor that a node other than this one has to tell of.
// A replica takes control's word that nothing newer is known, so it must pass before one is told that it has been replaced.
func (c *confirmations) heardOthers(now time.Duration, t *table, address string) bool {
	for key := range c.held[t] {
		if key.reporter != address {
			return false
		}
	}
	return c.nodes.warm(now)
}
