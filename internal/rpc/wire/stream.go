package wire

import "github.com/cespare/xxhash/v2"

// Latest returns the table's newest stream, enabled or not, or nil.
func (s *Streams) Latest() *Stream {
	if n := len(s.GetAll()); n > 0 {
		return s.All[n-1]
	}
	return nil
}

// Enabled returns the stream that takes the table's changes, or is about to, or else nil.
func (s *Streams) Enabled() *Stream {
	if latest := s.Latest(); latest != nil && latest.Status <= Stream_ENABLED {
		return latest
	}
	return nil
}

// Digest changes whenever the streams do. It is zero for a table that has never had one.
func (s *Streams) Digest() uint64 {
	if s == nil {
		return 0
	}
	data, _ := s.MarshalVT() // generated code, which can't fail
	return xxhash.Sum64(data)
}

// LastEra returns the era of the stream's newest shards.
func (s *Stream) LastEra() *Era { return s.Eras[len(s.Eras)-1] }
