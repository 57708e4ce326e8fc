package backups

import (
	"testing"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

// H1005.
func TestTheExportOfATableThatHasGrownIsCutIntoPartsThatFitAMessage(t *testing.T) {
	const mostBytes = 100_000
	base := &wire.BackupManifest{Segments: []*wire.BackupSegment{{Last: keyspace.All.Last, Items: 5}}}
	var sections []*wire.ShippedSection
	for partitions := 1; partitions < 300; partitions++ {
		for _, hashes := range keyspace.All.Divide(partitions) {
			sections = append(sections, &wire.ShippedSection{First: hashes.First, Last: hashes.Last})
		}
	}
	if parts := exportParts(base, sections[:10], mostBytes); len(parts) != 1 || parts[0][0].Items != 5 {
		t.Errorf("with few changes, the parts are %v", parts)
	}
	var all []*wire.BackupSegment
	for _, part := range exportParts(base, sections, mostBytes) {
		hashes := keyspace.Range{First: part[0].First, Last: part[0].Last}
		if size := sizeOf(overlapping(sections, hashes)); size > mostBytes || len(part) != 1 || len(all) > 0 && hashes.First != all[len(all)-1].Last+1 {
			t.Fatalf("after %d parts comes %v, with a list of %d bytes", len(all), part, size)
		}
		all = append(all, part...)
	}
	if len(gaps(all)) > 0 || len(all) > 200 {
		t.Errorf("%d parts leave out %v", len(all), gaps(all))
	}
}
