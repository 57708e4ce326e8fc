package partition

import (
	"cmp"
	"math"
	"slices"

	"heatsink/internal/node/store"
	"heatsink/internal/rpc/history"
	"heatsink/internal/rpc/wire"
)

// A row's age is told by the partition's clock, which never leads real time, and not by its timestamp, which is only as right as
// wall clocks were. The state lists a few volumes, each with the time by which its rows were filed. Once that is the retention ago, a
// sweep deletes from each run what is earlier than all the other volumes.
//
// It waits one volume's span more. The shard's other partitions then know that their rows of the same date are past the retention too,
// so a reader can begin after the last record that is gone.
//
// The last row that a run loses leaves a mark: an empty value under its key. So a reader that begins before a
// record which is gone meets a mark, and no other reader does. Each change of the marks takes a timestamp, so that a reader can tell
// whether two partitions' answers lie on the same side of it.
const (
	// Rows outlast their retention by up to two parts in so many. The state is stored after every batch of entries, so it must stay small.
	volumesInRetention = 8
	maxVolumes         = volumesInRetention + 4
)

func retentionMs(st *wire.PartitionState) uint64 {
	const unknown = 7 * 24 * 60 * 60 // an old catalog's settings may have none. This is the longest that an owner can choose
	return 1000 * uint64(cmp.Or(st.Settings.GetHistory().GetKeepS(), unknown))
}

// lifeMs is how long a volume stays after its last row.
func lifeMs(st *wire.PartitionState) uint64 {
	return retentionMs(st) + retentionMs(st)/volumesInRetention
}

// oldThrough returns a timestamp up to which every row is past the retention.
func oldThrough(st *wire.PartitionState, clockMs uint64) uint64 {
	us := st.TimestampUs
	for _, v := range st.History.GetVolumes() {
		if v.LatestMs+retentionMs(st) >= clockMs {
			us = min(us, v.FirstUs-1)
		}
	}
	return us
}

// volumeOfRow returns the volume for a row that is filed now.
func volumeOfRow(st *wire.PartitionState, firstUs uint64) *wire.HistoryVolume {
	h, spanMs := st.History, retentionMs(st)/volumesInRetention
	if n := len(h.Volumes); n == 0 || h.Volumes[n-1].Era != 0 || h.Volumes[n-1].LatestMs/spanMs != st.ClockMs/spanMs {
		boundVolumes(h)
		h.Volumes = append(h.Volumes, &wire.HistoryVolume{FirstUs: firstUs})
	}
	open := h.Volumes[len(h.Volumes)-1]
	open.LatestMs = st.ClockMs
	return open
}

// boundVolumes leaves room for one more, by joining those that are closest in age.
func boundVolumes(h *wire.HistoryState) {
	for len(h.Volumes) >= maxVolumes {
		at := closest(len(h.Volumes), func(i int) uint64 { return h.Volumes[i].LatestMs })
		older, newer := h.Volumes[at], h.Volumes[at+1]
		newer.FirstUs, newer.LastUs, newer.Bytes = min(older.FirstUs, newer.FirstUs), max(older.LastUs, newer.LastUs), older.Bytes+newer.Bytes
		if newer.Era = max(cmp.Or(older.Era, h.Era), cmp.Or(newer.Era, h.Era)); newer.Era == h.Era {
			newer.Era = 0
		}
		h.Volumes = slices.Delete(h.Volumes, at, at+1)
	}
}

// closest takes n rising times, and returns the index of the one that is closest to its successor.
func closest(n int, time func(int) uint64) (at int) {
	for i := range n - 1 {
		if time(i+1)-time(i) < time(at+1)-time(at) {
			at = i
		}
	}
	return at
}

// oldestEraOf returns the first era that may still be read.
func oldestEraOf(st *wire.PartitionState) uint64 {
	return max(st.History.GetOldestEra(), min(st.Settings.GetHistory().GetOldestEra(), eraOf(st)))
}

// untilTrim returns how long it is until some rows may go, if there are any.
func untilTrim(st *wire.PartitionState, clockMs uint64) (ms int64, ok bool) {
	h, keepMs := st.History, retentionMs(st)
	heldMs, oldestEra := heldForShipping(st, clockMs)
	if h != nil && oldestEra > h.OldestEra {
		return 0, true
	}
	// Time that no entry records is lost with the leader. So an idle partition logs a sweep for each volume's worth.
	ms = int64(st.ClockMs + keepMs/volumesInRetention - clockMs)
	for _, v := range h.GetVolumes() {
		if v.LatestMs < heldMs {
			ms = min(ms, int64(v.LatestMs+lifeMs(st)+1-clockMs))
		}
	}
	return ms, len(h.GetVolumes()) > 0
}

func trims(step *wire.TrimStep, h *wire.HistoryState, v *wire.HistoryVolume) bool {
	return v.LatestMs < step.BeforeMs || cmp.Or(v.Era, h.Era) < step.OldestEra
}

// planTrim reads two keys of each run.
func planTrim(disk store.Reader, st *wire.PartitionState, clockMs uint64) *wire.TrimStep {
	h, throughUs := st.History, st.TimestampUs
	heldMs, oldestEra := heldForShipping(st, clockMs)
	step := &wire.TrimStep{BeforeMs: min(clockMs-min(clockMs, lifeMs(st)), heldMs), OldestEra: oldestEra}
	due := step.OldestEra > h.OldestEra
	for _, v := range h.Volumes {
		if trims(step, h, v) {
			due = true
		} else {
			throughUs = min(throughUs, v.FirstUs-1)
		}
	}
	if !due {
		return nil
	}
	var marks []*wire.TrimStep_Run
	for _, r := range runsIn(disk, st.Desc.Table, st.Desc.Range()) {
		if r.era < step.OldestEra {
			step.Runs = append(step.Runs, &wire.TrimStep_Run{Home: r.home, Era: r.era, ThroughUs: math.MaxUint64, Unmarked: true})
			continue
		}
		disk.Scan(r.span(0, throughUs), true, func(key, value []byte) bool {
			_, lastUs := parseRowKey(key)
			if trimmed := (&wire.TrimStep_Run{Home: r.home, Era: r.era, ThroughUs: lastUs, Unmarked: r.era == idsEra}); len(value) > 0 {
				step.Runs = append(step.Runs, trimmed)
			} else if r.era == h.Era {
				marks = append(marks, trimmed)
			}
			return false
		})
	}
	step.Runs = append(step.Runs, needlessMarks(marks, int(max(h.Shards, 1)))...)
	return step
}

// needlessMarks returns all but the latest of each shard, so that the runs of partitions which have been merged away come to an end.
func needlessMarks(marks []*wire.TrimStep_Run, shards int) (needless []*wire.TrimStep_Run) {
	var latest *wire.TrimStep_Run
	for _, m := range marks { // in the order of their homes
		if latest == nil || history.ShardOf(m.Home, shards) != history.ShardOf(latest.Home, shards) {
			latest = m
			continue
		}
		if m.ThroughUs >= latest.ThroughUs {
			latest, m = m, latest
		}
		m.Unmarked, needless = true, append(needless, m)
	}
	return needless
}

// TrimmedSpans returns what a step deletes.
func TrimmedSpans(table uint64, step *wire.TrimStep) (spans []store.Span) {
	for _, trimmed := range step.Runs {
		spans = append(spans, run{table, trimmed.Home, trimmed.Era}.span(0, trimmed.ThroughUs))
	}
	return spans
}

func applyTrim(w store.Writer, st *wire.PartitionState, step *wire.TrimStep) {
	for _, trimmed := range step.Runs {
		r := run{st.Desc.Table, trimmed.Home, trimmed.Era}
		if w.DeleteLongSpan(r.span(0, trimmed.ThroughUs)); !trimmed.Unmarked {
			w.Set(r.key(trimmed.ThroughUs), nil)
			outlive(st, trimmed.ThroughUs)
		}
	}
	h := st.History
	if dropsUnshipped(h, step) {
		BreakWindow(st)
	}
	h.Volumes = slices.DeleteFunc(h.Volumes, func(v *wire.HistoryVolume) bool { return trims(step, h, v) })
	if h.OldestEra = step.OldestEra; len(step.Runs) > 0 {
		stampTrim(st)
	}
}

func stampTrim(st *wire.PartitionState) {
	st.TimestampUs++
	st.History.LastTrimUs = st.TimestampUs
}
