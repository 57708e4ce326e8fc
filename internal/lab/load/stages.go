package load

import (
	"bytes"
	"math"
	"slices"
	"strconv"
	"time"
)

// A Stage is a place where a request spends time.
type Stage int

// The stages. Those from Router to Execute are named by the Server-Timing header, and known only for protected streams.
const (
	Pool Stage = iota // waiting for one of its game server's connections
	Router
	Network
	Queue
	Tokens
	Disk
	Log
	Execute

	// These two follow from the rest, and aren't stored.
	Generator // its lag
	Socket    // what is left: from the generator's write to the router's handler, and back
	Stages
)

var stageNames = [Stages]string{"pool", "router", "network", "queue", "tokens", "disk", "log", "execute", "generator", "socket"}

func (s Stage) String() string { return stageNames[s] }

// Spent holds the time in each stage as the upper half of a float32, which is right to 1% and keeps a Sample small.
type Spent [Generator]uint16

// Set notes the time in a stage.
func (s *Spent) Set(stage Stage, d time.Duration) {
	s[stage] = uint16(math.Float32bits(float32(d)) >> 16)
}

// readServerTiming takes the stages that it knows from a header such as "router;dur=0.02, log;dur=1.3".
func (s *Spent) readServerTiming(header []byte) {
	for metric := range bytes.SplitSeq(header, []byte(", ")) {
		name, value, _ := bytes.Cut(metric, []byte(";dur="))
		if stage := slices.Index(stageNames[:Generator], string(name)); stage >= 0 {
			ms, _ := strconv.ParseFloat(string(value), 64) // what can't be read is left to Socket
			s.Set(Stage(stage), time.Duration(ms*float64(time.Millisecond)))
		}
	}
}

// In returns the time that the attempt spent in a stage. The stages add up to its latency.
func (s *Sample) In(stage Stage) time.Duration {
	switch stage {
	case Generator:
		return s.Lag()
	case Socket:
		rest := s.Latency()
		for known := range Socket {
			rest -= s.In(known)
		}
		return rest
	}
	return time.Duration(math.Float32frombits(uint32(s.Spent[stage]) << 16))
}
