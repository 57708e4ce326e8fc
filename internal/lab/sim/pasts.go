package sim

import "time"

// pastShapes overload a limit with keys that earned baselines before it came near. Each player comes about every 5 s.
func pastShapes() []Opening {
	return []Opening{
		shapeOf("heating", heatingKeys(10, 6*second)),
		shapeOf("heating100", heatingKeys(100, 20*second), atTheCeiling),
		shapeOf("growing", growingItems(10)),
	}
}

// heatingKeys has so many keys grow from nothing to twice a budget, over the ramp.
func heatingKeys(keys int, ramp time.Duration) Scenario {
	return Scenario{
		Cluster: Cluster{Nodes: 3, Routers: 2, Ceiling: 500}, ReadBudget: 280, WriteBudget: 280, Partitions: 3,
		Traffic: Traffic{Duration: ramp + 14*second, Writes: 1, Cold: 100, Players: 500, SurgeAt: 2 * second, Ramp: ramp, Hot: 460, HotKeys: keys},
	}
}

// atTheCeiling makes the ceiling of one partition the limit, in place of the budget.
func atTheCeiling(s *Scenario, _ *Traffic) {
	s.Ceiling, s.ReadBudget, s.WriteBudget, s.Partitions = s.WriteBudget, 3000, 3000, 1
}

// steadyMatches has so many keys share 150 writes a second from the start. With the players, they use two thirds of the budget.
func steadyMatches(keys int) Scenario {
	return Scenario{
		Cluster: Cluster{Nodes: 3, Routers: 2, Ceiling: 500}, ReadBudget: 400, WriteBudget: 400, Partitions: 3,
		Traffic: Traffic{Duration: 27 * second, Writes: 1, Cold: 120, Players: 600, SurgeAt: 15 * second, Hot: 150, HotKeys: keys, WarmShare: 1},
	}
}

// growingItems has those keys' items grow from one unit to eight, which is not yet large.
func growingItems(keys int) Scenario {
	s := steadyMatches(keys)
	s.Amend = grow
	return s
}

func grow(t Traffic, script []Request) []Request {
	for i, r := range script {
		if r.Class == Hot && r.At >= t.SurgeAt {
			script[i].Units = 8
		}
	}
	return script
}
