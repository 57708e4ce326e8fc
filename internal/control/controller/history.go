package controller

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"heatsink/internal/fairness/traffic"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

const (
	// historySeconds is a day, and an hour to spare for whoever asks about this time yesterday.
	historySeconds = 25 * 60 * 60
	// A minute keeps its minuteTop worst tables, busiest tables and hottest keys, and its first minuteEvents
	// events of each kind, so that a rebuild's moves don't crowd out a split. That is under 20 KB with names of 64 bytes.
	minuteTop, minuteEvents = 20, 12
	// It counts the other events for each of omittedTop tables.
	omittedTop = 100
	// saveEvery is how much of the history can be lost with the elected process.
	saveEvery = 5 * time.Second
	// An answer has answerTop tables of each sort and keys, and the latest answerEvents events.
	answerTop, answerEvents = 50, 500
)

// gapEnds is the event of an election. Calm costs no write, so a successor can't tell when the gap began.
const gapEnds = "control was elected. The time just before is incomplete: it has no events, and routers that kept running add their counts of it to this minute"

// The history remembers refusals, hot keys and what was done, a minute at a time. Each minute is a
// record of the catalog, so a successor has them too. A calm one is dropped, and costs no write.
type history struct {
	minutes map[int64]*wire.Minute // by start; never changed, only replaced
	date    int64                  // seconds since 1970, as of the last tick

	open    *wire.Minute // but for its traffic
	sum     *traffic.Sum // which is here
	unsaved bool
	savedAt time.Duration
	before  *wire.Traffic // of the minute before, calm or not

	allows func(level.Level) bool
	out    *outbox
}

func newHistory(out *outbox) *history {
	return &history{minutes: map[int64]*wire.Minute{}, open: new(wire.Minute), sum: new(traffic.Sum), out: out}
}

func minuteKey(start int64) string { return historyPrefix + strconv.FormatInt(start, 10) }

// tick takes the date. It closes the open minute if that is over, and saves it now and then meanwhile.
func (h *history) tick(now time.Duration, date int64) {
	start := date - date%60
	over := h.open.Start != start
	if h.date = date; over && h.worthKeeping() || h.unsaved && now-h.savedAt >= saveEvery {
		h.save(now)
	}
	if over {
		h.before = h.sum.Top(minuteTop)
		h.begin(start)
	}
}

func (h *history) save(now time.Duration) {
	saved := h.current()
	h.minutes[saved.Start], h.unsaved, h.savedAt = saved, false, now
	h.out.put(minuteKey(saved.Start), saved)
}

// noteElection marks the gap that ends as this controller begins. It is saved at once, since the term may be short.
func (h *history) noteElection() {
	h.note(wire.Event_MEMBER, "", gapEnds)
	h.save(0)
}

// begin opens a minute, with whatever a predecessor had saved of it.
func (h *history) begin(start int64) {
	h.open, h.sum = cmp.Or(h.minutes[start].CloneVT(), &wire.Minute{Start: start}), new(traffic.Sum)
	h.sum.Add(h.open.Traffic, 1)
	// Those that seem far too old go only by count, or a moment with a wrong date would erase them all.
	starts := slices.Sorted(maps.Keys(h.minutes))
	for i, old := range starts {
		if age := start - old; len(starts)-i > historySeconds/60 || historySeconds < age && age < 2*historySeconds {
			delete(h.minutes, old)
			h.out.delete(minuteKey(old))
		}
	}
}

func (h *history) worthKeeping() bool { return h.unsaved || h.minutes[h.open.Start] != nil }

func (h *history) current() *wire.Minute {
	m := h.open.CloneVT()
	m.Traffic = h.sum.Top(minuteTop)
	return m
}

// add takes a router's counts.
func (h *history) add(t *wire.Traffic) {
	h.sum.Add(t, 1)
	total := traffic.OutcomesOf(t.GetOutcomes())
	h.unsaved = h.unsaved || total.Refused()+total.Unavailable() > 0 || len(t.GetKeys()) > 0
}

// leaderless notes an outage, which no client may have come upon.
func (h *history) leaderless(table string, partitions uint32) {
	h.unsaved = h.unsaved || h.sum.Table(table).Leaderless < partitions
	h.sum.Leaderless(table, partitions)
}

// note adds an event.
func (h *history) note(kind wire.Event_Kind, table, format string, args ...any) {
	alike := 0
	for _, e := range h.open.Events {
		if e.Kind == kind {
			alike++
		}
	}
	if h.unsaved = true; alike == minuteEvents {
		h.omit(wire.OwnerOf(table))
	} else {
		h.open.Events = append(h.open.Events, &wire.Event{Kind: kind, Time: h.date, Table: table, Text: fmt.Sprintf(format, args...)})
	}
}

func (h *history) omit(table string) {
	m := h.open
	m.EventsOmitted++
	if _, counted := m.OmittedByTable[table]; counted || len(m.OmittedByTable) < omittedTop && h.allows(level.OmittedEvents) {
		if m.OmittedByTable == nil {
			m.OmittedByTable = map[string]uint32{}
		}
		m.OmittedByTable[table]++
	}
}

// wantedBy returns whether a request is about a table. The members go by the empty name.
func wantedBy(request *wire.HistoryRequest) func(table string) bool {
	viewer := &wire.AccessKey{Tables: request.Patterns}
	return func(table string) bool {
		if table == "" { // what befell one may explain any table's trouble, but is for those who rule the cluster
			return len(viewer.Tables) == 0
		}
		return (request.Table == "" || table == request.Table) && (len(viewer.Tables) == 0 || viewer.Covers(table))
	}
}

// omittedOf returns how many of a minute's omitted events are wanted, and how many more might be.
func omittedOf(m *wire.Minute, wanted func(table string) bool) (own, unattributed uint32) {
	unattributed = m.EventsOmitted
	for table, n := range m.OmittedByTable {
		if unattributed -= n; wanted(table) {
			own += n
		}
	}
	return own, unattributed
}

func (h *history) describe(request *wire.HistoryRequest) *wire.History {
	minutes := maps.Clone(h.minutes)
	if h.worthKeeping() {
		minutes[h.open.Start] = h.current()
	}
	answer, sum := &wire.History{Sum: &wire.Minute{Start: request.From}, HeededPatterns: true}, new(traffic.Sum)
	wanted, later := wantedBy(request), false
	for _, start := range slices.Sorted(maps.Keys(minutes)) {
		m := minutes[start]
		part, own, unattributed := m.Traffic, m.EventsOmitted, uint32(0)
		if request.Table != "" || len(request.Patterns) > 0 {
			part = traffic.Of(wanted, m.Traffic)
			own, unattributed = omittedOf(m, wanted)
		}
		events := slices.DeleteFunc(slices.Clone(m.Events), func(e *wire.Event) bool { return !wanted(wire.OwnerOf(e.Table)) })
		answer.Minutes = append(answer.Minutes, &wire.MinuteTotals{Start: start, Outcomes: part.GetOutcomes(), Events: uint32(len(events))})
		if request.From < start+60 && start < request.Until {
			sum.Add(part, 1)
			answer.Sum.Events = append(answer.Sum.Events, events...)
			answer.Sum.EventsOmitted += own
			answer.EventsUnattributed += unattributed
		} else if start >= request.Until && !later {
			// If the next thing known is an election, the period may lie in the gap.
			later = true
			if i := slices.IndexFunc(events, func(e *wire.Event) bool { return e.Text == gapEnds }); i >= 0 && events[i].Time == events[0].Time {
				answer.Sum.Events = append(answer.Sum.Events, events[i])
			}
		}
	}
	extra := max(0, len(answer.Sum.Events)-answerEvents)
	answer.Sum.Events, answer.Sum.Traffic = answer.Sum.Events[extra:], sum.Top(answerTop)
	answer.Sum.EventsOmitted += uint32(extra)
	return answer
}
