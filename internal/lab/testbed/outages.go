package testbed

import (
	"context"
	"sync"
	"time"
)

// An Outage is a time for which a member was out of service, or its link to another was cut.
type Outage struct {
	Of       member
	CutFrom  member // nil unless only that link was out
	From, To time.Time

	refilling bool // its disk has lost something, and it may say that it is ready before it has that back
}

// An outageLog is safe for concurrent use.
type outageLog struct {
	mu  sync.Mutex
	all []*Outage
}

// begin ends a member's last outage, if that is still open, as the next one takes over.
func (l *outageLog) begin(of, cutFrom member) {
	l.end(func(o *Outage) bool { return o.Of == of && o.CutFrom == cutFrom && !o.refilling })
	l.mu.Lock()
	defer l.mu.Unlock()
	l.all = append(l.all, &Outage{Of: of, CutFrom: cutFrom, From: time.Now()})
}

func (l *outageLog) beginRefill(of member) (over func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	refill := &Outage{Of: of, From: time.Now(), refilling: true}
	l.all = append(l.all, refill)
	return func() { l.end(func(o *Outage) bool { return o == refill }) }
}

func (l *outageLog) end(chosen func(*Outage) bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, o := range l.all {
		if o.To.IsZero() && chosen(o) {
			o.To = time.Now()
		}
	}
}

func (l *outageLog) endCuts() { l.end(func(o *Outage) bool { return o.CutFrom != nil }) }

// endOnceReady doesn't wait. A member that has been started may have to recover first, and counts as out until it has.
func (l *outageLog) endOnceReady(m member) {
	undone := time.Now()
	go func() {
		if m.WaitReady(context.Background()) == nil { // it returns when the member's run ends, at the latest
			l.end(func(o *Outage) bool { return o.Of == m && o.CutFrom == nil && !o.refilling && o.From.Before(undone) })
		}
	}()
}

func (l *outageLog) list() []Outage {
	l.mu.Lock()
	defer l.mu.Unlock()
	list := make([]Outage, len(l.all))
	for i, o := range l.all {
		list[i] = *o
		if o.To.IsZero() {
			list[i].To = time.Now()
		}
	}
	return list
}
