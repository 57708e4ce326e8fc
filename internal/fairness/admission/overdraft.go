package admission

import (
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/heat"
	"heatsink/internal/rpc/wire"
)

// auditBaselines sees to it that baselines excuse no more than each limit has room for.
func (l *live) auditBaselines(now time.Duration, t *Table) {
	for kind := range heat.Kinds {
		if l.pressure[kind].isShort(now, l.accounts[kind].Level) {
			l.auditBudget(now, kind, t)
		}
	}
	for _, p := range t.led {
		if p.pressure.isShort(now, p.ceiling.Level) {
			p.auditCeiling(now, t)
		}
	}
}

// auditBudget holds this node's keys to its slice. If the table's keys don't fit the budget, some node's don't fit its slice, so no message is needed.
func (l *live) auditBudget(now time.Duration, kind heat.Kind, t *Table) {
	account, pressure := &l.accounts[kind], &l.pressure[kind]
	var census heat.Census
	var demand, cost float64
	for _, p := range t.led {
		load := &p.load[kind]
		census.AddCold(load.demandCold)
		demand, cost = demand+load.demand, cost+load.demand*load.price()
	}
	buys := 1.0 // the census's units for each token
	if cost > 0 {
		buys = demand / cost
	}
	for k := range t.keysIn(keyspace.All) {
		census.Add(now, k, k.Demand(kind))
	}
	outage := now-l.waiting.backlogAt <= patience || now < l.impairedUntil[kind] || account.Unsaved > 0
	overloaded := account.Excess().Present(now) || census.Unchecked() > buys*account.Terms.Budget
	pressure.auditor.Audit(now, &census, heat.Shortage{Rate: buys * account.Slice, Passing: outage && !overloaded, Lowered: pressure.lowered != 0})
}

// auditCeiling sees all that is asked of its limit. So if that fits, something else has emptied the ceiling.
func (p *partition) auditCeiling(now time.Duration, t *Table) {
	var census heat.Census
	census.AddCold(p.load[heat.Read].demandCold + p.load[heat.Write].demandCold)
	for k := range t.keysIn(p.desc.Range()) {
		census.Add(now, k, k.Demand(heat.Read)+k.Demand(heat.Write))
	}
	ceiling := p.ceiling.Rate()
	overloaded := p.ceiling.Excess().Present(now) || census.Unchecked() > ceiling
	p.pressure.auditor.Audit(now, &census, heat.Shortage{Rate: ceiling, Passing: !overloaded, Lowered: p.pressure.lowered != 0})
}

// isShort reports whether the limit has no room for hot keys. If it has, its audits end, and a cut in its rate is forgotten once it has since been calm for a while.
func (p *pressure) isShort(now time.Duration, level func(time.Duration) float64) bool {
	if !p.calm(now) && level(now) < heat.HotWatermark {
		return true
	}
	if p.auditor = (heat.Auditor{}); now-max(p.lowered, p.felt, p.refused) > patience {
		p.lowered = 0
	}
	return false
}

// noteLowered takes settings that are about to replace the table's.
func (l *live) noteLowered(now time.Duration, s *wire.Settings, led []*partition) {
	for kind, rate := range budgetsOf(s) {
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
