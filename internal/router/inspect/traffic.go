package inspect

import (
	"cmp"
	"context"
	"strings"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/traffic"
	"heatsink/internal/router/dynamo"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// Outcomes are requests for items, by what routers answered. Each entry of a batch counts as one.
type Outcomes struct {
	Served      float64
	Unavailable float64 // unreachable, busy or unknown
	Busy        float64 // the part of those that met an overload or a full disk
	Refused     float64 // the sum of the next three

	HotKey, PartitionCeiling, TableBudget float64
}

// Traffic lists the tables that are worst off, then the busiest, and the hottest keys.
type Traffic struct {
	Outcomes // of all tables, listed or not
	Tables   []TableTraffic
	Keys     []HotKey
}

// TableTraffic is one table's.
type TableTraffic struct {
	Table string
	Outcomes
	LeaderlessPartitions uint32
}

// Hurting reports whether the table was unavailable, or had requests refused.
func (t TableTraffic) Hurting() bool {
	return t.LeaderlessPartitions > 0 || t.Unavailable+t.Refused > 0
}

// A HotKey is one that its leader ranked as hot. Above a few hundred requests a second, its figures come from a sample.
type HotKey struct {
	Table             string
	Hash              string // only for an admin, since with hashes one could aim keys at a partition
	Name              string // only for a caller who may read
	Requests, Refused float64
}

func showOutcomes(list []float64) Outcomes {
	o := traffic.OutcomesOf(list)
	return Outcomes{
		Served: o[wire.Refusal_NOT_REFUSED], Unavailable: o.Unavailable(), Busy: o[wire.Refusal_BUSY], Refused: o.Refused(),
		HotKey: o[wire.Refusal_HOT_KEY], PartitionCeiling: o[wire.Refusal_PARTITION_CEILING], TableBudget: o[wire.Refusal_TABLE_BUDGET],
	}
}

func showTraffic(t *wire.Traffic, caller *wire.AccessKey) Traffic {
	shown := Traffic{Outcomes: showOutcomes(t.GetOutcomes()), Tables: []TableTraffic{}, Keys: []HotKey{}}
	for _, table := range t.GetTables() {
		shown.Tables = append(shown.Tables, TableTraffic{table.Table, showOutcomes(table.Outcomes), table.Leaderless})
	}
	for _, k := range t.GetKeys() {
		key := HotKey{Table: k.Table, Requests: k.Requests, Refused: k.Refused}
		if caller.Admin {
			key.Hash = keyspace.Format(k.Hash)
		}
		if caller.Read {
			key.Name = k.Name
		}
		shown.Keys = append(shown.Keys, key)
	}
	return shown
}

// A Period is the input of DescribeHistory. Times are in seconds since 1970, and every field may be left out.
type Period struct {
	From, Until int64 // by default the last hour
	OnlyTable   string
}

// History is the answer to DescribeHistory. It goes by whole minutes, and leaves out
// those in which nothing was refused, no key was hot and nothing was done.
// A caller who doesn't rule the cluster sees only the tables that its patterns match.
type History struct {
	From, Until   int64
	Traffic       Traffic // in requests
	Events        []Event // oldest first
	EventsOmitted uint32
	// With OnlyTable: the events that were left out with no record of their table. Any of them may be this one's.
	EventsUnattributed uint32
	Minutes            []Minute // of the whole day, not only of the period
}

// An Event is something that was done, or befell a member.
type Event struct {
	Time        int64
	Kind        string // split, merge, move or member
	Table, Text string
}

// A Minute is a point on the day's timeline.
type Minute struct {
	Start int64
	Outcomes
	Events uint32
}

func (c calls) describeHistory(ctx context.Context, scope dynamo.Scope, in *Period) (any, error) {
	const minute, hour = 60, 60 * 60
	until := cmp.Or(in.Until, c.Clock().Now().Unix()+1)
	from := cmp.Or(in.From, until-hour)
	from, until = from/minute*minute, (until+minute-1)/minute*minute
	if err := mayAskAbout(scope.Caller, in.OnlyTable); err != nil {
		return nil, err
	}
	request := &wire.HistoryRequest{From: from, Until: until, Table: in.OnlyTable}
	if !scope.Caller.RulesCluster() {
		request.Patterns = scope.Caller.Tables
	}
	h, err := c.Control().DescribeHistory(ctx, request)
	if err != nil {
		return nil, err
	} else if !scope.Caller.RulesCluster() && !h.HeededPatterns {
		return nil, needsUpgrade(level.Usage)
	}
	shown := History{
		From: from, Until: until, Traffic: showTraffic(h.Sum.GetTraffic(), scope.Caller),
		Events: []Event{}, EventsOmitted: h.Sum.GetEventsOmitted(), EventsUnattributed: h.EventsUnattributed, Minutes: []Minute{},
	}
	for _, e := range h.Sum.GetEvents() {
		kind := strings.ToLower(e.Kind.String())
		if !scope.Caller.Admin { // it has hashes
			e.Text = kind
		}
		shown.Events = append(shown.Events, Event{e.Time, kind, e.Table, e.Text})
	}
	for _, m := range h.Minutes {
		shown.Minutes = append(shown.Minutes, Minute{m.Start, showOutcomes(m.Outcomes), m.Events})
	}
	return shown, nil
}
