package controller

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

const (
	defaultStreamHours, maxStreamHours = 24, 168
	// keptForShipping is the retention of rows that no stream reads. Any that aren't shipped stay longer. Partitions trim eight times in a retention.
	keptForShipping = 16 * time.Minute
	// maxStreams bounds a table's record, which each of its partitions logs. Disabled streams count until their records are too old.
	maxStreams = 100
	// reviewStreamsEvery paces a look at every partition of the tables that have streams.
	reviewStreamsEvery = 2 * time.Second
)

// streams begins and forgets the eras of tables' streams. An era is named by the version of the first record that has it, so
// eras rise as versions do, across old catalogs too. All else is in the table's description, from which any successor carries on.
type streams struct {
	kept       map[*table]struct{} // that may have any
	nextReview time.Duration

	policy    Policy
	date      func() int64
	uptime    *uptime
	levels    *Levels
	tables    *tableSet
	lifecycle *lifecycle
}

func keptFor(meta *wire.Table) time.Duration {
	hours, _ := strconv.Atoi(meta.Tags[wire.StreamHoursTag])
	return time.Duration(cmp.Or(hours, defaultStreamHours)) * time.Hour
}

// imagesFor has the views that can do with fewer than both. An old image is kept as a patch to the new.
var imagesFor = map[wire.Stream_View]wire.Images{wire.Stream_KEYS_ONLY: wire.Images_NO_IMAGES, wire.Stream_NEW_IMAGE: wire.Images_ONLY_NEW_IMAGES}

// historySettings returns what the table's partitions must know of its streams, and of its recovery.
func historySettings(meta *wire.Table) *wire.HistorySettings {
	s := meta.Streams
	if s.GetEra() == 0 { // a creator's wish for a stream has none
		if s = nil; meta.RecoveryDays == nil {
			return nil
		}
	}
	era := max(s.GetEra(), 1) // a stream that comes later has a higher one
	settings := &wire.HistorySettings{Era: era, OldestEra: era, KeepS: uint32(keptForShipping.Seconds()), Shipped: meta.GetRecoveryDays() > 0}
	if len(s.GetAll()) > 0 {
		settings.OldestEra, settings.KeepS = s.All[0].Eras[0].Id, uint32(keptFor(meta).Seconds())
	}
	if enabled := s.Enabled(); enabled != nil {
		settings.Shards, settings.Images = enabled.LastEra().Shards, imagesFor[enabled.View]
	}
	return settings
}

// consider is for a table whose streams may have changed.
func (ss *streams) consider(t *table) {
	if t.Table.Streams != nil {
		ss.kept[t] = struct{}{}
	}
}

// require covers the tags too, since control of release 0.4 would reject every later change to a table that has one.
func (ss *streams) require(now time.Duration, meta *wire.Table, enabling bool) error {
	if enabling || meta.Tags[wire.StreamHoursTag] != "" || meta.Tags[wire.StreamShardsTag] != "" {
		return ss.levels.Require(now, level.History)
	}
	return nil
}

// conceive begins the stream that a new table's creator has asked for, if any.
func (ss *streams) conceive(now time.Duration, meta *wire.Table) error {
	asked := meta.Streams.Latest()
	meta.Streams = nil
	err := ss.require(now, meta, asked != nil)
	if err == nil && asked != nil {
		ss.enable(&table{TableRecord: new(wire.TableRecord)}, meta, asked.View)
	}
	return err
}

// apply puts a change, if there is one, into a table's next description.
func (ss *streams) apply(now time.Duration, change *wire.StreamChange, t *table, meta *wire.Table) error {
	if err := ss.require(now, meta, change.GetEnable()); err != nil || change == nil {
		return err
	}
	switch enabled := meta.Streams.Enabled(); {
	case change.Enable && enabled != nil:
		return invalid("Table already has an enabled stream: TableName: %s", meta.Name)
	case change.Enable && meta.Streams.Latest().GetStatus() == wire.Stream_DISABLING: // or a partition might skip to the new one, with a transaction that belongs in the old
		return status.Errorf(codes.FailedPrecondition, "Attempt to change a resource which is still in use: the last stream of table %s is still being disabled", meta.Name)
	case change.Enable && len(meta.Streams.GetAll()) >= maxStreams:
		return status.Errorf(codes.ResourceExhausted, "a table may have at most %d streams, and a disabled one counts for as long as its records are kept", maxStreams)
	case change.Enable:
		ss.enable(t, meta, change.View)
	case enabled == nil:
		return invalid("Table has no stream to disable: TableName: %s", meta.Name)
	default:
		enabled.Status, meta.Streams.Era = wire.Stream_DISABLING, ss.lifecycle.nextVersion(t.Settings)
	}
	return nil
}

// restore gives a table that has been loaded a new stream, if the table that was backed up had one enabled.
func (ss *streams) restore(t *table, meta, was *wire.Table) {
	if enabled := was.Streams.Enabled(); enabled != nil {
		ss.enable(t, meta, enabled.View)
		ss.kept[t] = struct{}{}
	}
}

func (ss *streams) enable(t *table, meta *wire.Table, view wire.Stream_View) {
	fixed, _ := strconv.Atoi(meta.Tags[wire.StreamShardsTag])
	meta.Streams = cmp.Or(meta.Streams, new(wire.Streams))
	era := ss.nextEra(t, meta, cmp.Or(uint32(fixed), ss.shardsWanted(t, meta)))
	meta.Streams.All = append(meta.Streams.All, &wire.Stream{View: view, CreatedMs: era.BeganMs, FixedShards: fixed > 0, Eras: []*wire.Era{era}})
}

// shardsWanted leaves out the partitions that heat has made. They come and go, and every change of shards is work for consumers.
func (ss *streams) shardsWanted(t *table, meta *wire.Table) uint32 {
	var bytes int64
	for p := range t.all() {
		bytes += max(p.bytes, 0)
	}
	return uint32(min(max(ss.policy.calledFor(meta), 1+uint64(bytes)/ss.policy.SplitBytes), MaxPartitions))
}

// nextEra returns the era that the table's next record begins.
func (ss *streams) nextEra(t *table, meta *wire.Table, shards uint32) *wire.Era {
	era := &wire.Era{Id: ss.lifecycle.nextVersion(t.Settings), Shards: shards, BeganMs: ss.date()}
	if latest := meta.Streams.Latest(); latest != nil {
		era.BeganMs = max(era.BeganMs, latest.LastEra().BeganMs+1)
	}
	meta.Streams.Era = era.Id
	return era
}

// reshard closes every shard of the table's enabled stream, and gives each so many children.
func (ss *streams) reshard(t *table, children uint32) {
	meta := t.Table.CloneVT()
	stream := meta.Streams.Enabled()
	era := ss.nextEra(t, meta, children*stream.LastEra().Shards)
	era.Ordinal = stream.LastEra().Ordinal + 1
	stream.Eras = append(stream.Eras, era)
	ss.lifecycle.revise(t, meta)
}

// breakOff comes before a partition is salvaged. Its clock may fall, and consumers who had read past it would miss its next records.
func (ss *streams) breakOff(t *table) {
	if t.Table.Streams.Enabled() != nil {
		ss.reshard(t, 1)
	}
}

// arrived is for a table whose partitions have all logged its latest era. Its description is the lifecycle's own copy.
func (ss *streams) arrived(now time.Duration, t *table) {
	for _, stream := range t.Table.Streams.All {
		switch stream.Status {
		case wire.Stream_ENABLING:
			stream.Status = wire.Stream_ENABLED
		case wire.Stream_DISABLING:
			stream.Status = wire.Stream_DISABLED
		}
		for _, era := range stream.Eras {
			if era.Id != t.Table.Streams.Era && era.EndedStampMs == 0 {
				era.EndedStampMs = max(ss.uptime.stamp(now), 1)
			}
		}
	}
	ss.tables.announce(t)
}

// review doubles the shards of tables that have grown, and forgets the eras whose records are all too old.
func (ss *streams) review(now time.Duration) {
	if now < ss.nextReview {
		return
	}
	ss.nextReview = now + reviewStreamsEvery
	for _, t := range inOrder(maps.Keys(ss.kept)) {
		switch enabled := t.Table.Streams.Enabled(); {
		case !ss.tables.holds(t) || t.Table.Streams.Latest() == nil:
			delete(ss.kept, t)
		case t.Table.Status != wire.Table_ACTIVE || !t.current():
		case enabled != nil && !enabled.FixedShards && ss.shardsWanted(t, t.Table) >= 2*enabled.LastEra().Shards:
			ss.reshard(t, 2)
		default:
			ss.age(now, t)
		}
	}
}

// age forgets a table's oldest era once its time is up. That goes by uptime, so no jump of the clocks can hasten it.
func (ss *streams) age(now time.Duration, t *table) {
	ended := t.Table.Streams.All[0].Eras[0].EndedStampMs
	since := ss.uptime.since(now, ended)
	if ended == 0 || since >= 0 && since < keptFor(t.Table) {
		return
	}
	meta := t.Table.CloneVT()
	switch oldest := meta.Streams.All[0]; {
	case since < 0: // uptime has gone back, as it does with an old catalog
		oldest.Eras[0].EndedStampMs = max(ss.uptime.stamp(now), 1)
	case len(oldest.Eras) > 1:
		oldest.Eras = slices.Delete(oldest.Eras, 0, 1)
	default:
		meta.Streams.All = slices.Delete(meta.Streams.All, 0, 1)
	}
	ss.lifecycle.revise(t, meta)
}
