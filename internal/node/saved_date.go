package node

import (
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"heatsink/internal/node/store"
	"heatsink/internal/rpc/clusterclock"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/clock"
	"heatsink/internal/sys/mark"
	"heatsink/internal/sys/wait"
)

const (
	savedDateKey   = string(store.Node) + "date"
	savedPassedKey = string(store.Node) + "passed"
	savedClockKey  = string(store.Node) + "clock"
	// saveDateEvery adds to how late items expire after every machine has rebooted.
	saveDateEvery = 15 * time.Second
)

// A savedDate keeps the node's [clock.Memory] on its disk, so that no start has only wall clocks to go by. Its [clock.Passed] and the cluster's clock are saved with it.
type savedDate struct {
	clock.Memory // for the goroutine that reports to control
	passed       clock.Passed
	savedMs      int64
	savedPassed  bool
	cluster      clusterclock.Own
	latest       atomic.Pointer[dateRecords]
	changed      chan struct{}
}

type dateRecords struct{ agreed, passed, cluster []byte }

func thisBoot() clock.Boot { return clock.Boot{ID: mark.BootID(), Uptime: clock.Uptime()} }

// bootAt counts another time namespace as another boot, since its uptime is another.
func bootAt(mono time.Duration) clock.Boot {
	boot := clock.Boot{ID: mark.BootID(), Uptime: clock.UptimeAt(mono)}
	if offsets, _ := os.ReadFile("/proc/self/timens_offsets"); boot.ID != "" {
		boot.ID += string(offsets)
	}
	return boot
}

func (d *savedDate) load(disk store.Reader) {
	d.changed = make(chan struct{}, 1)
	agreed, _ := disk.Get([]byte(savedDateKey))
	passed, _ := disk.Get([]byte(savedPassedKey))
	boot := thisBoot() // first, so that a pause between the two readings makes the date earlier
	now := clock.Now()
	d.Load(now, boot, agreed)
	d.passed.Load(now, boot, passed)
	cluster, _ := disk.Get([]byte(savedClockKey))
	d.cluster.Load(now.Mono, bootAt(now.Mono), cluster)
}

func (d *savedDate) hear(asked, now clock.Instant, date clock.Reading, ack *wire.NodeReportAck) {
	d.Hear(now, ack.GetAgreedMs())
	d.passed.Hear(now, date, ack.GetNodesReachedMs(), ack.GetRoutersReachedMs())
	if ack.GetClock() == nil {
		d.cluster.HearOld(asked, now, ack.GetClusterMs())
	} else if jumped := d.cluster.Hear(asked, now, ack.Clock); jumped != 0 {
		slog.Warn("this machine's monotonic clock had strayed from the other nodes', as after a sleep", "late_by", jumped)
	}
	if ms := d.Ms(now); ms != 0 && (ms-d.savedMs >= saveDateEvery.Milliseconds() || d.passed.Known() != d.savedPassed) || d.cluster.Unsaved(now.Mono) {
		d.savedMs, d.savedPassed = ms, d.passed.Known()
		records := &dateRecords{cluster: d.cluster.Save(now.Mono, bootAt(now.Mono))}
		if boot := thisBoot(); ms != 0 {
			records.agreed, records.passed = d.Save(now, boot), d.passed.Save(now, boot)
		}
		d.latest.Store(records)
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
		for key, value := range map[string][]byte{savedDateKey: latest.agreed, savedPassedKey: latest.passed, savedClockKey: latest.cluster} {
			if value != nil { // or else what was saved before a reboot must stay
				batch.Set([]byte(key), value)
			}
		}
		batch.Commit()
		n.marked.Sync()
	}
}
