package shard

import (
	"maps"
	"slices"
	"time"

	"heatsink/internal/fairness/heat"
	"heatsink/internal/fairness/queue"
	"heatsink/internal/node/partition"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

const (
	// A term ends with a second of the date, since a signature tells no more. The next is logged at the first review within banLead of that.
	// A longer lead would reach routers that hear less often, and keep spare room from the hot keys for longer.
	banLead = 600 * time.Millisecond
	// maxListed bounds an item's hint to 16 KiB, which each router is sent once.
	maxListed = 4096
	// No ban is made for wariness after a slow clock has been seen.
	wariness = time.Minute
)

// bans makes a leader's bans, one entry at a time: it logs their terms, searches the lots that they close for results, and tells routers.
type bans struct {
	l          *leadership
	proposed   *wire.Bans // until it is applied. It stops writes already
	searching  bool
	items      map[bannedItem]*banning
	generation uint64 // of the descriptor. Under another, a hash may have had other leaders meanwhile
}

type bannedItem struct{ hash, item uint64 }

// A banning is what a leader knows of one item's ban beyond the log.
type banning struct {
	bannedItem
	terms   []*wire.BanHint_Term // its own that have yet to end, by the node's clock
	paroles []parole

	// Stored has the draws of all results from that lot on, but for those of paroles. Those lots have been closed since they were searched.
	listedFrom uint32
	stored     []wire.Draw // routers' streams share it
	digest     uint64
	searched   time.Duration // all of them
	floor      uint32        // below which there were too many
	restUntil  time.Duration
}

// find returns nil if there is none.
func (b *bans) find(it bannedItem) *banning {
	if b.generation != b.l.g.applied().Generation {
		return nil
	}
	return b.items[it]
}

// renew takes what admission wants of the partition's hot items, a few times a second. It notes in each wish how much is closed now.
func (b *bans) renew(wishes []*heat.BanWish) {
	l, now := b.l, b.l.s.now
	if !l.open() || !l.s.host.Level().Allows(level.Bans) {
		return
	}
	st, clock := l.g.replica.State(), l.g.replica.AsLeader().Clock(now)
	for _, w := range wishes {
		w.Closed = wire.ShareFrom(partition.BanOn(st.Bans, w.Hash, w.Item).ClosedFrom(clock))
	}
	if b.proposed != nil || b.searching || !l.g.replica.AsLeader().HasRoom(wire.Fullness_FULL) || b.wary(clock) {
		return
	}
	if b.generation != st.Desc.Generation || b.items == nil {
		b.generation, b.items = st.Desc.Generation, map[bannedItem]*banning{}
	}
	maps.DeleteFunc(b.items, func(_ bannedItem, e *banning) bool { return now > max(e.restUntil, e.ends()+paroleFor) })
	wallMs := l.s.host.wallClock(st.Desc)
	signed := (wallMs + banLead.Milliseconds()) / 1000
	lastsMs := (signed+1)*1000 - wallMs
	room := partition.MaxBans - partition.CountBans(st, clock)
	cmd, steps := new(wire.Bans), []banStep(nil)
	for _, w := range wishes {
		ban := partition.BanOn(st.Bans, w.Hash, w.Item)
		if signed > w.SignedS+int64(heat.SlowClock/time.Second) || !st.Desc.Range().Contains(w.Hash) || ban == nil && room <= 0 { // the first is for nodes' clocks that have leapt
			continue
		}
		e := b.open(bannedItem{w.Hash, w.Item})
		step, due := e.plan(now, wire.FirstLotOf(w.Share), signed)
		if !due {
			continue
		}
		if step.term.UntilNs = int64(now) + lastsMs*int64(time.Millisecond) - int64(time.Millisecond); ban == nil {
			room--
		}
		term := &wire.Ban_Term{FromLot: step.term.FromLot, SignedUntilS: signed, UntilMs: clock + uint64(lastsMs)}
		cmd.Bans, steps = append(cmd.Bans, &wire.Ban{Hash: w.Hash, Item: w.Item, Terms: []*wire.Ban_Term{term}}), append(steps, step)
	}
	if len(steps) > 0 {
		slices.SortFunc(cmd.Bans, partition.CompareBans)
		b.propose(cmd, steps)
	}
}

func countBans(g *group) int {
	return partition.CountBans(g.replica.State(), g.replica.State().ClockMs)
}

// wary reports whether no ban may be made, since a client's clock is slow. Long after a surge, a ban would take its writes for late copies.
// It logs that, for a successor that has yet to be told.
func (b *bans) wary(clock uint64) bool {
	logged, seen := b.l.g.replica.State().Bans.GetWaryUntilMs(), b.l.g.table.slowClockSeen
	if left := seen + wariness - b.l.s.now; seen != 0 && left > 0 {
		if until := clock + uint64(left.Milliseconds()); until > logged+uint64(wariness.Milliseconds())/2 {
			b.propose(&wire.Bans{WaryUntilMs: until}, nil)
		}
		return true
	}
	return clock < logged
}

func (b *bans) open(it bannedItem) *banning {
	if b.items[it] == nil {
		b.items[it] = &banning{bannedItem: it, listedFrom: wire.Lots}
	}
	return b.items[it]
}

func (e *banning) ends() time.Duration {
	return time.Duration((&wire.BanHint{Terms: e.terms}).UntilNs())
}

// A banStep is one item's part in an entry.
type banStep struct {
	*banning
	term   *wire.BanHint_Term
	search partition.DrawSearch // of no lots, as a rule

	draws []wire.Draw
	from  uint32
}

// plan returns the item's next term, if one is due.
func (e *banning) plan(now time.Duration, from uint32, signed int64) (step banStep, due bool) {
	if now < e.restUntil {
		return step, false
	}
	if n := len(e.terms); n > 0 && e.terms[n-1].SignedUntilS >= signed && max(from, e.floor) >= e.terms[n-1].FromLot/2 {
		return step, false
	}
	// Only its own terms show which lots have been closed throughout. The logged ones may have been joined over a gap.
	e.listedFrom = max(e.listedFrom, (&wire.BanHint{Terms: e.terms}).ClosedFrom(int64(now)))
	search := partition.DrawSearch{Hash: e.hash, From: max(from, e.floor), To: e.listedFrom, Most: maxListed - len(partition.DrawsFrom(e.stored, e.listedFrom))}
	if e.listedFrom == wire.Lots || now-e.searched >= paroleFor && (len(e.paroles) > 0 || e.floor > 0) {
		search.From, search.To, search.Most, e.searched = from, wire.Lots, maxListed, now
		for i := range e.paroles {
			e.paroles[i].ended = now-e.paroles[i].since >= paroleFor
		}
	}
	return banStep{banning: e, term: &wire.BanHint_Term{FromLot: search.From, SignedUntilS: signed}, search: search}, search.From < wire.Lots
}

func (b *bans) propose(cmd *wire.Bans, steps []banStep) {
	l := b.l
	applied := func(took bool) {
		if b.proposed = nil; !took || b.generation != l.g.applied().GetGeneration() {
			b.items = nil
			return
		}
		l.maintainAt(l.s.now + maintenanceDelay) // for logEnd
		j := &banSearchJob{b: b, holding: holdingOf(l.g)}
		for _, step := range steps {
			step.terms = append(slices.DeleteFunc(slices.Clone(step.terms), func(t *wire.BanHint_Term) bool { return t.UntilNs <= int64(l.s.now) }), step.term)
			if b.tell(step.banning); step.search.From < step.search.To {
				step.search.Table = l.g.name.Table
				j.steps = append(j.steps, step)
			}
		}
		if b.searching = len(j.steps) > 0; b.searching {
			j.Job = Job{Terms{Flow: queue.Flow{ID: l.g.name.Table, Hot: true}}, j}
			l.s.jobs = append(l.s.jobs, &j.Job)
		}
	}
	if l.command(&wire.Command{Kind: &wire.Command_Bans{Bans: cmd}}, applied) {
		b.proposed = cmd
	} else {
		b.items = nil
	}
}

// logEnd logs an entry once the last term has ended, and sees to being called again until then. An idle partition's clock
// is known only to its leader, so without that the next would take the term to be running, however much later it came.
func (b *bans) logEnd() {
	l, st := b.l, b.l.g.replica.State()
	end := partition.EndOfBans(st)
	if end == 0 || st.ClockMs > end {
		return
	}
	left := time.Duration(int64(end)-int64(l.g.replica.AsLeader().Clock(l.s.now))) * time.Millisecond
	if left <= -maintenanceDelay && b.proposed == nil {
		l.command(&wire.Command{Kind: &wire.Command_Bans{Bans: new(wire.Bans)}}, nil)
	}
	l.maintainAt(l.s.now + max(left, 0) + maintenanceDelay)
}

// tell has routers told of an item's ban.
func (b *bans) tell(e *banning) {
	hint := &wire.BanHint{Table: b.l.g.name.Table, Hash: e.hash, Item: e.item, Terms: e.terms, ListedFrom: e.listedFrom, Stored: e.stored, List: e.digest}
	for _, p := range e.paroles {
		hint.Paroled = append(hint.Paroled, wire.DrawOf(p.name))
	}
	b.l.s.host.cfg.Hints.Bans.Post(b.l.s.now, hint)
}

// A banSearchJob begins once its terms have been applied, and with them every write that was logged before they closed their lots.
type banSearchJob struct {
	Job
	holding
	b     *bans
	steps []banStep
	ran   bool
}

func (j *banSearchJob) run(disk store.Reader, effort int) bool {
	for i := range j.steps {
		step, spent := &j.steps[i], 0
		step.draws, step.from, spent = step.search.Run(disk, effort)
		if effort -= spent; effort < 0 {
			return false
		}
	}
	j.ran = true
	return true
}

func (j *banSearchJob) finish() {
	b, now := j.b, j.b.l.s.now
	if b.searching = false; !j.ran || !j.lasts() || j.g.lead != b.l {
		b.items = nil
		return
	}
	for _, step := range j.steps {
		e, q := step.banning, step.search
		if q.To == wire.Lots {
			e.floor, e.paroles = 0, slices.DeleteFunc(e.paroles, func(p parole) bool { return p.ended })
		}
		e.listedFrom, e.stored = step.from, slices.Concat(step.draws, partition.DrawsFrom(e.stored, q.To))
		if e.digest = wire.DigestOfDraws(e.stored); step.from > q.From {
			e.floor = step.from
		}
		if q.To == wire.Lots && wire.ShareFrom(step.from) < wire.ShareFrom(q.From)/2 {
			e.restUntil = now + heat.BanRest // it has too many results for a useful ban
		} else {
			b.tell(e)
		}
	}
}
