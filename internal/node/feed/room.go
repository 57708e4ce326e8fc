package feed

import "sync/atomic"

const (
	// Whatever holds an index up, it may fall behind by its room. Beyond that, only its partitions that keep up are fed, and beyond twice that, none.
	// Its room is roomBytes, or a quarter of what the node's other indexes have left of sharedBytes, if that is less.
	roomBytes, sharedBytes = 32 << 20, 192 << 20
	leastRoomBytes         = 128 << 10
	// Until their changes are late, a table's indexes have promptBytes of room between them, whatever others hold. So those
	// that lag cost only their own writers. Even a twentieth of it holds the largest item.
	promptBytes = 8 << 20
	// Enough indexes can add up to any amount even so. At nodeBytes, no write may add to any of them.
	nodeBytes = 512 << 20
	// From half of that on, an index may hold only one part in lastParts of what is left, or lastBytes. So those that hold most are stopped first.
	lastParts, lastBytes = 64, 2 << 10
)

// A Room is the memory of all the changes that wait on one node. Its shards share it. The zero Room is empty.
type Room struct{ taken atomic.Int64 }

// of returns the room of an index for which so many bytes are waiting.
func (r *Room) of(waiting int) int {
	others := int(r.taken.Load()) - waiting
	return min(roomBytes, max(leastRoomBytes, (sharedBytes-others)/4))
}

// scarce reports whether the node's room is running out, and if so the most that one index may hold.
func (r *Room) scarce() (most int, is bool) {
	left := nodeBytes - int(r.taken.Load())
	return max(left/lastParts, lastBytes), left <= nodeBytes/2
}

func (r *Room) exhausted() bool { return r.taken.Load() >= nodeBytes }
