package client

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
	"heatsink/internal/sys/wait"
)

const (
	// maxBacklog bounds the slots that wait for control, in bytes. That is 25 minutes of a router that serves 30,000 tables in every slot.
	maxBacklog = 64 << 20
	// slotOverhead is about what an empty one takes.
	slotOverhead = 150
	// maxUsageReport bounds a report, but for its first slot.
	maxUsageReport = 1 << 20
	// UsageSpread is the most that a router waits before it reports a slot, since all of them end theirs together.
	UsageSpread = 2 * time.Second
	// usageFarewell is how long a stop waits for its last slots to be saved.
	usageFarewell = time.Second
)

// A Backlog holds a router's slots until control has saved them. It is safe for concurrent use.
type Backlog struct {
	mu           sync.Mutex
	run          uint64
	address      string
	beganMs      int64
	slots        [][]byte // encoded, which takes a third of the memory
	oldest, next uint64   // the number of the first of those, and of the first that control wants
	bytes        int
	ended        bool
}

// NewBacklog begins a run.
func NewBacklog(address string, began time.Time) *Backlog {
	return &Backlog{run: rand.Uint64(), address: address, beganMs: began.UnixMilli()}
}

// Add takes the next slot. If there is no room it drops the oldest, which control notices by their numbers.
func (b *Backlog) Add(slot *wire.UsageSlot, last bool) {
	encoded, _ := slot.MarshalVT() // generated code, which can't fail
	b.mu.Lock()
	defer b.mu.Unlock()
	b.slots, b.bytes, b.ended = append(b.slots, encoded), b.bytes+len(encoded)+slotOverhead, last
	for b.bytes > maxBacklog {
		b.drop()
	}
}

func (b *Backlog) drop() {
	b.bytes -= len(b.slots[0]) + slotOverhead
	b.slots[0], b.slots = nil, b.slots[1:]
	b.oldest++
}

func decodeSlot(encoded []byte) *wire.UsageSlot {
	slot := new(wire.UsageSlot)
	_ = slot.UnmarshalVT(encoded) // Add encoded it
	return slot
}

// Report returns what control wants next.
func (b *Backlog) Report() *wire.UsageReport {
	b.mu.Lock()
	defer b.mu.Unlock()
	report := &wire.UsageReport{Run: b.run, Address: b.address, BeganMs: b.beganMs, Oldest: b.oldest, First: max(b.next, b.oldest)}
	size := 0
	for _, encoded := range b.slots[report.First-b.oldest:] {
		if report.More = size >= maxUsageReport; report.More {
			break
		}
		report.Slots, size = append(report.Slots, decodeSlot(encoded)), size+len(encoded)+slotOverhead
	}
	report.Last = b.ended && !report.More
	return report
}

// Hear takes control's answer, and reports whether control has every slot.
func (b *Backlog) Hear(ack *wire.UsageReportAck) (caughtUp bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for len(b.slots) > 0 && b.oldest < ack.Saved && decodeSlot(b.slots[0]).UntilMs <= ack.SettledMs {
		b.drop()
	}
	end := b.oldest + uint64(len(b.slots))
	b.next = min(ack.Next, end)
	return b.next == end
}

// A UsageReporter tells control what a router's clients have consumed.
type UsageReporter struct {
	Address string
	Level   *level.Gate
	Date    func() time.Time       // the cluster's
	Take    func() *wire.UsageSlot // since it was last called
}

// Run reports until ctx ends, and then hands in the rest.
func (r UsageReporter) Run(ctx context.Context, control wire.ControlClient) {
	backlog, cut := NewBacklog(r.Address, r.Date()), make(chan struct{}, 1)
	var cutting sync.WaitGroup
	cutting.Go(func() {
		for since, last := time.Now(), false; !last; wait.Wake(cut) {
			last = !wait.For(ctx, wire.UsageSlotSpan-time.Duration(r.Date().UnixNano())%wire.UsageSlotSpan)
			slot := r.Take()
			slot.UntilMs = r.Date().UnixMilli()
			slot.FromMs, since = slot.UntilMs-time.Since(since).Milliseconds(), time.Now() // the date may have been corrected meanwhile
			backlog.Add(slot, last)
		}
	})
	for ctx.Err() == nil {
		r.catchUp(ctx, control, backlog) // the first time with no slot, so that this run is missed if it dies
		select {
		case <-cut:
			wait.For(ctx, rand.N(UsageSpread))
		case <-ctx.Done():
		}
	}
	cutting.Wait()
	if r.Level.Allows(level.Usage) {
		farewell, cancel := context.WithTimeout(context.WithoutCancel(ctx), usageFarewell)
		defer cancel()
		r.catchUp(farewell, control, backlog)
	}
}

// catchUp reports until control has every slot, or ctx ends.
func (r UsageReporter) catchUp(ctx context.Context, control wire.ControlClient, backlog *Backlog) {
	select {
	case <-r.Level.Reached(level.Usage):
	case <-ctx.Done():
	}
	for ctx.Err() == nil {
		report := backlog.Report()
		call, cancel := context.WithTimeout(ctx, reportTimeout)
		ack, err := control.ReportUsage(call, report)
		cancel()
		if err == nil && backlog.Hear(ack) {
			return
		}
		if err != nil || ack.Next == report.First { // control is waiting for other routers, or for its disks
			wait.For(ctx, ReportEvery)
		}
	}
}
