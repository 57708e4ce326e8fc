package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"heatsink/internal/lab/history"
	"heatsink/internal/rpc/liveness"
	"heatsink/internal/rpc/wire"
)

// The promises to bystanders, beside history.NotRefused.
const (
	NotKeptWaiting   history.Promise = "a bystander does not wait long"
	HotKeysYield     history.Promise = "a hot key's request queues behind the others"
	HotKeysLeave     history.Promise = "a hot key's request does not wait long"
	QuietWhenLate    history.Promise = "a late network starts no storm of probes or votes"
	OutlastsOverload history.Promise = "service returns after overload, with the load still on"
)

const (
	// A bystander may wait this long while no machine is in trouble, and a failover longer while one is.
	calmLimit = 1500 * ms
	// Once the network has its capacity back, it has this long to serve everyone again.
	overloadLimit = 6 * time.Second
)

// troubles are the times in which machines couldn't be counted on: from a fault's start until the cluster was whole again,
// and TCP had tried every connection once more. Before that a router can't know that a cut has healed, or that a machine has rebooted.
type troubles struct {
	w     *world
	spans []trouble
	// From the start of an overload until overloadLimit after it, nobody is owed service.
	overloadFrom, overloadTo time.Duration
}

type trouble struct {
	machine  *machine
	from, to time.Duration // to is zero while it lasts
}

// These touch more than their victim.
var widespread = []string{"rolling restart", "blackout", "betrayal", "sealed copy", "blackout with slow disks"}

func (t *troubles) begin(kind fault, victim *machine) {
	if slices.Contains(widespread, kind.name) {
		t.add(t.w.machines...)
	} else {
		t.add(victim)
	}
}

func (t *troubles) add(machines ...*machine) {
	for _, m := range machines {
		t.spans = append(t.spans, trouble{machine: m, from: t.w.now})
	}
}

func (t *troubles) any() bool { return len(t.spans) > 0 && t.spans[len(t.spans)-1].to == 0 }

func (t *troubles) end() {
	for i := range t.spans {
		if t.spans[i].to == 0 {
			t.spans[i].to = t.w.now + liveness.LongestRetransmission
		}
	}
}

// since returns the addresses of the machines that have been in trouble at any time since then.
func (t *troubles) since(then time.Duration) map[string]bool {
	addresses := map[string]bool{}
	for _, s := range t.spans {
		if s.to == 0 || s.to >= then {
			addresses[s.machine.address] = true
		}
	}
	return addresses
}

// at returns those of the machines that were in trouble at that very moment.
func (t *troubles) at(moment time.Duration) map[string]bool {
	addresses := map[string]bool{}
	for _, s := range t.spans {
		if s.from <= moment && (s.to == 0 || s.to >= moment) {
			addresses[s.machine.address] = true
		}
	}
	return addresses
}

// hadTwoOf reports whether two of the voters were in trouble at that very moment.
func (t *troubles) hadTwoOf(desc *wire.Descriptor, moment time.Duration) bool {
	troubled := t.at(moment)
	well := func(m *wire.Member) bool { return !m.Votes() || !troubled[m.Address] }
	return len(slices.DeleteFunc(slices.Clone(desc.GetMembers()), well)) > 1
}

// bystanders send requests to keys that never come again.
func (c *clients) bystanders(t *table, perSecond float64) {
	w := c.w
	w.every(w.around(time.Duration(float64(time.Second)/perSecond)), func() bool {
		if t.active && !c.stopped {
			key := fmt.Sprint("bystander", c.lastOp)
			o := c.operationOn(t, key, hashOf(t, key), pick(w, history.Put, history.StrongRead), 1)
			c.sendOnce(o, pick(w, w.routers...), caller.send, true, func(*wire.Reply) {})
		}
		return !c.stopped
	})
}

// sendOnce makes one attempt, in one of the router's ways.
func (c *clients) sendOnce(o *operation, r *router, send func(caller, *table, *wire.Request, func(*wire.Reply)), bystander bool, then func(*wire.Reply)) {
	t := c.begin(o, r.host)
	o.wire.Timed = true
	route, _ := o.table.routes.Get(o.wire.Hash)
	send(caller{router: r}, o.table, o.wire, func(reply *wire.Reply) {
		t.conclude(reply)
		if bystander {
			c.w.checkBystander(o.table, o.wire.Hash, route.GetDesc(), &t.attempt, reply)
		}
		then(reply)
	})
}

// checkBystander takes a bystander's attempt as it ends. It is owed prompt service unless its own partition may have lacked a majority.
// That may have moved since, so it also takes the descriptor that control had when it was sent, or nil.
func (w *world) checkBystander(t *table, hash uint64, sentTo *wire.Descriptor, a *history.Attempt, reply *wire.Reply) {
	w.counts["bystanders"]++
	took := a.Ended - a.Sent
	if a.Outcome == history.Done && took <= calmLimit {
		return
	}
	troubled, limit := w.troubles.since(a.Sent), calmLimit
	if len(troubled) > 0 {
		limit += failoverLimit
	}
	promise := history.NotRefused
	if a.Outcome == history.Done {
		promise = NotKeptWaiting
	}
	switch overloaded := w.troubles.overloadTo != 0 && a.Ended >= w.troubles.overloadFrom; {
	case a.Outcome == history.Done && took <= limit:
	case overloaded && a.Sent < w.troubles.overloadTo+overloadLimit:
		w.counts["bystanders failed during overload"]++
	case overloaded:
		w.breach(OutlastsOverload, "%v %s", a, describeReply(reply))
	case w.mayHaveLackedMajority(t, hash, a.Sent) || w.troubles.hadTwoOf(sentTo, a.Sent):
		w.counts["bystanders failed for want of a majority"]++
	default:
		w.breach(promise, "%v %s, with %v in trouble", a, describeReply(reply), slices.Sorted(maps.Keys(troubled)))
	}
}

// mayHaveLackedMajority reports whether two members of the hash's partition, in anybody's belief, have been in trouble together since then.
func (w *world) mayHaveLackedMajority(t *table, hash uint64, since time.Duration) bool {
	members := map[string]bool{}
	for _, desc := range w.descriptors(t, hash) {
		for _, m := range desc.Members {
			members[m.Address] = true
		}
	}
	return slices.ContainsFunc(w.troubles.spans, func(s trouble) bool {
		troubled := w.troubles.at(max(s.from, since))
		maps.DeleteFunc(troubled, func(address string, _ bool) bool { return !members[address] })
		return len(troubled) > 1
	})
}

// describeReply says who refused a request, and where its last try spent its time.
func describeReply(r *wire.Reply) string {
	t := r.Timing
	if t == nil {
		return fmt.Sprintf("%v before any shard saw it", r.Refusal)
	}
	in := func(ns int64) time.Duration { return time.Duration(ns).Round(ms) }
	return fmt.Sprintf("%v (disk full: %v) after %v queued, %v for tokens, %v for the log, and %v in jobs and on the network",
		r.Refusal, r.DiskFull, in(t.Queue), in(t.Tokens), in(t.Disk+t.Log), in(t.Network))
}

// watchLag checks a time in which the network is late, but loses nothing. No leader needs to be looked for then, or replaced.
func (w *world) watchLag(d time.Duration, partitions int) {
	const probesPerSecond = 1.5 // on each stream, which may ask about one overdue try a second
	probes := func() (n uint64) {
		for _, r := range w.routers {
			n += r.core.Stats(r.now()).Probes
		}
		return n
	}
	probesBefore, votesBefore := probes(), w.votes
	w.after(d, func() {
		if rate := float64(probes()-probesBefore) / d.Seconds() / float64(w.Nodes*w.Routers); rate > probesPerSecond {
			w.breach(QuietWhenLate, "each stream carried %.1f probes a second", rate)
		}
		if votes := w.votes - votesBefore; votes > partitions {
			w.breach(QuietWhenLate, "%d partitions asked for %d votes", partitions, votes)
		}
	})
}
