package backups

import (
	"slices"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

const (
	// segmentsInPart is about 256 MiB of items. Each part reads all the changes to its partitions, and a failure costs it whole.
	segmentsInPart = 4
	// sectionBytesInCall is nearly all of a message. So only those parts are divided that release 0.5 can't send, and its nodes can write the rest.
	sectionBytesInCall = 62 << 20
)

// exportParts returns the segments of each part. The base is of the export's first time, and the table may have grown since,
// so a part is divided if the list of its changes is too long. A successor must come to the same parts, since it goes by their numbers.
func exportParts(manifest *wire.BackupManifest, sections []*wire.ShippedSection, mostBytes int) (parts [][]*wire.BackupSegment) {
	allFit := sizeOf(sections) <= mostBytes
	for group := range slices.Chunk(manifest.Segments, segmentsInPart) {
		hashes := keyspace.Range{First: group[0].First, Last: group[len(group)-1].Last}
		if allFit || sizeOf(overlapping(sections, hashes)) <= mostBytes {
			parts = append(parts, group)
			continue
		}
		for _, piece := range divide(hashes, overlapping(sections, hashes), mostBytes/4) {
			segments := segmentsOf(manifest, piece, 0)
			for _, segment := range segments {
				segment.Items = wire.Uncounted
			}
			parts = append(parts, segments)
		}
	}
	return parts
}

func sizeOf(sections []*wire.ShippedSection) int { return (&wire.Fold{Sections: sections}).SizeVT() }

// divide halves the hashes until each piece has few enough sections, or until most of those span it, so that halving wouldn't help.
func divide(hashes keyspace.Range, sections []*wire.ShippedSection, mostBytes int) (pieces []keyspace.Range) {
	spanning := 0
	for _, s := range sections {
		if s.First <= hashes.First && hashes.Last <= s.Last {
			spanning++
		}
	}
	if sizeOf(sections) <= mostBytes || spanning > len(sections)*3/4 {
		return []keyspace.Range{hashes}
	}
	middle := hashes.First + (hashes.Last-hashes.First)/2
	for _, half := range []keyspace.Range{{First: hashes.First, Last: middle}, {First: middle + 1, Last: hashes.Last}} {
		pieces = append(pieces, divide(half, overlapping(sections, half), mostBytes)...)
	}
	return pieces
}
