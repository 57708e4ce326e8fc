package node

import (
	"sync/atomic"
	"time"

	"heatsink/internal/node/store"
	"heatsink/internal/sys/clock"
	"heatsink/internal/sys/mark"
	"heatsink/internal/sys/wait"
)

const (
	savedDateKey = string(store.Node) + "date"
	// saveDateEvery adds to how late items expire after every machine has rebooted.
	saveDateEvery = 15 * time.Second
)

// A savedDate keeps the node's [clock.Memory] on its disk, so that no start has only wall clocks to go by.
type savedDate struct {
	clock.Memory // for the goroutine that reports to control
	savedMs      int64
	latest       atomic.Pointer[[]byte]
	changed      chan struct{}
}

func thisBoot() clock.Boot { return clock.Boot{ID: mark.BootID(), Uptime: clock.Uptime()} }

func (d *savedDate) load(disk store.Reader) {
	d.changed = make(chan struct{}, 1)
	saved, _ := disk.Get([]byte(savedDateKey))
	boot := thisBoot() // first, so that a pause between the two readings makes the date earlier
	d.Load(clock.Now(), boot, saved)
}

func (d *savedDate) hear(now clock.Instant, agreedMs int64) {
	d.Hear(now, agreedMs)
	if ms := d.Ms(now); ms-d.savedMs >= saveDateEvery.Milliseconds() {
		d.savedMs = ms
		d.latest.Store(new(d.Save(now, thisBoot())))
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
		batch := n.marked.NewBatch()
		batch.Set([]byte(savedDateKey), *n.remembered.latest.Load())
		batch.Commit()
		n.marked.Sync()
	}
}
