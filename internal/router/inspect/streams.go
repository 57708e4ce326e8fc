package inspect

import "heatsink/internal/rpc/wire"

// A Stream is all those of one table, enabled or not.
type Stream struct {
	TableName     string
	Bytes         int64  // of their records, on one replica of each partition
	CrowdedNodes  uint32 // whose disks they are filling
	KeepHours     float64
	BehindSeconds *float64 `json:",omitempty"` // of the consumer that is furthest behind, if any has lately read
}

func showStreams(all []*wire.StreamStatus) []Stream {
	shown := []Stream{}
	for _, s := range all {
		stream := Stream{TableName: s.Table, Bytes: s.Bytes, CrowdedNodes: s.CrowdedNodes, KeepHours: float64(s.KeepS) / 3600}
		if s.BehindMs != nil {
			stream.BehindSeconds = new(float64(*s.BehindMs) / 1000)
		}
		shown = append(shown, stream)
	}
	return shown
}
