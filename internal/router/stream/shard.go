// Package stream reads a table's stream out of its partitions' histories (package history). It only decides: its caller
// sends the reads, so the simulation runs the same code as a router.
//
// A stream is a sequence of eras, and each era cuts the hashes into equal shards (shard.go). A shard may span any number of
// partitions, and a [Poll] merges their records up to the least of their clocks. An [Iterator] holds all that the next poll needs,
// so any router can take it, at any time, and without control.
package stream

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/history"
	"heatsink/internal/rpc/wire"
)

// A Shard is one range of hashes, for one era.
type Shard struct {
	Era          uint64
	Ordinal      uint32 // of the era, in its stream
	Index, Count uint32
}

// ShardOf returns the era's shard with an index.
func ShardOf(era *wire.Era, index uint32) Shard { return Shard{era.Id, era.Ordinal, index, era.Shards} }

// Hashes returns those of the items whose records it has.
func (s Shard) Hashes() keyspace.Range { return history.Shard(int(s.Index), int(s.Count)) }

// A sequence number is an era's ordinal, a timestamp and a home, in 40 digits. It never begins with a zero,
// so numbers sort alike as text and by value, and a child's come after its parent's.
const (
	firstOrdinal                               = 1000
	ordinalDigits, timestampDigits, homeDigits = 4, 16, 20
	// LastTimestamp is in the year 2286.
	LastTimestamp = 1e16 - 1
)

// Through returns the position after every record with this timestamp.
func Through(timestampUs uint64) history.Position {
	return history.Position{TimestampUs: timestampUs, Home: math.MaxUint64}
}

// Before returns the position that a record comes right after.
func Before(p history.Position) history.Position {
	switch {
	case p.Home > 0:
		p.Home--
	case p.TimestampUs > 0: // no record has a timestamp of zero
		return Through(p.TimestampUs - 1)
	}
	return p
}

// AppendSequence adds the sequence number of one of the shard's positions.
func (s Shard) AppendSequence(dst []byte, p history.Position) []byte {
	dst = appendDigits(dst, firstOrdinal+uint64(s.Ordinal), ordinalDigits)
	return appendDigits(appendDigits(dst, p.TimestampUs, timestampDigits), p.Home, homeDigits)
}

func appendDigits(dst []byte, n uint64, width int) []byte {
	dst = append(dst, make([]byte, width)...)
	for i := range width {
		dst[len(dst)-1-i], n = byte('0'+n%10), n/10
	}
	return dst
}

// Sequences returns numbers that all of the shard's lie between.
func (s Shard) Sequences() (starting, ending string) {
	hashes := s.Hashes()
	return string(s.AppendSequence(nil, history.Position{Home: hashes.First})),
		string(s.AppendSequence(nil, history.Position{TimestampUs: LastTimestamp, Home: hashes.Last}))
}

// ParseSequence is the inverse of AppendSequence. It fails for another shard's number.
func (s Shard) ParseSequence(number string) (p history.Position, ok bool) {
	rest, ours := strings.CutPrefix(number, strconv.Itoa(firstOrdinal+int(s.Ordinal)))
	if !ours || len(rest) != timestampDigits+homeDigits {
		return p, false
	}
	timestamp, err := strconv.ParseUint(rest[:timestampDigits], 10, 64)
	home, homeErr := strconv.ParseUint(rest[timestampDigits:], 10, 64)
	return history.Position{TimestampUs: timestamp, Home: home}, err == nil && homeErr == nil && s.Hashes().Contains(home)
}

// ShardID names a shard to clients. Some take its middle for a date in milliseconds, and some rely on new shards' sorting last.
func ShardID(era *wire.Era, index uint32) string {
	return fmt.Sprintf("shardId-%020d-%08x", era.BeganMs, index)
}

// Find is the inverse of ShardID. The era is nil if the stream has no such shard.
func Find(s *wire.Stream, id string) (era *wire.Era, index uint32) {
	n, _ := strconv.ParseUint(id[strings.LastIndex(id, "-")+1:], 16, 32)
	for _, era := range s.GetEras() {
		if uint32(n) < era.Shards && ShardID(era, uint32(n)) == id {
			return era, uint32(n)
		}
	}
	return nil, 0
}

// Parent returns the index of the shard, in the era before, that has a shard's hashes.
func Parent(before, era *wire.Era, index uint32) uint32 {
	return uint32(history.ShardOf(ShardOf(era, index).Hashes().First, int(before.Shards)))
}
