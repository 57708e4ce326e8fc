package routing

import "heatsink/internal/rpc/wire"

const (
	// placeBytes is the size of request that takes one place. A larger one takes more.
	placeBytes = 16 << 10
	// places bounds a router's unanswered requests, and so its memory: with
	// a client's connection for each, about a gigabyte.
	places = 32 << 10
	// hotPlaces is how full the router may be for a hot key. A router at full speed has a few
	// hundred places taken, so this is reached only when it or some node is far behind.
	hotPlaces = places / 4
)

// capacity guards the router itself by the rule of every shared limit: hot keys must leave room for others.
type capacity struct{ taken int64 }

func (c *capacity) enter(weight int64, heat float32) bool {
	if c.taken > places || heat > 0 && c.taken > hotPlaces {
		return false
	}
	c.taken += weight
	return true
}

func (c *capacity) leave(weight int64) { c.taken -= weight }

func weigh(req *wire.Request) int64 { return 1 + int64(size(req)/placeBytes) }

// size is about what a request takes on the wire.
func size(req *wire.Request) int { return 48 + len(req.Key) + len(req.Body) + len(req.RequestId) }
