package wire

// The tags of a table that let a crowd pass the ceiling, if their value is "on". Package controller says why they are off by default.
const (
	ShareReadsTag    = "heatsink:share-reads"
	CombineWritesTag = "heatsink:combine-writes"
)
