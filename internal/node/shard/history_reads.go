package shard

import (
	"heatsink/internal/fairness/queue"
	"heatsink/internal/node/partition"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// No budget or ceiling pays for reads of a history. They are background work, so they slow down when ordinary requests do,
// and a shard has only so many under way, for one table and for all.
const maxTableHistoryReads, maxHistoryReads = 32, 256

// historyReads counts those that wait for the disk.
type historyReads struct {
	all     int
	byTable map[uint64]int
}

// begin reports whether there is room for another. A table that has none under way always has some, so that no other can shut it out.
func (h *historyReads) begin(table uint64) bool {
	if own := h.byTable[table]; own >= maxTableHistoryReads || own > 0 && h.all >= maxHistoryReads {
		return false
	}
	if h.byTable == nil {
		h.byTable = map[uint64]int{}
	}
	h.all++
	h.byTable[table]++
	return true
}

func (h *historyReads) end(table uint64) {
	h.all--
	if h.byTable[table]--; h.byTable[table] == 0 {
		delete(h.byTable, table)
	}
}

// readHistory answers from what has been applied. That is committed, so a leader that has been deposed is late but never wrong.
func readHistory(s *server, g *group, c *call) {
	st, asked := g.replica.State(), new(wire.HistoryRead)
	if asked.UnmarshalVT(c.req.Body) != nil || asked.LastHash < c.req.Hash || asked.TickToUs > latestTimestampUs {
		s.turnAway(c)
		return
	}
	if asked.TickToUs > st.TimestampUs {
		must(s.host.Level().Raise(level.History)) // the partition may not have heard of its stream yet, or its node of the level
		g.lead.ticker.await(c, asked.TickToUs)
		return
	}
	page, whole := partition.BeginHistoryPage(st, c.req.Hash, asked)
	switch {
	case whole:
		answerHistory(s, g, c, page)
	case s.historyReads.begin(c.req.Table):
		j := &historyJob{s: s, call: c, holding: holdingOf(g), page: page}
		j.Job = Job{Terms{Flow: queue.Flow{ID: c.req.Table, Hot: true}, Deadline: c.giveUp(), Long: true, Background: 1}, j}
		c.watch.enter(s.now, phaseExecute)
		s.jobs = append(s.jobs, &j.Job)
	default:
		s.turnAway(c)
	}
}

func answerHistory(s *server, g *group, c *call, page *partition.HistoryPage) {
	st := g.replica.State()
	clockMs := st.ClockMs
	if g.lead != nil {
		clockMs = g.replica.AsLeader().Clock(s.now)
	}
	page.NoteSetting(clockOf(s.host, g.applied()).setting)
	s.answer(c, result{g.name.Partition, partition.Outcome{Body: page.End(st, clockMs)}})
}

// A historyJob reads one page.
type historyJob struct {
	Job
	s    *server
	call *call
	holding

	page *partition.HistoryPage
	done bool
}

func (j *historyJob) run(disk store.Reader, _ int) bool {
	j.Background, j.done = j.page.Read(disk), true
	return true
}

func (j *historyJob) finish() {
	if j.s.historyReads.end(j.call.req.Table); j.done && j.lasts() {
		answerHistory(j.s, j.g, j.call, j.page)
	} else {
		j.s.route(j.call)
	}
}
