package heat

import "math"

// A player's large batch can't be told from the first of a flood, so it makes no key hot (see visits.add).
// But what speaks against a quiet key fades, and a flood's waiting items would then come before players who have just returned.
// So while such batches are much of the demand, their size keeps them behind those who ask for little.

const (
	// It is judged over batchSample requests, of which fullBatch may be one player's.
	batchSample, fullBatch = 512, 100
)

// batchiness is how many of the latest requests were items of large batches.
type batchiness float64

func (b *batchiness) observe(o Offer) {
	*b -= *b / batchSample
	if o.Batch > burstRequests {
		*b++
	}
}

// weight is zero for a batch or so, which beside a surge of single requests is most likely a bystander's. It is one for two.
func (b batchiness) weight() float64 { return min(max(0, 2*float64(b)/fullBatch-3), 1) }

// InBatch returns the class of a request whose call asks so many items of its key.
// Its Rank stays, or players whose batches nearly fill a limit would lose their wait sooner.
func (t *Tracker) InBatch(c Class, items uint32) Class {
	if items <= burstRequests {
		return c
	}
	mark := t.batches.weight() * surplusMark * math.Log(float64(min(items, fullBatch))/batchRequests)
	c.Ceiling, c.Budget = max(c.Ceiling, mark), max(c.Budget, mark)
	return c
}
