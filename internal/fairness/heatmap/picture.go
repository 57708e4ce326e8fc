package heatmap

import (
	"cmp"
	"math"
	"slices"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/heat"
	"heatsink/internal/rpc/wire"
)

// maxSplits is how many of a table's splits a Picture shows.
const maxSplits = 200

// A Picture is a table's traffic on all its nodes. Its fields are named as operators see them in JSON.
type Picture struct {
	ReadBudget, WriteBudget, Ceiling uint64

	Until   int64    // the first second that isn't over: ask since then next time
	Seconds []Second // the ones before it, oldest first
	Keys    []Key    // the most wanted first
	Splits  []Split  // the latest first
	Causes  []Cause  // of the last few seconds' refusals

	// Since each node started: reads that each answered more than one client, and those clients.
	SharedReads, SharedReaders uint64
}

// A Second is the traffic of one.
type Second struct {
	Time                    int64     // since 1970
	Demand, Refused         []float32 // whole units in each band of the hash space, the lowest first
	Reads, Writes           Flow
	Hot, Bystanders, Others Experience
}

// A Flow is what became of one budget, in units. Borrowed is the part of
// Served that was beyond its partition's slice, and Shared the part that needed no read of its own.
// Refused includes what routers shed.
type Flow struct{ Served, Borrowed, Shared, Refused float32 }

// An Experience is what became of a crowd's requests.
type Experience struct {
	Served, Refused float32
	Reads, Writes   Latency
}

// A Latency is that of served requests at their leaders, in milliseconds. Reads are the strong ones.
type Latency struct {
	Count    uint32
	P50, P99 float32
}

// A Key is a busy partition key. Rates are units a second.
type Key struct {
	Name           string // empty if it isn't known
	Hash           string
	Hot            bool
	Demand, Served float32
	// WouldHelp lists the tags that would serve requests which the ceiling has lately refused it.
	WouldHelp []string `json:",omitempty"`
}

// A Split is one step, which left a range in two pieces or more; or a merge, which left it in one.
type Split struct {
	Time                float64 // seconds since 1970
	PartitionID         string  `json:"PartitionId"`
	FirstHash, LastHash string
	Pieces              uint32
	Reason              string
}

// Merge adds up the nodes' answers to a question.
func Merge(q *wire.HeatQuestion, reports []*wire.HeatReport) Picture {
	p := Picture{Until: q.Since, Seconds: []Second{}, Keys: mergeKeys(reports, int(q.Keys)), Splits: mergeSplits(reports), Causes: mergeCauses(reports)}
	if len(reports) == 0 {
		return p
	}
	from, until := int64(math.MaxInt64), int64(math.MaxInt64)
	for _, r := range reports {
		from, until = min(from, r.Until-int64(len(r.Seconds))), min(until, r.Until)
		p.SharedReads, p.SharedReaders = p.SharedReads+r.SharedReads, p.SharedReaders+r.SharedReaders
		if b := r.Budgets; b != nil {
			p.ReadBudget, p.WriteBudget, p.Ceiling = max(p.ReadBudget, b.Read), max(p.WriteBudget, b.Write), max(p.Ceiling, b.Ceiling)
		}
	}
	for second := max(from, until-History); second < until; second++ {
		p.Seconds = append(p.Seconds, mergeSecond(reports, second))
	}
	p.Until = until
	return p
}

func mergeSecond(reports []*wire.HeatReport, second int64) Second {
	s := Second{Time: second, Demand: make([]float32, Bands), Refused: make([]float32, Bands)}
	flows, crowds := [heat.Kinds]*Flow{&s.Reads, &s.Writes}, [Crowds]*Experience{&s.Hot, &s.Bystanders, &s.Others}
	var latency [Crowds][heat.Kinds]histogram
	for _, r := range reports {
		i := len(r.Seconds) - int(r.Until-second)
		if i < 0 {
			continue
		}
		part := r.Seconds[i]
		addSparse(s.Demand, part.Demand)
		addSparse(s.Refused, part.Refused)
		for kind, f := range part.Flows[:min(len(part.Flows), len(flows))] {
			flows[kind].Served += f.Served
			flows[kind].Borrowed += f.Borrowed
			flows[kind].Shared += f.Shared
			flows[kind].Refused += f.Refused
		}
		for crowd, e := range part.Crowds[:min(len(part.Crowds), len(crowds))] {
			crowds[crowd].Served += e.Served
			crowds[crowd].Refused += e.Refused
			addSparse(latency[crowd][heat.Read][:], e.Reads)
			addSparse(latency[crowd][heat.Write][:], e.Writes)
		}
	}
	for crowd, e := range crowds {
		e.Reads, e.Writes = summarize(&latency[crowd][heat.Read]), summarize(&latency[crowd][heat.Write])
	}
	for band := range Bands {
		s.Demand[band], s.Refused[band] = whole(s.Demand[band]), whole(s.Refused[band])
	}
	return s
}

func whole(f float32) float32 { return float32(math.Round(float64(f))) }

func summarize(h *histogram) Latency {
	return Latency{Count: h.count(), P50: h.quantile(0.5), P99: h.quantile(0.99)}
}

// mergeKeys adds up the rates of a key that has changed leaders: they fade on one as they grow on the other.
func mergeKeys(reports []*wire.HeatReport, most int) []Key {
	keys, place := []Key{}, map[uint64]int{}
	for _, r := range reports {
		for _, part := range r.Keys {
			if _, known := place[part.Hash]; !known {
				place[part.Hash], keys = len(keys), append(keys, Key{Hash: keyspace.Format(part.Hash)})
			}
			k := &keys[place[part.Hash]]
			k.Name, k.Hot = cmp.Or(k.Name, part.Name), k.Hot || part.Hot
			k.Demand += part.Demand
			k.Served += part.Served
			if part.SharingWouldHelp {
				k.WouldHelp = append(k.WouldHelp, wire.ShareReadsTag)
			}
			if part.CombiningWouldHelp {
				k.WouldHelp = append(k.WouldHelp, wire.CombineWritesTag)
			}
			slices.Sort(k.WouldHelp)
			k.WouldHelp = slices.Compact(k.WouldHelp)
		}
	}
	slices.SortFunc(keys, func(a, b Key) int { return cmp.Or(cmp.Compare(b.Demand, a.Demand), cmp.Compare(a.Hash, b.Hash)) })
	return keys[:min(len(keys), most)]
}

// mergeSplits dates each split by the first replica to apply it. Another may have been down at the time.
func mergeSplits(reports []*wire.HeatReport) []Split {
	var records []*wire.SplitRecord
	for _, r := range reports {
		records = append(records, r.Splits.GetRecords()...)
	}
	slices.SortFunc(records, func(a, b *wire.SplitRecord) int {
		return cmp.Or(cmp.Compare(a.WallMs, b.WallMs), cmp.Compare(a.Generation, b.Generation), cmp.Compare(a.First, b.First))
	})
	splits, seen := []Split{}, map[[2]uint64]bool{}
	for _, r := range records {
		if id := [2]uint64{r.Partition, r.Generation}; !seen[id] {
			seen[id] = true
			splits = append(splits, Split{
				Time: float64(r.WallMs) / 1000, PartitionID: keyspace.Format(r.Partition),
				FirstHash: keyspace.Format(r.First), LastHash: keyspace.Format(r.Last), Pieces: r.Pieces, Reason: r.Reason,
			})
		}
	}
	slices.Reverse(splits)
	return splits[:min(len(splits), maxSplits)]
}
