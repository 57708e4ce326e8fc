package shard

import (
	"cmp"
	"math"
	"time"

	"heatsink/internal/node/partition"
	"heatsink/internal/node/replica"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

const (
	// nearUs is how far two readings may differ, and count as of one clock. It is above a ping's usual delay.
	nearUs = 50_000
	// mostLeadUs is how far timestamps may be ahead of the clock, and still tell the date. Nodes' copies of the clock differ by less.
	mostLeadUs = 500_000
	// The date that has surely passed stands still while every machine is off. Wall clocks that are further ahead of it than this are taken for wild,
	// and a guess then leads it by only so much.
	longestOutage, wildLead = 180 * 24 * time.Hour, 24 * time.Hour
)

// A groupClock is a reading of the cluster's clock (package clusterclock), as well as a group knows it.
type groupClock struct {
	us      uint64
	setting uint64
	timed   bool // or else it is a guess, from one member's copy or from wall clocks: most of the group has rebooted, and has yet to hear from control
}

// clockOf goes by the leader's own copy, which no message has made late. But its machine may have slept, so it takes the majority's if that is later.
func clockOf(h *host, desc *wire.Descriptor) groupClock {
	env := h.cfg.Env
	ownUs, setting := env.ClusterClock(h.cfg.Self.Address)
	for _, m := range desc.Members {
		if _, theirs := env.ClusterClock(m.Address); theirs > setting {
			ownUs, setting = 0, theirs
		}
	}
	var anyUs int64
	mostUs := replica.Majority(desc, func(m *wire.Member) int64 {
		us, theirs := env.ClusterClock(m.Address)
		if theirs != setting {
			return 0
		}
		anyUs = max(anyUs, us)
		return us
	})
	if ownUs != 0 {
		return groupClock{uint64(max(ownUs, mostUs)), setting, true}
	}
	timed := mostUs != 0
	if mostUs = cmp.Or(mostUs, anyUs); mostUs == 0 {
		ms, passed := h.wallClock(desc), h.passedDate(desc)
		if passed != 0 && ms > passed+longestOutage.Milliseconds() {
			ms = passed + wildLead.Milliseconds()
		}
		mostUs = min(max(ms, passed), latestDateUs/1000)*1000 + env.ClockLeadUs()
	}
	if wallUs := 1000*h.localWallClock() + env.ClockLeadUs(); mostUs < wallUs && wallUs <= mostUs+nearUs { // the others' pings took that long
		mostUs = wallUs
	}
	return groupClock{uint64(max(mostUs, 1000)), setting, timed}
}

// A dater gives a leader's commands their timestamps. Where those don't tell the date, it first logs so, and no restore then ends among them.
type dater struct {
	l *leadership

	leadUs uint64 // the end of the last lead that it has logged

	// While it has guessed, and has logged that:
	token           uint64
	leastUs, mostUs int64 // the guesses' offsets from the monotonic clock

	// Below level 6 it can't log that its guesses were right, so it leaves their note out of its own shipments instead.
	soleIn              *wire.Descriptor // that the partition had, if that note was the only one. Any other that it logs clears this
	vouches, hasGuessed bool
}

// date dates the commands that need it (partition.NeedsDate). They must be proposed next, unless it returns false.
func (d *dater) date(commands ...*wire.Command) bool {
	h, st := d.l.s.host, d.l.g.replica.State()
	var clock groupClock
	latestUs := st.TimestampUs
	for _, cmd := range commands {
		if !partition.NeedsDate(st, cmd) || !h.Level().Allows(level.History) {
			continue
		}
		if clock.us == 0 {
			clock = clockOf(h, d.l.g.applied())
		}
		cmd.LeastUs, latestUs = clock.us, max(latestUs, cmd.GetTick())
		if cmd.GetShip() != nil { // each round is told anew
			d.leadUs = 0
		} else if write := cmd.GetWrite(); write != nil {
			for it := range write.Items {
				latestUs = max(latestUs, it.AfterUs)
			}
		}
	}
	switch {
	case clock.us == 0 || st.History.GetShipping() == nil:
		return true
	case !clock.timed:
		return d.noteGuess(st, clock.us)
	}
	// Timestamps lead only if release 0.5 or a guess has given them out, here or in a table that shares a transaction.
	if d.settle(); latestUs > clock.us+mostLeadUs && latestUs > d.leadUs {
		if !d.log(&wire.Misdating{FromUs: clock.us, ToUs: latestUs + mostLeadUs, LeadUs: latestUs - clock.us}) {
			return false
		}
		d.leadUs = latestUs + mostLeadUs
	}
	return true
}

func (d *dater) log(m *wire.Misdating) bool {
	d.soleIn, d.vouches = nil, false
	return d.l.g.replica.AsLeader().Propose(d.l.s.now, &wire.Command{Kind: &wire.Command_Misdating{Misdating: m}})
}

// dateLostCommit gives a commit time to a lock whose true one has been lost, or zero if nothing is shipped. The transaction's other items
// have the true one, which lies between the lock's timestamp and this. So it gives up those seconds, and reports whether it could.
func (d *dater) dateLostCommit(lockedUs uint64) (commitUs uint64, ok bool) {
	st := d.l.g.replica.State()
	if st.History.GetShipping() == nil {
		return 0, true
	}
	commitUs = max(clockOf(d.l.s.host, d.l.g.applied()).us, st.TimestampUs)
	defer d.l.s.runQueue.add(d.l.g)
	return commitUs, d.log(&wire.Misdating{FromUs: lockedUs, ToUs: commitUs, LeadUs: math.MaxInt64})
}

func (d *dater) offsetOf(us uint64) int64 {
	return int64(us) - d.l.s.host.cfg.Env.Elapsed().Microseconds()
}

// noteGuess gives up the seconds from the last timestamp to the next round of shipping.
func (d *dater) noteGuess(st *wire.PartitionState, us uint64) bool {
	offsetUs := d.offsetOf(us)
	if d.token == 0 {
		token := max(1, d.l.g.name.Partition^d.l.term*0x9e3779b97f4a7c15^uint64(d.l.s.now)) // no other leader's, nor this one's at another time
		m := &wire.Misdating{FromUs: st.TimestampUs, ToUs: math.MaxUint64, LeadUs: math.MaxInt64}
		if d.l.s.host.Level().Allows(level.ClockSettings) {
			m.Token = token
		}
		if !d.log(m) {
			return false
		} else if !d.hasGuessed && d.leadUs == 0 && len(st.History.GetShipping().GetMisdatings()) == 0 {
			d.soleIn = st.Desc.CloneVT()
		}
		d.hasGuessed = true
		d.token, d.leastUs, d.mostUs = token, offsetUs, offsetUs
		d.l.s.untimed = append(d.l.s.untimed, d)
	}
	d.leastUs, d.mostUs = min(d.leastUs, offsetUs), max(d.mostUs, offsetUs)
	return true
}

// settle takes those seconds back, if the clock has come and shows that every guess was right. It reports whether nothing is left to settle.
func (d *dater) settle() bool {
	if d.token == 0 || d.l.g.lead != d.l {
		return true
	}
	clock := clockOf(d.l.s.host, d.l.g.applied())
	if !clock.timed {
		return false
	}
	if offsetUs := d.offsetOf(clock.us); offsetUs-nearUs <= d.leastUs && d.mostUs <= offsetUs+nearUs {
		if d.l.s.host.Level().Allows(level.ClockSettings) {
			d.log(&wire.Misdating{Token: d.token})
			d.l.s.runQueue.add(d.l.g)
		} else {
			d.vouches = true
		}
	}
	d.token = 0
	return true
}

// vouchesForAll reports whether the partition's only note is of this leader's own guesses, which were right.
func (d *dater) vouchesForAll(st *wire.PartitionState) bool {
	return d.vouches && d.soleIn.EqualVT(st.Desc) && len(st.History.GetShipping().GetMisdatings()) == 1
}
