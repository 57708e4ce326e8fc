package dynamo

import (
	"sync/atomic"
	"time"

	"heatsink/internal/fairness/queue"
	"heatsink/internal/router/lane"
)

const (
	// So many large batches are on their way at a time, each for at most entryTime for each of its entries.
	batchesAtOnce = 4
	entryTime     = 50 * time.Microsecond
	// Batches are paced for about so long after a call for one item.
	companyLasts = time.Second
)

// A pacer has large batches give way to calls for one item.
//
// A router can decode entries much faster than nodes serve them. The excess would wait in the streams' sockets, where no other request
// can pass it, so it waits here. That can halve the batches' throughput, and so isn't done while they have the router to themselves.
type pacer struct {
	places  *lane.Lane
	company atomic.Pointer[time.Time] // about when the last call for one item came
}

func newPacer() *pacer { return &pacer{places: lane.New(batchesAtOnce, 0)} }

func (p *pacer) sinceCompany(now time.Time) time.Duration {
	if last := p.company.Load(); last != nil {
		return now.Sub(*last)
	}
	return companyLasts
}

// noteCompany takes a call for one item. It seldom writes, since every core calls it.
func (p *pacer) noteCompany(now time.Time) {
	if p.sinceCompany(now) > companyLasts/10 {
		p.company.Store(new(now))
	}
}

// pace waits for a large batch's turn to be sent. Call answered once all of it has been.
// A batch soon gives up its place, since it may be waiting for tokens or a leader, and none is refused for want of one.
func (p *pacer) pace(flow queue.Flow, entries int) (answered func()) {
	now := time.Now()
	if p.sinceCompany(now) >= companyLasts || !p.places.Enter(queue.Request{Flow: flow, Cost: int64(entries)}, now.Add(laneWait)) {
		return func() {}
	}
	overdue := time.AfterFunc(time.Duration(entries)*entryTime, p.places.Leave)
	return func() {
		if overdue.Stop() {
			p.places.Leave()
		}
	}
}
