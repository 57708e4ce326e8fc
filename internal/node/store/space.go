package store

import "math"

// Space is how a store uses its disk, in bytes.
type Space struct {
	Stored int64
	Logs   int64 // the part of that which is replicas' logs
	Room   int64 // free above the reserve. It is negative on a full disk
}

// Size returns what the store could take. Other programs' files make that less.
func (s Space) Size() int64 { return s.Stored + max(0, s.Room) }

// TakesLoads reports whether a restore or an import may add to the store. The last tenth is left to the tables that serve.
// That is also where control begins to move replicas off a disk, so a load that waits gets room if any node has it.
func (s Space) TakesLoads() bool { return s.Room >= s.Size()/10 }

// RoomWithoutLogs returns what Room would be if no replica kept any of its log.
func (s Space) RoomWithoutLogs() int64 { return s.Room + s.Logs }

// BacklogFor returns how much log a partition of a size may keep for a member that is down.
//
// There is no limit until all logs together take a twentieth of the disk, or half of the room that it would have without them.
// That much is then shared out by size. So the logs that go are those whose partitions are cheapest to send instead.
func (s Space) BacklogFor(partitionBytes int64) int64 {
	allowed := min(s.Size()/20, s.RoomWithoutLogs()/2)
	if s.Logs <= allowed || s.Stored <= 0 {
		return math.MaxInt64
	}
	return int64(float64(allowed) * float64(partitionBytes) / float64(s.Stored))
}
