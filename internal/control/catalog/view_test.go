package catalog

import (
	"testing"

	"heatsink/internal/rpc/wire"
)

func waiting(term, index uint64) *wire.CatalogStanding {
	return &wire.CatalogStanding{Spell: 1, LastTerm: term, LastIndex: index}
}

func trusting(term, index uint64) *wire.CatalogStanding {
	s := waiting(term, index)
	s.Vouched = wire.Vouched_VOUCHED_LATEST
	return s
}

func full(term, index uint64) *wire.CatalogStanding {
	s := waiting(term, index)
	s.NoRoom = true
	return s
}

func proven(term, index uint64) *wire.CatalogStanding {
	s := waiting(term, index)
	s.Proven = true
	return s
}

// witness has a proven log that ends there, and a database that it can't use.
func witness(term, index uint64) *wire.CatalogStanding {
	return &wire.CatalogStanding{Spell: 1, Damaged: "folder", WitnessTerm: term, WitnessIndex: index}
}

// ran says whose log it is, and which members that log knows.
func ran(s *wire.CatalogStanding, own uint64, all ...uint64) *wire.CatalogStanding {
	s.LogMember, s.LogMembers = own, all
	return s
}

func running(member uint64) *wire.CatalogStanding { return &wire.CatalogStanding{Member: member} }

func TestAnOperatorsWordCoversOnlyTheProcessesThatItReached(t *testing.T) {
	told := func(s *wire.CatalogStanding) *wire.CatalogStanding {
		m := &Member{marker: new(marker)}
		m.hasLog.Store(s.LastIndex > 0)
		m.standing.Store(s)
		m.Trust(false)
		m.standing.Store(nil) // the word ends its spell, and the command asks again
		m.Trust(false)
		s.Vouched = wire.Vouched(m.vouched.Load())
		return s
	}
	const nobody = -1
	for name, c := range map[string]struct {
		view view
		want int
	}{
		"both were told":                   {view{told(waiting(5, 8)), told(waiting(5, 9)), nil}, 1},
		"the other has proof":              {view{told(waiting(5, 9)), proven(5, 8), nil}, 0},
		"the other was told, and is empty": {view{told(waiting(5, 9)), told(waiting(0, 0)), nil}, 0},
		"both are empty":                   {view{told(waiting(0, 0)), told(waiting(0, 0)), nil}, nobody},
		"an old copy is started later":     {view{told(waiting(5, 9)), waiting(5, 1), nil}, nobody},
		"an empty disk is started later":   {view{told(waiting(5, 9)), waiting(0, 0), nil}, nobody},
		"two of five, and one later":       {view{told(waiting(5, 9)), told(waiting(5, 9)), waiting(5, 1), nil, nil}, nobody},
	} {
		if got := c.view.founder(); got != c.want {
			t.Errorf("%s: the founder is %d, want %d", name, got, c.want)
		}
	}
}

func TestWhoMayFound(t *testing.T) {
	const nobody = -1
	for name, c := range map[string]struct {
		view view
		want int
	}{
		"a new cluster":                  {view{waiting(0, 0), waiting(0, 0), waiting(0, 0)}, 0},
		"two empty disks and a silence":  {view{waiting(0, 0), waiting(0, 0), nil}, nobody},
		"two good logs and a silence":    {view{waiting(5, 9), waiting(5, 9), nil}, nobody},
		"the term decides":               {view{waiting(4, 90), waiting(5, 9), waiting(0, 0)}, 1},
		"then the index":                 {view{waiting(5, 8), waiting(0, 0), waiting(5, 9)}, 2},
		"then room":                      {view{full(5, 9), waiting(5, 9), waiting(5, 9)}, 1},
		"but never before a log":         {view{waiting(5, 8), full(5, 9), waiting(5, 8)}, 1},
		"one still runs":                 {view{waiting(5, 9), waiting(5, 9), running(7)}, nobody},
		"one is starting":                {view{waiting(5, 9), waiting(5, 9), running(0)}, nobody},
		"a trusted majority":             {view{trusting(5, 8), trusting(5, 9), nil}, 1},
		"a trusted minority":             {view{trusting(5, 9), nil, nil}, nobody},
		"a proven majority":              {view{proven(5, 8), proven(5, 9), nil}, 1},
		"a proven minority":              {view{proven(5, 8), waiting(5, 9), nil}, nobody},
		"a proof that was left behind":   {view{ran(proven(5, 8), 1, 1, 2, 3), ran(proven(5, 9), 2, 7, 2, 3), nil}, nobody},
		"a laggard disproves nothing":    {view{ran(proven(5, 9), 7, 7, 2, 3), ran(proven(5, 8), 2, 1, 2, 3), nil}, 0},
		"a witness to an equal log":      {view{witness(5, 9), proven(5, 9), nil}, 1},
		"a witness to a later log":       {view{witness(5, 8), proven(5, 9), nil}, 1},
		"a witness that has more":        {view{witness(5, 9), proven(5, 8), nil}, nobody},
		"a witness to an unproven log":   {view{witness(5, 8), waiting(5, 9), nil}, nobody},
		"two witnesses":                  {view{witness(5, 9), witness(5, 9), nil}, nobody},
		"a witness that was left behind": {view{ran(witness(5, 8), 1), ran(proven(5, 9), 2, 7, 2, 3), nil}, nobody},
		"alone":                          {view{waiting(3, 3)}, 0},
	} {
		if got := c.view.founder(); got != c.want {
			t.Errorf("%s: the founder is %d, want %d", name, got, c.want)
		}
	}
}

func TestWhenARunningMemberGivesUp(t *testing.T) {
	for name, c := range map[string]struct {
		view   view
		voters []uint64
		want   bool
	}{
		"cut off":                       {view{running(1), nil, nil}, []uint64{1, 2, 3}, false},
		"one restarted, one silent":     {view{running(1), waiting(1, 1), nil}, []uint64{1, 2, 3}, false},
		"the same, and trusted":         {view{{Member: 1, Proven: true}, trusting(1, 1), nil}, []uint64{1, 2, 3}, true},
		"a witness, and one silent":     {view{{Member: 1, Proven: true}, witness(1, 1), nil}, []uint64{1, 2, 3}, true},
		"both restarted":                {view{running(1), waiting(1, 1), waiting(0, 0)}, []uint64{1, 2, 3}, true},
		"one of two voters restarted":   {view{running(1), waiting(1, 1), running(9)}, []uint64{1, 2, 0}, true},
		"a learner whose founder waits": {view{running(9), waiting(1, 1), nil}, []uint64{0, 2, 0}, true},
		"the others went on without it": {view{running(1), {Member: 8, Leading: true}, running(9)}, []uint64{1, 2, 3}, true},
	} {
		if got := c.view.doomed(c.voters); got != c.want {
			t.Errorf("%s: doomed is %v", name, got)
		}
	}
}

func TestWhenAFounderGivesUp(t *testing.T) {
	pledged := func(founding uint64) *wire.CatalogStanding { return &wire.CatalogStanding{Pledged: founding} }
	for name, c := range map[string]struct {
		view view
		want bool
	}{
		"one may yet join":              {view{pledged(4), pledged(4), pledged(0)}, false},
		"one has restarted, one silent": {view{pledged(4), pledged(0), nil}, false},
		"the same, and trusted":         {view{{Pledged: 4, Vouched: wire.Vouched_VOUCHED_LATEST}, trusting(1, 1), nil}, true},
		"both have moved on":            {view{pledged(4), pledged(5), pledged(0)}, true},
	} {
		if got := c.view.forsaken(4); got != c.want {
			t.Errorf("%s: forsaken is %v", name, got)
		}
	}
}

func TestAPledgeOutlivesItsProcess(t *testing.T) {
	root, free := t.TempDir(), func() bool { return true }
	var first, second pledges
	must(0, first.load(root))
	must(0, first.give(9, free))
	must(0, first.give(10, free))
	must(0, second.load(root))
	if second.give(10, free) == nil || second.current.Load() != 0 {
		t.Error("the next process pledges itself to the same number again, or counts as still pledged")
	}
}

func TestWhomALeaderHandsOverTo(t *testing.T) {
	const nobody = -1
	reached := func(nodes, routers uint32) *wire.CatalogStanding {
		return &wire.CatalogStanding{Nodes: nodes, Routers: routers}
	}
	resting := func(nodes, routers uint32) *wire.CatalogStanding {
		return &wire.CatalogStanding{Nodes: nodes, Routers: routers, Resting: true}
	}
	for name, c := range map[string]struct {
		view view
		want int
	}{
		"it would only be passed back":       {view{reached(9, 0), resting(0, 2), nil}, nobody},
		"the last leader is back in reach":   {view{reached(0, 0), resting(9, 2), nil}, 1},
		"all is well":                        {view{reached(9, 2), reached(0, 0), nil}, nobody},
		"it is late, so everybody tries all": {view{reached(9, 2), reached(9, 2), reached(9, 2)}, nobody},
		"a few can't reach it":               {view{reached(6, 1), reached(3, 1), reached(3, 1)}, nobody},
		"nobody reaches any":                 {view{reached(0, 0), reached(0, 0), reached(0, 0)}, nobody},
		"only its peers reach it":            {view{reached(0, 0), reached(5, 1), reached(9, 2)}, 2},
		"no router reaches it":               {view{reached(9, 0), reached(0, 2), nil}, 1},
	} {
		if got := c.view.betterPlaced(0); got != c.want {
			t.Errorf("%s: it hands over to %d, want %d", name, got, c.want)
		}
	}
}
