package history

import (
	"slices"
	"time"
)

// Settling is for how long after its end an outage still counts: for an election, and for what it held up to be served.
const Settling = 2 * time.Second

// checkBystanders finds quiet keys that were refused, for whatever reason, and had no excuse.
//
// The loss of one replica is none, since a router holds ordinary requests through a failover. Nor is anything that befell
// another partition. A key may be refused while its own partition has no majority, and be unavailable to a router that is out or cut off.
func checkBystanders(h *History, breach reporter) {
	for i := range h.Attempts {
		a := &h.Attempts[i]
		if !a.RefusedBystander() || slices.ContainsFunc(h.Faults, func(f Fault) bool { return f.mayHaveTouched(a) }) {
			continue
		}
		near := outages(h.Outages).between(a.Sent, a.Ended)
		if slices.ContainsFunc(a.Groups, near.takeMajority) || slices.ContainsFunc(a.Former, near.at(a.Sent-Settling).takeMajority) ||
			a.Outcome == Unavailable && near.hinder(a.Router, a.Replicas) {
			continue
		}
		breach("%v is a bystander, and was refused by %s: %s; its replicas were %v", a, a.Router, a.Detail, a.Replicas)
	}
}

// mayHaveTouched is for a fault of which only the time is known. It lasts until the requests that it held up have run out.
func (f Fault) mayHaveTouched(a *Attempt) bool {
	return !f.Itemized && f.From <= a.Ended && a.Sent-AnswerLimit <= f.To
}

type outages []Outage

// between returns those that count at some moment between the two.
func (all outages) between(from, to time.Duration) (some outages) {
	for _, o := range all {
		if o.From <= to && from <= o.To+Settling {
			some = append(some, o)
		}
	}
	return some
}

// at returns those that are under way at that very moment.
func (all outages) at(moment time.Duration) outages {
	return slices.DeleteFunc(slices.Clone(all), func(o Outage) bool { return moment < o.From || o.To < moment })
}

// part reports whether the outages keep two processes from talking.
func (all outages) part(a, b string) bool {
	return slices.ContainsFunc(all, func(o Outage) bool {
		return o.Of == a && (o.CutFrom == "" || o.CutFrom == b) || o.Of == b && (o.CutFrom == "" || o.CutFrom == a)
	})
}

// hinder reports whether a router was out, or cut from one of the replicas, which may have been the leader.
func (all outages) hinder(router string, replicas []string) bool {
	return slices.ContainsFunc(all, func(o Outage) bool {
		return o.Of == router && (o.CutFrom == "" || slices.Contains(replicas, o.CutFrom)) || o.CutFrom == router && slices.Contains(replicas, o.Of)
	})
}

// takeMajority reports whether at one moment no two of three replicas could talk. During a move there
// are more than three, and any three of them may have been the voters.
func (all outages) takeMajority(replicas []string) bool {
	for _, latest := range all {
		together := all.at(latest.From)
		for i, a := range replicas {
			for j, b := range replicas[:i] {
				for _, c := range replicas[:j] {
					if together.part(a, b) && together.part(a, c) && together.part(b, c) {
						return true
					}
				}
			}
		}
	}
	return false
}
