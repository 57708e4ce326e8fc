// Package background decides how fast a node does the work that no client waits for.
//
// Each kind of such work is harmless alone and in small doses, but a node may have hundreds of partitions that all
// have some to do. So all of it is paid from one Budget, in bytes a second. No fixed rate suits both a laptop and a
// server, or both night and a tournament, so the rate follows how long ordinary requests take. See journal/background-work.md.
package background

import (
	"cmp"
	"math"
	"sync"
	"time"
)

// A Kind of work gets a share of the budget, while it has any to do. Shares are equal, except during a repair.
type Kind int

const (
	// Jobs read a partition by steps: censuses and expiry.
	Jobs Kind = iota
	SendingSnapshots
	ReceivingSnapshots
	// Backups include restores.
	Backups
	// Shipping is of tables' recent changes, for point-in-time recovery. It must keep up whatever backups do.
	Shipping
	// largeWrites are those of hot keys. They have clients, so they are refused instead of being slowed.
	largeWrites
	kinds
)

const (
	// The rate stays between these, in bytes a second. The floor is what keeps the work from being starved.
	floor, ceiling = 8 << 20, 512 << 20

	// period is how often the rate is set.
	period = 100 * time.Millisecond
	// In one period the rate at most halves, and grows by at most a fifth. With no evidence either way it grows by a twentieth.
	deepestCut, steepestRise, drift = -0.7, 0.2, 0.05

	// Work that has been idle may begin with so much of its share in hand. Writes come unevenly, and can't wait their turn.
	workCredit, writeCredit = 10 * time.Millisecond, 250 * time.Millisecond
	// A write is made on three nodes, and only its leader is charged.
	replicas = 3
	// During a repair, each direction of snapshots gets so many times the share of another kind.
	repairWeight = 4
	// The rate swings, so it must reach so many times the pace that is due for its mean to keep up.
	headroom = 1.25
)

// A Budget is one node's. It is safe for concurrent use. A nil Budget limits nothing.
type Budget struct {
	mu     sync.Mutex
	limits [kinds]float64       // an operator's, or zero
	paidAt [kinds]time.Duration // when each kind will have paid for what it has done
	rate   float64

	repairUntil time.Duration
	duePace     float64 // bytes a second, in each direction, at which repairs meet their deadline

	began         time.Duration // the period
	spent         float64       // bytes, in it
	used          float64       // bytes a second, in the last few
	lastBusy      time.Duration // when that was last above the floor
	reads, writes latencies
}

// New returns a budget that also holds some kinds to so many bytes a second.
func New(limits map[Kind]int) *Budget {
	b := &Budget{rate: ceiling, reads: newLatencies(), writes: newLatencies()}
	for kind := range kinds {
		b.limits[kind], b.paidAt[kind] = float64(limits[kind]), -writeCredit
	}
	return b
}

// Spend charges for some work, and returns how long its worker must rest before doing more.
func (b *Budget) Spend(now time.Duration, kind Kind, bytes int) (rest time.Duration) {
	if b == nil {
		return 0
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.adjust(now)
	b.charge(now, kind, bytes, workCredit)
	return max(0, b.paidAt[kind]-now)
}

// Repairing says that some of the work restores a partition's third replica. It must be said again within a second.
func (b *Budget) Repairing(now time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.repairUntil = now + time.Second
}

// SpendForFollowers charges for what a restore's followers will write, which the next Spend then waits for.
// An operator's limit is on the bytes that are loaded, so it plays no part.
func (b *Budget) SpendForFollowers(now time.Duration, loaded int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.chargeAt(b.share(now, Backups), now, Backups, (replicas-1)*loaded, workCredit)
}

// SetDuePace takes the bytes a second that repairs must keep up, in each direction, to meet their deadline.
func (b *Budget) SetDuePace(pace float64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.duePace = pace
}

// Hurry says that clients do wait for some of the work: a partition can commit nothing until it ends. Only an operator's limits then hold it back.
func (b *Budget) Hurry(now time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.adjust(now)
	b.rate = ceiling
}

// AdmitWrite reports whether a hot key may make a large write now, and charges for it if so.
func (b *Budget) AdmitWrite(now time.Duration, bytes int) bool {
	if b == nil {
		return true
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.adjust(now)
	if b.rate < ceiling && b.paidAt[largeWrites] > now { // at the ceiling nobody is being harmed
		return false
	}
	b.charge(now, largeWrites, replicas*bytes, writeCredit)
	b.paidAt[largeWrites] = min(b.paidAt[largeWrites], now+time.Second)
	return true
}

func (b *Budget) weight(now time.Duration, kind Kind) float64 {
	if now < b.repairUntil && (kind == SendingSnapshots || kind == ReceivingSnapshots) {
		return repairWeight
	}
	return 1
}

// share returns the bytes a second that a kind would get, beside those that are now at work.
func (b *Budget) share(now time.Duration, kind Kind) float64 {
	all := 0.0
	for other, paidAt := range b.paidAt {
		if Kind(other) == kind || paidAt > now-workCredit {
			all += b.weight(now, Kind(other))
		}
	}
	return b.rate * b.weight(now, kind) / all
}

func (b *Budget) tolerance(now time.Duration) tolerance {
	switch {
	case now >= b.repairUntil:
		return usualTolerance
	case headroom*b.duePace > max(b.share(now, SendingSnapshots), b.share(now, ReceivingSnapshots)):
		return overdueTolerance
	}
	return repairTolerance
}

func (b *Budget) charge(now time.Duration, kind Kind, bytes int, credit time.Duration) {
	b.chargeAt(min(b.share(now, kind), cmp.Or(b.limits[kind], ceiling)), now, kind, bytes, credit)
}

func (b *Budget) chargeAt(rate float64, now time.Duration, kind Kind, bytes int, credit time.Duration) {
	b.paidAt[kind] = max(b.paidAt[kind], now-credit) + time.Duration(float64(bytes)/rate*float64(time.Second))
	b.spent += float64(bytes)
}

// Served takes the time that the node took over an ordinary request: a small one, for a key that isn't hot.
func (b *Budget) Served(now, took time.Duration, write bool) {
	if b == nil {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if write {
		b.writes.add(took, b.tolerance(now))
	} else {
		b.reads.add(took, b.tolerance(now))
	}
	b.adjust(now)
}

// Rate returns the bytes a second that are now allowed.
func (b *Budget) Rate(now time.Duration) float64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.adjust(now)
	return b.rate
}

// RateFor returns the most that one kind of work may now use, and whether requests or an operator have lowered that.
func (b *Budget) RateFor(now time.Duration, kind Kind) (rate float64, lowered bool) {
	if b == nil {
		return ceiling, false
	}
	rate = min(b.Rate(now), cmp.Or(b.limits[kind], ceiling))
	return rate, rate < ceiling
}

// adjust ends a period, if one is over.
func (b *Budget) adjust(now time.Duration) {
	elapsed := now - b.began
	if elapsed < period {
		return
	}
	periods := float64(elapsed) / float64(period)
	b.used += (b.spent/elapsed.Seconds() - b.used) * (1 - math.Pow(0.5, periods))
	b.began, b.spent = now, 0

	// Work that is at the floor or below can't give way. So what requests take then is what they take without it.
	const lumpiness = 1.25
	if b.used >= lumpiness*floor {
		b.lastBusy = now
	}
	innocent := now - b.lastBusy
	late := b.reads.endPeriod(innocent) + b.writes.endPeriod(innocent)
	switch change := min(max(drift*periods-late, deepestCut), steepestRise*periods); {
	case change >= 0:
		b.rate = min(b.rate*math.Exp(change), ceiling)
	case b.used > floor/2:
		// Far less may be used than is allowed. The cut counts from twice that, so one slow period by chance stops nothing.
		b.rate = max(min(b.rate, 2*b.used)*math.Exp(change), floor)
	}
}
