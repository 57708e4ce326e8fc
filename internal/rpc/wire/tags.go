package wire

import "strings"

// The tags of a table that let a crowd pass the ceiling, if their value is "on". Package controller says why they are off by default.
const (
	ShareReadsTag    = "heatsink:share-reads"
	CombineWritesTag = "heatsink:combine-writes"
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
