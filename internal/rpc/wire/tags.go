package wire

import "strings"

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
)

// IsImportTag takes a tag's key.
func IsImportTag(key string) bool {
	return strings.HasPrefix(key, ImportSourceTag) || strings.HasPrefix(key, ImportRunTag)
}
