package bench

import (
	"fmt"
	"strings"

	"heatsink/internal/lab/report"
)

// The facts of the disk benchmark, named as on its last line.
const (
	loadRate, loadWritten        = "load_mb_s", "load_written"
	overwriteRate, bytesWritten  = "overwrite_mb_s", "written"
	spaceUsed, spaceUnsettled    = "space", "space_unsettled"
	readsForGet, kbForGet        = "reads_per_get", "kb_per_get"
	largeServed, censusTime      = "large_served_per_s", "census_s"
	backupRate, scanRate         = "backup_mb_s", "scan_mb_s"
	refillRate, refillRateLoaded = "refill_mb_s", "refill_loaded_mb_s"
	restartTime, peakMemory      = "restart_s", "node_peak_mib"
	zoneTime, zoneRate           = "zone_s", "zone_mb_s"
	backfillTime, backfillRate   = "backfill_s", "backfill_per_s"
	restoreTime, restoreRate     = "restore_s", "restore_mb_s"
)

// workTime is a fact of a trial whose disturbance takes as long as it needs.
const workTime = "work, s"

// diskRows are those facts in order, with the most or the least that each should be.
var diskRows = []struct {
	fact, about string
	most, least float64
}{
	{fact: loadRate, about: "Loading, MB a second"},
	{fact: loadWritten, about: "Bytes written for each byte, loading"},
	{fact: overwriteRate, about: "Overwriting, MB a second"},
	{fact: bytesWritten, about: "Bytes written for each byte, overwriting", most: 5},
	{fact: spaceUsed, about: "Space, over the items' size", most: 1.6},
	{fact: spaceUnsettled, about: "The same as the overwriting ends, before compactions have caught up"},
	{fact: readsForGet, about: "Blocks read for a GetItem", most: 1.2},
	{fact: kbForGet, about: "KB read from the disk for it"},
	{fact: largeServed, about: "Large writes served, a second"},
	{fact: censusTime, about: "Seconds for a census"},
	{fact: backupRate, about: "Backing up under traffic, MB a second"},
	{fact: backfillTime, about: "Seconds to add an index under traffic"},
	{fact: backfillRate, about: "The same in entries a second"},
	{fact: restoreTime, about: "Seconds to restore a table and its index under traffic"},
	{fact: restoreRate, about: "The same in MB a second"},
	{fact: refillRateLoaded, about: "Refilling a node under traffic, MB a second"},
	{fact: refillRate, about: "The whole refill, MB a second", least: 250},
	{fact: restartTime, about: "Seconds to restart after a kill", most: 5},
	{fact: zoneTime, about: "Seconds to rebuild a lost zone"},
	{fact: zoneRate, about: "The same in MB a second, for each survivor", least: zoneRateTarget},
	{fact: scanRate, about: "Scanning, MB a second"},
	{fact: peakMemory, about: "Most memory that a node held, MiB"},
}

// The most that ordinary requests' p99 should rise by, in a tournament and in anything else.
const storedSurgeLimit, choreLimit = 1.2, 2.0

// repairLimit is a p99, in milliseconds, that is good enough during a repair however quick the calm was.
const repairLimit = 10

func (b *Disk) judge(r *report.Report, trials []*trial) {
	r.Describe("Each node holds %v MB of items of 1 to 4 KB, with a cache of %v MiB and next to none in the kernel. Ordinary traffic is %v requests a second.",
		b.bytesOnNode()/1e6, b.Memory/2, b.Rate)
	r.Table("The disk", "measured")
	for _, row := range diskRows {
		value, measured := trials[0].Facts[row.fact]
		if !measured {
			continue
		}
		r.Row(row.about, value)
		r.Figure(row.fact, value)
		if row.most > 0 {
			r.Check(value <= row.most, fmt.Sprintf("%s: at most %v", row.about, row.most), "%v", value)
		}
		if row.least > 0 {
			r.Check(value >= row.least, fmt.Sprintf("%s: at least %v", row.about, row.least), "%v", value)
		}
	}
	r.Table("Ordinary requests' p99, ms", "reads, calm", "disturbed", "writes, calm", "disturbed", "the worse ratio", "refused")
	var slowest []comparison
	for i, calm := range trials {
		if name, is := strings.CutPrefix(calm.Name, calmBefore); is {
			for _, t := range trials[i+1:] {
				if t.Name == name || name == zonePart && t.Name == outageTrial {
					slowest = append(slowest, b.judgeDisturbance(r, calm, t))
				}
			}
		}
	}
	stageTable(r, "calm", "disturbed", slowest...)
}

func (b *Disk) judgeDisturbance(r *report.Report, calm, disturbed *trial) comparison {
	measured := func(t *trial) samples { return t.of(ordinary).during(window{b.WarmUp, t.Plan.Duration}) }
	name, before, during := disturbed.Name, measured(calm), measured(disturbed)
	refused := checkServed(r, name+": no ordinary request is refused", during)
	if _, timed := disturbed.Facts[workTime]; timed {
		during = during.during(disturbed.working())
		if over := disturbed.working().To - disturbed.Plan.Duration; over > 0 {
			r.Describe("The %v's work outlasted its traffic by %v s.", name, over.Seconds())
		}
	}
	calmReads, reads := before.where(isRead).p99(), during.where(isRead).p99()
	calmWrites, writes := before.where(isWrite).p99(), during.where(isWrite).p99()
	ratio, limit := max(reads/calmReads, writes/calmWrites), choreLimit
	if name == "tournament" {
		limit = storedSurgeLimit
	}
	switch name {
	case outageTrial: // no pace of repairs can change this
	case zonePart, "refill":
		met := reads <= max(limit*calmReads, repairLimit) && writes <= max(limit*calmWrites, repairLimit)
		r.Check(met, fmt.Sprintf("%s: their p99 rises at most %v times, or to %v ms", name, limit, repairLimit), "%v times, to %v ms", ratio, max(reads, writes))
	default:
		r.Check(ratio <= limit, fmt.Sprintf("%s: their p99 rises at most %v times", name, limit), "%v", ratio)
	}
	r.Row(name, calmReads, reads, calmWrites, writes, ratio, refused)
	r.Figure(name+"_calm_read_p99_ms", calmReads)
	r.Figure(name+"_calm_write_p99_ms", calmWrites)
	r.Figure(name+"_read_p99_ms", reads)
	r.Figure(name+"_write_p99_ms", writes)
	r.Figure(name+"_ratio", ratio)
	r.Figure(name+"_refused", refused)
	return comparison{name: name, calm: before, disturbed: during}
}
