package disk

import (
	"bytes"
	"slices"
	"sort"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"heatsink/internal/node/store"
)

// Gaps keep room in the tree's lowest level for the partitions that the node doesn't hold.
//
// Pebble puts an ingested file in the lowest level where no file's bounds reach across it. From the top, compactions would
// write a snapshot several times more, at a pace that no budget sets. So the lowest level's files end where partitions do.
//
// Pebble can itself split a file as it ingests. It then only estimates which separated values each half refers to,
// and could rewrite blob files without end, for garbage that isn't there. See journal/cheaper-repairs.md.
type Gaps struct {
	mu      sync.Mutex
	borders [][]byte           // in order
	filling map[int]store.Span // by job: the compactions into the lowest level
}

// SetBorders takes the spans of the large partitions' items. It changes only where files end.
func (g *Gaps) SetBorders(spans []store.Span) {
	var borders [][]byte
	for _, span := range spans {
		borders = append(borders, span.Start, span.End)
	}
	slices.SortFunc(borders, bytes.Compare)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.borders = borders
}

func (g *Gaps) compactionBegins(info pebble.CompactionInfo) {
	if info.Output.Level != len(pebble.Metrics{}.Levels)-1 {
		return
	}
	var all store.Span
	for _, level := range info.Input {
		for _, t := range level.Tables {
			if all.Start == nil || bytes.Compare(t.Smallest.UserKey, all.Start) < 0 {
				all.Start = t.Smallest.UserKey
			}
			if bytes.Compare(t.Largest.UserKey, all.End) > 0 {
				all.End = t.Largest.UserKey
			}
		}
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.filling == nil {
		g.filling = map[int]store.Span{}
	}
	g.filling[info.JobID] = all
}

func (g *Gaps) compactionEnds(info pebble.CompactionInfo) {
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.filling, info.JobID)
}

// limit returns where a file that begins with the key must end, given where it otherwise would. Nil is no limit.
// Pebble doesn't say which job asks, so now and then a file of another level is cut short too.
func (g *Gaps) limit(key, end []byte) []byte {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, span := range g.filling {
		if span.Contains(key) {
			next := sort.Search(len(g.borders), func(i int) bool { return bytes.Compare(g.borders[i], key) > 0 })
			if next < len(g.borders) {
				return earlierEnd(key, end, g.borders[next])
			}
		}
	}
	return end
}

// earlierEnd returns the border, if it lies between a file's first key and its end.
func earlierEnd(key, end, border []byte) []byte {
	if bytes.Compare(key, border) < 0 && (end == nil || bytes.Compare(border, end) < 0) {
		return border
	}
	return end
}

// hasSnapshot reports whether a compaction reads items as they were ingested: all of one moment, and with their values in the table.
// Unless it is told to write new blob files, it leaves such values where they are, and so does every later one that writes them again.
func hasSnapshot(info pebble.CompactionInfo) bool {
	for _, level := range info.Input {
		for _, t := range level.Tables {
			ingested := t.SmallestSeqNum == t.LargestSeqNum && t.LargestSeqNum != 0 && len(t.GetBlobReferenceFiles()) == 0
			if ingested && t.Size > maxStagedBatch && store.Family(t.Smallest.UserKey[0]) == store.Items {
				return true
			}
		}
	}
	return false
}
