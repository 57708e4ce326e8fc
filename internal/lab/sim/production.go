package sim

import (
	"math"
	"slices"
)

const (
	// productionCeiling is control's default.
	productionCeiling = 10_000
	// serverRate is the requests a second that a game server sends at a surge's peak, as in the tournament's preset sdk.
	serverRate = 900
)

// Clients says who sends a shape's requests.
type Clients string

// The kinds of client.
const (
	Separate Clients = "separate" // each request has a connection of its own, and only hot keys' are retried
	Pooled   Clients = "pooled"   // game servers, with an SDK's pool and its retries
	Unpooled Clients = "unpooled" // the same, but they open as many connections as they need
)

// Send has these clients send a scenario's requests.
func (c Clients) Send(s Scenario) Scenario {
	if c == Pooled || c == Unpooled {
		s.GameServers, s.Unpooled = max(1, int(math.Ceil((s.Traffic.Cold+s.Traffic.Hot)/serverRate))), c == Unpooled
	}
	return s
}

// ShapesAt returns the shapes as production would meet them: at its ceiling, and with the players, the surge and the links
// multiplied until the budget is about so large. The hot keys stay as many. It adds some shapes that only such a budget can bear.
func ShapesAt(budget float64) []Opening {
	opening := func(_ *Scenario, t *Traffic) { t.SurgeAt, t.Duration, t.Packing = 5*second, 11*second, 0 }
	shapes := append(slices.DeleteFunc(Shapes(), func(o Opening) bool { return o.Script != nil }),
		shapeOf("heating300", heatingKeys(300, 20*second)),
		shapeOf("heating600", heatingKeys(600, 20*second)),
	)
	for i := range shapes {
		shapes[i].multiply(budget)
	}
	for _, o := range []Opening{
		shapeOf("opening", preset("packed"), opening),
		shapeOf("opening-twice", preset("twice"), opening),
		shapeOf("opening-crammed", preset("packed"), opening, func(_ *Scenario, t *Traffic) { t.Packing = 1 }),
	} {
		o.multiply(budget)
		o.Partitions = int(math.Ceil(2 * (o.ReadBudget + o.WriteBudget) / productionCeiling)) // as control would make it
		o.Traffic.Packing /= float64(o.Partitions)
		shapes = append(shapes, o)
	}
	return shapes
}

func (s *Scenario) multiply(budget float64) {
	t, used := &s.Traffic, s.WriteBudget
	if t.Writes < 1 {
		used += s.ReadBudget
	}
	k := max(1, math.Round(budget/used))
	t.Cold, t.Crowd, t.Hot, t.Entries = k*t.Cold, k*t.Crowd, k*t.Hot, k*t.Entries
	t.Players, t.SteadyKeys, t.Joiners = int(k)*t.Players, int(k)*t.SteadyKeys, int(k)*t.Joiners
	s.ReadBudget, s.WriteBudget, s.Ceiling = k*s.ReadBudget, k*s.WriteBudget, productionCeiling
	s.NodeLink.Bytes *= k
}
