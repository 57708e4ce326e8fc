package admission

import (
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/heat"
	"heatsink/internal/rpc/wire"
)

// auditBaselines sees to it that baselines excuse no more than each limit has room for.
func (l *live) auditBaselines(now time.Duration, led []*partition, byHash *keyspace.Map[*partition]) {
	for kind := range heat.Kinds {
		l.auditBudget(now, kind, led, byHash)
	}
	for _, p := range led {
		p.auditCeiling(now, &l.keys)
	}
}

// auditBudget holds this node's keys to its slice. If the table's keys don't fit the budget, some node's don't fit its slice, so no message is needed.
func (l *live) auditBudget(now time.Duration, kind heat.Kind, led []*partition, byHash *keyspace.Map[*partition]) {
	account, pressure := &l.accounts[kind], &l.pressure[kind]
	if pressure.calm(now) || account.Level(now) >= heat.HotWatermark {
		pressure.endAudits(now)
		return
	}
	var census heat.Census
	var demand, cost float64
	for _, p := range led {
		load := &p.load[kind]
		census.AddCold(load.demandCold)
		demand, cost = demand+load.demand, cost+load.demand*load.price()
	}
	buys := 1.0 // the census's units for each token
	if cost > 0 {
		buys = demand / cost
	}
	for k := range l.keys.Keys() {
		if _, ok := byHash.Get(k.Hash); ok {
			census.Add(now, k, k.Demand(kind))
		}
	}
	outage := now-l.waiting.backlogAt <= patience || now < l.impairedUntil[kind] || account.Unsaved > 0
	overloaded := account.Excess().Present(now) || census.Unchecked() > buys*account.Terms.Budget
	pressure.auditor.Audit(now, &census, heat.Shortage{Rate: buys * account.Slice, Passing: outage && !overloaded, Lowered: pressure.lowered != 0})
}

// auditCeiling sees all that is asked of its limit. So if that fits, something else has emptied the ceiling.
func (p *partition) auditCeiling(now time.Duration, keys *heat.Tracker) {
	if p.pressure.calm(now) || p.ceiling.Level(now) >= heat.HotWatermark {
		p.pressure.endAudits(now)
		return
	}
	var census heat.Census
	census.AddCold(p.load[heat.Read].demandCold + p.load[heat.Write].demandCold)
	for k := range keys.Keys() {
		if p.desc.Range().Contains(k.Hash) {
			census.Add(now, k, k.Demand(heat.Read)+k.Demand(heat.Write))
		}
	}
	ceiling := p.ceiling.Rate()
	overloaded := p.ceiling.Excess().Present(now) || census.Unchecked() > ceiling
	p.pressure.auditor.Audit(now, &census, heat.Shortage{Rate: ceiling, Passing: !overloaded, Lowered: p.pressure.lowered != 0})
}

// endAudits takes the news that the limit has room. A cut in its rate is forgotten once it has since been calm for a while.
func (p *pressure) endAudits(now time.Duration) {
	p.auditor = heat.Auditor{}
	if now-max(p.lowered, p.felt, p.refused) > patience {
		p.lowered = 0
	}
}

// noteLowered takes settings that are about to replace the table's.
func (l *live) noteLowered(now time.Duration, s *wire.Settings, led []*partition) {
	for kind, rate := range [heat.Kinds]uint64{s.ReadBudget, s.WriteBudget} {
		if float64(rate) < l.terms[kind].Budget {
			l.pressure[kind].lowered = now
		}
	}
	for _, p := range led {
		if float64(s.Ceiling) < p.ceiling.Rate() {
			p.pressure.lowered = now
		}
	}
}
