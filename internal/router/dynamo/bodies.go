package dynamo

import (
	"sync"

	"heatsink/internal/rpc/wire"
)

// heldPerFree is how many times what it leaves free a key may hold. So one key alone may have seven eighths, and any number leave some.
const heldPerFree = 7

var errBodiesHeld = &refusal{reason: wire.Refusal_BUSY, detail: "This access key has too many large requests under way at this router"}

// bodies shares out, among access keys, the memory of large bodies whose signatures have been checked.
// Those can't be evicted while they wait for the cluster, so whoever holds the most must be refused before it runs out.
type bodies struct {
	mu    sync.Mutex
	held  int64
	byKey map[string]int64
}

// take counts so many bytes against a key, unless it has its share of so much room already.
func (b *bodies) take(key string, bytes, room int64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if free := room - b.held - bytes; b.byKey[key] > heldPerFree*free {
		return false
	}
	b.held += bytes
	b.byKey[key] += bytes
	return true
}

func (b *bodies) release(key string, bytes int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.held -= bytes
	if b.byKey[key] -= bytes; b.byKey[key] == 0 {
		delete(b.byKey, key)
	}
}

// chargeBody counts the call's body against its caller, or refuses the call.
func (c *call) chargeBody() error {
	bytes := c.http.BodyMemory()
	if bytes == 0 || c.charged > 0 {
		return nil
	}
	// The other half is for bodies that wait to be hashed (laneBacklog).
	if !c.server.bodies.take(c.caller.Id, int64(bytes), c.server.http.Limits.Bodies/2) {
		return errBodiesHeld
	}
	c.charged = bytes
	return nil
}

func (c *call) dischargeBody() {
	if c.charged > 0 {
		c.server.bodies.release(c.caller.Id, int64(c.charged))
	}
}
