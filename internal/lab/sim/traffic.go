package sim

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"time"
)

// A Class says whose request it is.
type Class uint8

// Every class but Hot is a bystander.
const (
	Cold   Class = iota // a player who sends one request at a time
	Burst               // a player who sends several requests in a row
	Steady              // a key that always sends 2, 5 or 10 a second, beside the hot keys if Beside is set
	Hot
	Neighbour // a player of another table
	Entry     // a player who has an item of its own under a hot key
)

// Traffic is what clients offer, open loop. Rates are requests a second.
type Traffic struct {
	Duration time.Duration
	Writes   float64 // the share of requests that are writes

	Cold       float64 // of cold and bursting players together
	BurstShare float64 // of that
	BurstSize  int     // requests, 10 ms apart
	Returning  float64 // the share of those players' visits that are by one who has come before
	Players    int     // if not zero, every visit is by one of so many
	Patience   int     // further attempts at a bystander's request that fails, though one in four gives up each time
	Crowd      float64 // more cold players, who leave as the surge builds
	SteadyKeys int
	Beside     bool     // the steady keys lie where the hot ones are packed
	ColdUnits  []uint32 // a bystander's item costs one of these; by default 1
	// Joiners are steady keys that begin only at JoinAt, and send JoinRate a second at even intervals.
	Joiners  int
	JoinAt   time.Duration
	JoinRate float64

	SurgeAt, Ramp time.Duration
	SurgeFor      time.Duration // zero: to the end
	Hot           float64
	HotKeys       int
	Skew          float64       // Zipf's exponent; zero for equal heat
	Packing       float64       // hot keys lie in this share of the hash space; zero for all of it
	HotUnits      uint32        // by default 1
	Warm          float64       // requests a second to each hot key before the surge
	WarmShare     float64       // or this share of what each will get
	Churn         time.Duration // each hot key gives way to a new one this often; zero for never
	Entries       float64       // requests a second to other items of the hot keys, each of which comes once
	Retries       int           // further attempts at a hot key's request that is refused
	// If Tick is not zero, each hot key gets an equal part of Hot in one burst this often, with no ramp.
	Tick time.Duration
}

// A Request is one arrival.
type Request struct {
	At    time.Duration
	Hash  uint64
	Table int    // zero, unless it is a neighbour's
	Item  uint32 // its sort key; zero for none
	Units uint32
	Class Class
	Write bool
}

// Arrivals returns the traffic's requests in order of time.
func (t Traffic) Arrivals(seed uint64) []Request {
	g := generator{Traffic: t, random: rand.New(rand.NewPCG(seed, 1))}
	g.poisson(t.Cold*(1-t.BurstShare), 0, t.Duration, func(at time.Duration) { g.add(at, g.player(at), Cold) })
	g.players = nil
	g.poisson(t.Cold*t.BurstShare/float64(max(1, t.BurstSize)), 0, t.Duration, func(at time.Duration) {
		hash := g.player(at)
		for i := range t.BurstSize {
			g.add(at+time.Duration(i)*10*time.Millisecond, hash, Burst)
		}
	})
	g.players = nil
	g.poisson(t.Crowd, 0, t.SurgeAt+t.Ramp, func(at time.Duration) {
		if !g.surging(at) {
			g.add(at, g.player(at), Cold)
		}
	})
	for i := range t.SteadyKeys {
		hash := g.random.Uint64()
		if t.Beside {
			hash = t.pack(hash)
		}
		g.poisson([]float64{2, 5, 10}[i%3], 0, t.Duration, func(at time.Duration) { g.add(at, hash, Steady) })
	}
	if t.Tick > 0 {
		g.ticks()
	} else {
		g.surge()
	}
	for range t.Joiners {
		g.periodic(t.JoinAt, time.Duration(float64(time.Second)/t.JoinRate), t.pack(g.random.Uint64()), 1, Steady)
	}
	slices.SortStableFunc(g.requests, func(a, b Request) int { return cmp.Compare(a.At, b.At) })
	return g.requests
}

type generator struct {
	Traffic
	random   *rand.Rand
	requests []Request
	players  []uint64
}

// player picks who visits. Nobody returns in the first seconds, when there are few to choose from.
func (g *generator) player(at time.Duration) uint64 {
	for len(g.players) < g.Players {
		g.players = append(g.players, g.random.Uint64())
	}
	if g.Players > 0 || at > 3*time.Second && len(g.players) > 0 && g.random.Float64() < g.Returning {
		return g.players[g.random.IntN(len(g.players))]
	}
	g.players = append(g.players, g.random.Uint64())
	return g.players[len(g.players)-1]
}

func (g *generator) surge() {
	hashes, weights, sum := make([]uint64, g.HotKeys), make([]float64, g.HotKeys), 0.0
	for i := range hashes {
		hashes[i] = g.pack(g.random.Uint64())
		sum += math.Pow(float64(i+1), -g.Skew)
		weights[i] = sum
	}
	g.poisson(g.Warm*float64(g.HotKeys), 0, g.SurgeAt, func(at time.Duration) { g.add(at, hashes[g.random.IntN(len(hashes))], Hot) })
	draw := func(at time.Duration) uint64 {
		rank := sort.SearchFloat64s(weights, g.random.Float64()*sum)
		if g.Churn == 0 {
			return hashes[rank]
		}
		era := (at + g.Churn*time.Duration(rank)/time.Duration(len(hashes))) / g.Churn
		return g.pack(rand.NewPCG(hashes[rank], uint64(era)).Uint64())
	}
	g.poisson(g.WarmShare*g.Hot, 0, g.Duration, func(at time.Duration) { g.add(at, draw(at), Hot) })
	end := g.Duration
	if g.SurgeFor > 0 {
		end = g.SurgeAt + g.SurgeFor
	}
	g.poisson(g.Hot*(1-g.WarmShare), g.SurgeAt, end, func(at time.Duration) {
		if g.surging(at) {
			g.add(at, draw(at), Hot)
		}
	})
	g.poisson(g.Entries, 0, g.Duration, func(at time.Duration) { g.add(at, draw(at), Entry) })
}

func (g *generator) ticks() {
	for range g.HotKeys {
		g.periodic(g.SurgeAt, g.Tick, g.pack(g.random.Uint64()), int(math.Round(g.Hot*g.Tick.Seconds()/float64(g.HotKeys))), Hot)
	}
}

// periodic gives a key so many requests, 1 ms apart, in each period from then on.
func (g *generator) periodic(from, period time.Duration, hash uint64, requests int, class Class) {
	for at := from + time.Duration(g.random.Int64N(int64(period))); at < g.Duration; at += period {
		for i := range requests {
			g.add(at+time.Duration(i)*ms, hash, class)
		}
	}
}

// surging draws whether a request belongs to the surge, as more and more do along its ramp.
func (g *generator) surging(at time.Duration) bool {
	return g.random.Float64()*float64(g.Ramp) <= float64(at-g.SurgeAt)
}

// pack moves a hash to where the hot keys lie.
func (t Traffic) pack(hash uint64) uint64 {
	if t.Packing == 0 {
		return hash
	}
	return 1<<63 + uint64(float64(hash)*min(t.Packing, 0.5))
}

// Heated reports whether a hash lies among the hot keys.
func (t Traffic) Heated(hash uint64) bool {
	return t.Packing == 0 || t.pack(0) <= hash && hash <= t.pack(math.MaxUint64)
}

func (g *generator) poisson(rate float64, from, to time.Duration, arrive func(time.Duration)) {
	for at := from; rate > 0; arrive(at) {
		if at += time.Duration(g.random.ExpFloat64() / rate * float64(time.Second)); at >= to {
			return
		}
	}
}

func (g *generator) add(at time.Duration, hash uint64, class Class) {
	r := Request{At: at, Hash: hash, Units: 1, Class: class, Write: g.random.Float64() < g.Writes}
	if class == Hot {
		r.Units = max(1, g.HotUnits)
	} else if len(g.ColdUnits) > 0 {
		r.Units = g.ColdUnits[hash%uint64(len(g.ColdUnits))]
	}
	if class == Entry {
		r.Item = 2 + uint32(len(g.requests))
	} else if class == Hot && g.Entries > 0 {
		r.Item = 1
	}
	if !r.Write { // a unit is four times as large
		r.Units = (r.Units + 3) / 4
	}
	g.requests = append(g.requests, r)
}

// Neighbours are other tables, each with 1/rank of some calm traffic and a budget of four times that. No key comes twice.
type Neighbours struct {
	Tables, Partitions int     // in all
	Rate               float64 // requests a second, in all
}

// shares returns each table's part of the traffic.
func (n Neighbours) shares() []float64 {
	shares, sum := make([]float64, n.Tables), 0.0
	for i := range shares {
		shares[i] = 1 / float64(i+1)
		sum += shares[i]
	}
	for i := range shares {
		shares[i] /= sum
	}
	return shares
}

// arrivals returns their requests, in no order.
func (n Neighbours) arrivals(seed uint64, d time.Duration) []Request {
	const writes = 0.3
	g := generator{random: rand.New(rand.NewPCG(seed, 2))}
	for i, share := range n.shares() {
		g.poisson(share*n.Rate, 0, d, func(at time.Duration) {
			g.requests = append(g.requests, Request{At: at, Table: i + 1, Hash: g.random.Uint64(), Units: 1, Class: Neighbour, Write: g.random.Float64() < writes})
		})
	}
	return g.requests
}
