package shard

import (
	"maps"
	"slices"
	"time"

	"heatsink/internal/node/partition"
	"heatsink/internal/rpc/wire"
)

// History within its retention is never dropped. So a table whose history is filling a disk must stop before that is full, or every table would.
//
// One such disk only has control move replicas off it. The table's writes are refused where a majority of a partition's disks
// are so. Its replicas still take every entry, and so stay three, and free their room as the rows come of age.

// historySizes has the bytes of history on this disk, for each table that is adding to its own.
type historySizes map[uint64]int64

func (sizes historySizes) recount(g *group) {
	var bytes int64
	if st := g.replica.State(); !g.retired && partition.Files(st) {
		bytes = partition.HistoryBytes(st)
	}
	if table := g.name.Table; bytes != g.history {
		if sizes[table], g.history = sizes[table]+bytes-g.history, bytes; sizes[table] == 0 {
			delete(sizes, table)
		}
	}
}

func reportCrowding(h *host, report *wire.NodeReport) {
	for _, table := range slices.Sorted(maps.Keys(h.histories)) {
		if h.Crowded(table) {
			report.CrowdingTables, report.DiskFull = append(report.CrowdingTables, table), true
		}
	}
}

// refusesForHistory ends a write that adds data, if its table's history has no more room. It reports whether it did. Deletes go on, as on any full disk.
func refusesForHistory(s *server, g *group, c *call) bool {
	r, kept := g.replica.AsLeader(), g.replica.State().Settings.History
	if c.req.Kind != wire.Request_WRITE || c.req.Step.GetReads() || kept.GetShards() == 0 && !kept.GetShipped() || !r.HasRoom(wire.Fullness_FULL) || !r.Disks().Crowded() {
		return false
	}
	var write wire.Write
	if write.UnmarshalVT(c.req.Body) == nil && (write.Kind == wire.Write_DELETE || write.Kind == wire.Write_CHECK) {
		return false
	}
	askAboutDisks(g)
	s.stats.Refused[wire.Refusal_BUSY]++
	s.reply(c, &wire.Reply{Status: wire.Reply_REFUSED, Refusal: wire.Refusal_BUSY, RetryAfterMs: fullRetryMs, DiskFull: true, HistoryFull: true}, 0)
	return true
}

// askAboutDisks follows a refusal by a leader that is serving, since followers tell of their disks only in answers.
func askAboutDisks(g *group) {
	if room := &g.lead.room; g.s.now >= room.nextLook {
		room.nextLook = g.s.now + fullRetryMs*time.Millisecond/2
		g.replica.AsLeader().ReadRound()
		g.s.runQueue.add(g)
	}
}
