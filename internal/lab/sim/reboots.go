package sim

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"heatsink/internal/lab/history"
	"heatsink/internal/rpc/wire"
)

// Seeds from firstRebootSeed on have planned reboots, and copies of the disks that those have sealed. One in three is reshaped all the time.
const firstRebootSeed = 42_000_000_000

// What a planned reboot promises.
const (
	RebootServes history.Promise = "a node counts at once after a planned reboot, though a peer is dead"
	SealsAreTrue history.Promise = "no seal is confirmed once a later run has taken part"
)

// reboots plays those seeds: first any faults at all, and then planned reboots beside a machine that stays down.
type reboots struct {
	w *world
	f *faults
}

func (r reboots) play() {
	w := r.w
	planned, betrayal := fault{"planned reboot", r.planned}, fault{"sealed copy", r.betray}
	w.faults = r.f
	r.f.schedule([]fault{planned, planned, betrayal, betrayal, betrayal})
	if w.oneIn(2) {
		r.f.schedule(r.f.drawKinds())
	}
	w.runFor(faultsEnd)
	r.f.end()
	if w.await(Recovers, w.unsettled) {
		r.besideTheDead()
	}
}

func (r reboots) besideTheDead() {
	w := r.w
	w.runFor(time.Second)
	dead := w.machines[0]
	w.log("FAULT %s stays down", dead.address)
	dead.crash(w.oneIn(2))
	dead.staysDown = true
	w.troubles.add(w.machines...)
	undo := []func(){func() { dead.staysDown = false }, dead.start}
	if w.oneIn(2) {
		for _, m := range w.machines {
			undo = append(undo, r.f.cutBothWays(m.host, w.control.host))
		}
	}
	for range 3 {
		w.runFor(w.between(0, 3*time.Second))
		m := pick(w, w.machines[1:]...)
		halt := r.shutDown(m)
		w.runFor(time.Second)
		halt(true)
		w.runFor(w.between(0, 3*time.Second))
		m.start()
		w.awaitService(RebootServes)
	}
	together(undo...)()
}

// shutDown begins what a node does on SIGUSR1, and returns the rest of it. That may come at any moment, as the node's patience may end.
func (r reboots) shutDown(m *machine) (halt func(reboot bool)) {
	w, p := r.w, m.process
	w.log("%s begins to stop for a reboot", m.address)
	p.stopping = true
	p.tellConditions()
	p.after(w.between(0, 300*ms), func() {
		w.every(w.around(25*ms), func() bool {
			for _, k := range p.workers {
				k.post(func() { k.shard.AskForSeals() })
			}
			return !p.ended
		})
	})
	return func(reboot bool) {
		if m.process != p {
			return
		}
		m.mark = nil
		for _, k := range p.workers {
			w.counts["seals written"] += k.shard.Seal()
		}
		if r.f.ended || !w.oneIn(8) { // or else it crashes first
			m.disk.Sync()
		}
		m.crash(reboot)
	}
}

// planned leaves a copy of the sealed disk for the fault "old disk". The machine may fail to reboot after all.
func (r reboots) planned(f *faults, m *machine) func() {
	if m.process == nil {
		return nil
	}
	halt := r.shutDown(m)
	return func() {
		halt(!r.w.oneIn(3))
		m.backUp()
		f.later(r.w.between(0, time.Second), m.start)
	}
}

// betray is the sequence that a sealed disk needs to do harm. A node seals its disk while one voter is away, and runs again
// with that voter while something befalls the holder. Then the sealed copy is put back, and meets only the holder.
func (r reboots) betray(f *faults, _ *machine) func() {
	w := r.w
	route := w.somePartition()
	if route == nil || !f.over() && !w.oneIn(4) {
		return nil
	}
	members := slices.Clone(route.Desc.Members)
	w.rng.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	traitor, holder, third := w.machine(members[0].Address), w.machine(members[1].Address), w.machine(members[2].Address)
	if traitor.process == nil {
		return nil
	}
	var sealed disk
	heal, halt := f.isolate(third), r.shutDown(traitor)
	troubleHolder := func() {
		heal = pick(w,
			func() func() { return f.isolate(holder) },
			func() func() { return f.cutBothWays(holder.host, traitor.host) },
			func() func() { return f.pause(holder) },
			func() func() { holder.crash(false); return holder.start },
			func() func() { return nil },
		)()
	}
	putBack := func() {
		if restart := f.swap(traitor, sealed); restart != nil {
			w.log("FAULT %s is given its sealed copy", traitor.address)
			w.counts["sealed copies put back"]++
			restart()
		}
	}
	first, second := troubleHolder, traitor.start
	if w.oneIn(2) {
		first, second = second, first
	}
	r.inTurn(
		step{700 * ms, func() { halt(w.oneIn(2)); sealed = traitor.backUp(); callOnce(&heal) }},
		step{time.Second, first},
		step{pick(w, 10*ms, 500*ms), second},
		step{300 * ms, func() {
			r.order(route.Desc, &wire.AdminOp{Kind: &wire.AdminOp_TransferToStore{TransferToStore: members[2].Store}})
		}},
		step{300 * ms, func() { r.reshape(route.Desc, members[w.rng.IntN(3)]) }},
		step{pick(w, 50*ms, 4*time.Second, 4*time.Second), func() { putBack(); callOnce(&heal); heal = f.isolate(third) }},
		step{pick(w, 50*ms, 3*time.Second), pick(w, putBack, func() {})},
		step{2 * time.Second, func() { heal() }},
	)
	return func() {}
}

// reshape may split the partition or move one of its members, so that the run in between has more to take part in.
func (r reboots) reshape(desc *wire.Descriptor, leaver *wire.Member) {
	if to := pick(r.w, r.w.machines...).process; to != nil && r.w.oneIn(2) {
		r.order(desc, &wire.AdminOp{Kind: &wire.AdminOp_Move{Move: &wire.MoveReplica{FromStore: leaver.Store, To: to.self}}})
	} else if desc.First < desc.Last {
		r.order(desc, &wire.AdminOp{Hash: desc.First + (desc.Last-desc.First)/2 + 1, Kind: &wire.AdminOp_Split{Split: &wire.Empty{}}})
	}
}

func (r reboots) order(desc *wire.Descriptor, op *wire.AdminOp) {
	op.Table, op.Hash = desc.Table, max(op.Hash, desc.First)
	r.w.orderLeader(desc, op, "orders beside a seal")
}

// A step comes at most so long after the last.
type step struct {
	within time.Duration
	do     func()
}

func (r reboots) inTurn(steps ...step) {
	if len(steps) > 0 {
		r.f.later(r.w.between(steps[0].within/8, steps[0].within), func() {
			steps[0].do()
			r.inTurn(steps[1:]...)
		})
	}
}

// A sealWatch reads the nodes' messages, and so sees a false seal even if no write is lost by it. A nil one sees nothing.
type sealWatch struct {
	descs   map[uint64]*wire.Descriptor // the first that was seen of each partition
	offers  map[uint64]sealedRange      // by number
	shown   map[uint64]shownSeal        // by the nonce of the recovery
	spoke   map[speaker]bool
	speaker []speaker // the same, in order
}

type sealedRange struct {
	by   *process
	desc *wire.Descriptor // nil if it is unknown
}

type shownSeal struct {
	by     *process
	number uint64
}

// A speaker is a run that has sent one of Raft's messages in a partition.
type speaker struct {
	run       *process
	partition uint64
}

func watchSeals(w *world) *sealWatch {
	s := &sealWatch{descs: map[uint64]*wire.Descriptor{}, offers: map[uint64]sealedRange{}, shown: map[uint64]shownSeal{}, spoke: map[speaker]bool{}}
	w.every(w.around(100*ms), func() bool {
		for _, t := range w.control.tables {
			for _, status := range w.leaders(t) {
				if desc := status.Route.Desc; s.descs[desc.Id] == nil {
					s.descs[desc.Id] = desc
				}
			}
		}
		return w.now < faultsEnd
	})
	return s
}

func (s *sealWatch) sent(by *process, m *wire.PeerMessage) {
	if s == nil {
		return
	}
	if request := m.GetRecoveryRequest(); request.GetSeal() != 0 {
		s.shown[request.Nonce] = shownSeal{by, request.Seal}
	}
	if by.incarnation.Trusted && raftpb.MessageType(m.GetRaft().GetType()) == raftpb.MsgPreVote {
		return // an operator's word lets it poll, which promises nothing and writes nothing
	}
	if who := (speaker{by, m.Partition}); m.GetRaft() != nil && !s.spoke[who] {
		s.spoke[who], s.speaker = true, append(s.speaker, who)
	}
}

func (s *sealWatch) delivering(to *process, m *wire.PeerMessage) {
	if s == nil {
		return
	}
	if offer := m.GetSealOffer(); offer != nil && s.offers[offer.Number].by == nil {
		sealed := sealedRange{by: to}
		if desc := s.descs[m.Partition]; desc != nil {
			for _, status := range inspect(to, &wire.AdminOp{Table: m.Table, Hash: desc.First, Kind: &wire.AdminOp_Describe{}}) {
				sealed.desc = status.Route.Desc
			}
		}
		s.offers[offer.Number] = sealed
	}
	if response := m.GetRecoveryResponse(); response.GetSealIntact() && s.shown[response.Nonce].by == to {
		s.checkConfirmed(to, m.Partition, s.offers[s.shown[response.Nonce].number])
	}
}

// checkConfirmed wants no run in between to have taken part in the partition, nor in one that has come out of it.
func (s *sealWatch) checkConfirmed(heir *process, partition uint64, sealed sealedRange) {
	heir.w.counts["seals confirmed"]++
	for _, who := range s.speaker {
		if who.run.machine != heir.machine || who.run == heir || who.run.started <= sealed.by.started {
			continue
		}
		desc, old := s.descs[who.partition], sealed.desc
		descends := desc != nil && old != nil && desc.Table == old.Table && desc.Generation > old.Generation && old.Range().Contains(desc.First)
		if who.partition == partition || descends {
			heir.w.breach(SealsAreTrue, "%s counts in p%04x, though its run of %v took part in p%04x", heir.self.Address, partition>>48, who.run.started, who.partition>>48)
		}
	}
}
