package node

import (
	"sync/atomic"
	"time"

	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/clock"
	"heatsink/internal/sys/mark"
	"heatsink/internal/sys/wait"
)

const (
	savedDateKey   = string(store.Node) + "date"
	savedPassedKey = string(store.Node) + "passed"
	// saveDateEvery adds to how late items expire after every machine has rebooted.
	saveDateEvery = 15 * time.Second
)

// A savedDate keeps the node's [clock.Memory] on its disk, so that no start has only wall clocks to go by. Its [clock.Passed] is saved with it.
type savedDate struct {
	clock.Memory // for the goroutine that reports to control
	passed       clock.Passed
	savedMs      int64
	savedPassed  bool
	latest       atomic.Pointer[dateRecords]
	changed      chan struct{}
}

type dateRecords struct{ agreed, passed []byte }

func thisBoot() clock.Boot { return clock.Boot{ID: mark.BootID(), Uptime: clock.Uptime()} }

func (d *savedDate) load(disk store.Reader) {
	d.changed = make(chan struct{}, 1)
	agreed, _ := disk.Get([]byte(savedDateKey))
	passed, _ := disk.Get([]byte(savedPassedKey))
	boot := thisBoot() // first, so that a pause between the two readings makes the date earlier
	now := clock.Now()
	d.Load(now, boot, agreed)
	d.passed.Load(now, boot, passed)
}

func (d *savedDate) hear(now clock.Instant, date clock.Reading, ack *wire.NodeReportAck) {
	d.Hear(now, ack.GetAgreedMs())
	d.passed.Hear(now, date, ack.GetNodesReachedMs(), ack.GetRoutersReachedMs())
	if ms := d.Ms(now); ms != 0 && (ms-d.savedMs >= saveDateEvery.Milliseconds() || d.passed.Known() != d.savedPassed) {
		d.savedMs, d.savedPassed = ms, d.passed.Known()
		boot := thisBoot()
		d.latest.Store(&dateRecords{d.Save(now, boot), d.passed.Save(now, boot)})
		wait.Wake(d.changed)
	}
}

// saveDate has a goroutine of its own, so that no report waits for the disk.
func (n *node) saveDate() {
	for {
		select {
		case <-n.life.Done():
			return
		case <-n.remembered.changed:
		}
		if n.currentConditions().DiskFull() { // an earlier date is as safe
			continue
		}
		batch, latest := n.marked.NewBatch(), n.remembered.latest.Load()
		batch.Set([]byte(savedDateKey), latest.agreed)
		batch.Set([]byte(savedPassedKey), latest.passed)
		batch.Commit()
		n.marked.Sync()
	}
}
