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
		pressure.auditor = heat.Auditor{}
		return
	}
	var census heat.Census
	for _, p := range led {
		census.AddCold(p.load[kind].demandCold)
	}
	for k := range l.keys.Keys() {
		if _, ok := byHash.Get(k.Hash); ok {
			census.Add(now, k, k.Demand(kind))
		}
	}
	outage := now-l.waiting.backlogAt <= patience || now < l.impairedUntil[kind] || account.Unsaved > 0
	overloaded := account.Excess().Present(now) || census.Unchecked() > account.Terms.Budget
	pressure.auditor.Audit(now, &census, heat.Shortage{Rate: account.Slice, Passing: outage && !overloaded, Lowered: now < pressure.loweredUntil})
}

// auditCeiling sees all that is asked of its limit. So if that fits, something else has emptied the ceiling.
func (p *partition) auditCeiling(now time.Duration, keys *heat.Tracker) {
	if p.pressure.calm(now) || p.ceiling.Level(now) >= heat.HotWatermark {
		p.pressure.auditor = heat.Auditor{}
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
	p.pressure.auditor.Audit(now, &census, heat.Shortage{Rate: ceiling, Passing: !overloaded, Lowered: now < p.pressure.loweredUntil})
}

// noteLowered takes settings that are about to replace the table's.
func (l *live) noteLowered(now time.Duration, s *wire.Settings, led []*partition) {
	for kind, rate := range [heat.Kinds]uint64{s.ReadBudget, s.WriteBudget} {
		if float64(rate) < l.terms[kind].Budget {
			l.pressure[kind].loweredUntil = now + patience
		}
	}
	for _, p := range led {
		if float64(s.Ceiling) < p.ceiling.Rate() {
			p.pressure.loweredUntil = now + patience
		}
	}
}
