package wire

import (
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
)

// The tags of a table that let a crowd pass the ceiling, if their value is "on". Package controller says why they are off by default.
const (
	ShareReadsTag    = "heatsink:share-reads"
	CombineWritesTag = "heatsink:combine-writes"
)

// The tags that say for how long a table's stream keeps its records, and how many shards the next one is to have.
const (
	StreamHoursTag  = "heatsink:stream-hours"
	StreamShardsTag = "heatsink:stream-shards"
)

// The keys of the tags that a table has until its import ends begin with these. Package importer says what they hold.
const (
	ImportSourceTag = "heatsink:import:"
	ImportRunTag    = "heatsink:import-run:"
	StandbyTag      = "heatsink:standby" // the whole key
)

// The values of StandbyTag, which a table has once it has been copied and verified.
const (
	StandbyReady    = "ready"
	StandbyStale    = "stale"    // it has missed changes since
	StandbyRestored = "restored" // to a time, which may have been during its first copy
)

// ClosedTag makes a table refuse every write, whatever its value. A cutover gives it to the table that is left behind.
const ClosedTag = "heatsink:closed"

// OpeningQuiet is for how long a source must have taken no write when its standby is opened.
const OpeningQuiet = 2 * time.Second

// IsImportTag takes a tag's key.
func IsImportTag(key string) bool {
	return strings.HasPrefix(key, ImportSourceTag) || strings.HasPrefix(key, ImportRunTag) || key == StandbyTag || key == ClosedTag
}

// ImportFence returns what a write must bear to be served by a table whose tags have these keys. That is zero unless the table is closed, or being
// imported. A run bears the fence of the source's tag and its own, so it is shut out as soon as another run adds one.
func ImportFence(keys iter.Seq[string]) uint64 {
	var own []string
	importing := false
	for key := range keys {
		if source := strings.HasPrefix(key, ImportSourceTag) || key == ClosedTag; source || strings.HasPrefix(key, ImportRunTag) {
			own, importing = append(own, key), importing || source
		}
	}
	if !importing {
		return 0
	}
	slices.Sort(own)
	return xxhash.Sum64String(strings.Join(own, "\n")) | 1
}
