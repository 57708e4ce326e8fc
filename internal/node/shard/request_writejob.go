package shard

import (
	"slices"
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/fairness/admission"
	"heatsink/internal/fairness/queue"
	"heatsink/internal/node/partition"
	"heatsink/internal/node/store"
	"heatsink/internal/node/store/cached"
	"heatsink/internal/rpc/wire"
)

const (
	// maxWritesPerJob is about as many small writes as a short job gets through.
	maxWritesPerJob = 16
	// A crowd's job may do crowdFactor times as much, which takes a few milliseconds.
	crowdFactor = 64
	// It takes no more writes once its entry has about maxEntryBytes. So under any ceiling, no entry is much larger than a lone write's can be.
	maxEntryBytes = 256 << 10
)

// A writeJob evaluates the first writes to one item, or a crowd's writes to the items of one key.
type writeJob struct {
	Job
	l *leadership
	holding

	combined bool // its writes share one log entry, and otherwise each has its own
	together bool // they are a team's, and share one too
	basis    partition.Basis
	items    []itemWrites
	first    [1]itemWrites // spares most jobs an allocation
	writes   int
	dearest  uint32        // price among them
	gap      time.Duration // until its crowd's next job

	ran   bool
	entry *wire.WriteCommand // that they share; nil if there is nothing to log
}

// itemWrites is a job's writes to one item. Each is evaluated on the result of the last.
type itemWrites struct {
	queue     *itemQueue
	item      cached.Lookup
	lock      *wire.Lock
	saved     uint32 // see partition.Basis.AddUndo
	straddled uint32 // see partition.Item
	hot       bool   // see partition.Basis.HotKey
	calls     []*call
	paid      []uint32

	before      []byte                 // the row that they start from
	evaluations []partition.Evaluation // of the first so many calls
}

func newWriteJob(l *leadership, combined bool) *writeJob {
	j := &writeJob{l: l, combined: combined}
	j.items = j.first[:0]
	return j
}

// scale is how many short jobs' work it may do.
func (j *writeJob) scale() int {
	if j.combined {
		return crowdFactor
	}
	return 1
}

// take adds as many of a queue's writes as there is room for.
func (j *writeJob) take(q *itemQueue) {
	it := itemWrites{queue: q, calls: q.take(j.scale()*maxWritesPerJob-j.writes, j.combined)}
	if len(it.calls) == 0 {
		q.release()
		return
	}
	for _, c := range it.calls {
		it.paid, j.dearest = append(it.paid, c.ticket.Units), max(j.dearest, c.ticket.Units)
	}
	j.items, j.writes = append(j.items, it), j.writes+len(it.calls)
}

// handOut has the job run, if it has taken any writes.
func (j *writeJob) handOut() {
	if j.writes == 0 {
		return
	}
	l := j.l
	st := l.g.replica.State()
	j.Job, j.holding, j.basis = jobFor(j.items[0].calls[0], j), holdingOf(l.g), partition.BasisOf(st, l.s.host.wallClock(st.Desc))
	if j.Long = j.writes > maxWritesPerJob; j.combined {
		j.basis.WillCombine()
	}
	j.basis.LatestWallMs = l.s.host.latestWallClock(st.Desc)
	j.basis.DisksFull = !l.g.replica.AsLeader().HasRoom(wire.Fullness_FULL)
	j.basis.Backlog = l.g.table.feeder.Backlog()
	for i := range j.items {
		it := &j.items[i]
		if it.item.Key = it.queue.place; st.Transactions != nil || it.queue.locking > 0 {
			it.lock = l.locks.logged(it.queue.place)
		}
		it.hot = j.basis.Backlog != nil && admission.Hot(l.s.now, l.g.table.admission, it.calls[0].req.Hash)
		if j.basis.KeepsCut() {
			it.saved, it.straddled = it.queue.saved(st.Fence), it.straddledNow()
		}
		if it.item.Value, it.item.Known = it.queue.logged(st.Fence); !it.item.Known {
			l.s.host.disk.Begin(&it.item)
		}
	}
	l.s.jobs = append(l.s.jobs, &j.Job)
}

func (it *itemWrites) straddledNow() uint32 {
	scopes, _ := it.queue.w.l.cutter.straddler(it.calls[0].req.Hash)
	return scopes
}

// crossesCut reports whether the writes were evaluated to be in a backup, though others to their key may since have been hidden from it.
func (it itemWrites) crossesCut() bool { return it.straddled != 0 && it.straddled != it.straddledNow() }

func (it *itemWrites) start() partition.Item {
	return partition.Item{Row: it.before, Lock: it.lock, Straddled: it.straddled}
}

// run goes on until the job has done its share of work. Only the first write may take it beyond that.
func (j *writeJob) run(disk store.Reader, effort int) bool {
	if j.together {
		return teamJob{j}.run(disk, effort)
	}
	share := j.scale() * shortEffort
	work := allowance{next: effort, left: min(effort, share), bytes: maxEntryBytes}
	whole := true
	for i := range j.items {
		whole = j.items[i].evaluate(disk, &j.basis, &work) && whole
	}
	if len(j.items[0].evaluations) == 0 || !whole && effort < share {
		return false
	}
	j.addUndo(disk)
	if j.combined {
		j.combine()
	}
	j.ran = true
	return true
}

// isLight takes one item's plain writes, if its row is at hand. Steps and cuts read more.
func (j *writeJob) isLight() bool {
	it, isStep := &j.items[0], func(c *call) bool { return c.req.Step != nil }
	return !j.combined && !j.together && it.item.Known && !j.basis.KeepsCut() && !slices.ContainsFunc(it.calls, isStep)
}

func (j *writeJob) forget() { j.ran = false }

// An allowance is what a job may yet do.
type allowance struct {
	next, left int // effort: on its next write, and on all of them
	bytes      int // to log
}

func (a *allowance) spent() bool { return a.left <= 0 || a.bytes <= 0 }

// evaluate reports whether the allowance covered all the writes.
func (it *itemWrites) evaluate(disk store.Reader, basis *partition.Basis, work *allowance) bool {
	if it.evaluations = it.evaluations[:0]; work.spent() {
		return false
	}
	it.before, basis.HotKey = it.item.From(disk), it.hot
	work.bytes -= basis.UndoBytes(it.before)
	state, changeBytes := it.start(), 0
	for i, c := range it.calls {
		e := basis.EvaluateOn(disk, c.req, state, it.paid[i], work.next)
		if e.Effort > work.next {
			break
		}
		if change := e.Command.GetChange(); change != nil {
			size := change.SizeVT() - len(change.Patches) // only the last is logged, but with the patches of all
			changeBytes, work.bytes = size, work.bytes+changeBytes-size-len(change.Patches)
		}
		state, it.evaluations = state.After(e.Command), append(it.evaluations, e)
		work.left, work.bytes = work.left-e.Effort, work.bytes-len(e.Command.GetResult())
		if work.spent() {
			break
		}
		work.next = work.left
	}
	return len(it.evaluations) == len(it.calls)
}

// addUndo follows the last change to the job's evaluations.
func (j *writeJob) addUndo(disk store.Reader) {
	if j.basis.KeepsCut() {
		for _, it := range j.items {
			j.basis.AddUndo(disk, it.start(), it.saved, it.evaluations)
		}
	}
}

// commands yields what each write would log by itself.
func (it *itemWrites) commands(yield func(*wire.WriteCommand) bool) {
	for _, e := range it.evaluations {
		if e.Command != nil && !yield(e.Command) {
			return
		}
	}
}

func (j *writeJob) combine() {
	for i := range j.items {
		it := &j.items[i]
		writes := slices.Collect(it.commands)
		if len(writes) == 0 {
			continue
		}
		if cmd := j.basis.Combine(it.before, writes); j.entry == nil {
			j.entry = cmd
		} else {
			j.entry.OtherItems = append(j.entry.OtherItems, cmd)
		}
	}
}

func (j *writeJob) finish() {
	l := j.l
	for i := range j.items {
		l.s.host.disk.End(&j.items[i].item)
	}
	if !j.holds() || j.together && !j.ran || j.basis.KeepsCut() && slices.ContainsFunc(j.items, itemWrites.crossesCut) {
		j.discard()
		return
	}
	for i := range j.items {
		it := &j.items[i]
		if !j.ran { // it may have made a start as a short job
			it.evaluations = nil
		}
		q, n := it.queue, len(it.evaluations)
		it.calls, q.waiting = it.calls[:n], slices.Insert(q.waiting, 0, it.calls[n:]...)
	}
	l.writes.evaluated = append(l.writes.evaluated, j)
	l.s.runQueue.add(l.g)
}

// holds reports whether the job's results may be used. A change of fence after this is caught when they apply.
func (j *writeJob) holds() bool {
	l := j.l
	return l.g.lead == l && !l.stranded && l.open() && j.lasts() && j.basis.Fence == l.g.replica.State().Fence
}

// discard sends the job's calls back to the start.
func (j *writeJob) discard() {
	for _, it := range j.items {
		it.queue.release()
		j.l.reroute(it.calls)
	}
}

// redo has the job's calls evaluated again, and reports true, if a sweep may have deleted
// an item that it started from, or if one of them has had its reply or been banned meanwhile.
func (j *writeJob) redo() bool {
	ended := func(c *call) bool { return c.told || j.l.open() && j.l.bans.judge(c).stopped }
	if !slices.ContainsFunc(j.items, func(it itemWrites) bool { return it.queue.overtaken || slices.ContainsFunc(it.calls, ended) }) {
		return false
	}
	j.putBack()
	return true
}

// putBack returns the job's calls to the head of their queues.
func (j *writeJob) putBack() {
	if j.together {
		j.discard()
		return
	}
	for _, it := range j.items {
		it.queue.waiting = slices.Insert(it.queue.waiting, 0, it.calls...)
		it.queue.release()
	}
}

// payForEntry charges the ceiling for a crowd's entry: a unit for each KiB, and at least one. Results that are replayed count as read.
// If there is no room for that, it reports false, and as a rule the writes start again as lone ones, of which admission refuses most.
func (j *writeJob) payForEntry() bool {
	l, units := j.l, float64(pricedBytes(j.entry))/item.WriteUnitBytes
	tickets := make([]*admission.Ticket, 0, j.writes)
	var prices float64
	for _, it := range j.items {
		for i, e := range it.evaluations {
			if !e.Underpaid {
				tickets, prices = append(tickets, &it.calls[i].ticket), prices+float64(it.paid[i])
			}
			if e.Replayed {
				units += float64(len(e.Body)) / item.ReadUnitBytes
			}
		}
	}
	if len(tickets) == 0 {
		return true
	}
	req := tickets[0].Handle.(*call).req
	l.writes.crowds.of(req.Hash).learn(j.entry, units, prices)
	units = max(1, units)
	if admission.PayForEntry(l.s.now, l.g.table.admission, req.Hash, tickets, units) {
		l.s.sharing.offered(l.g, req, units)
		return true
	}
	// A new leader's ceiling starts empty. What a small entry lacks will soon come, and lone writes would need far more.
	if units < 2 && l.s.now-tickets[0].Handle.(*call).arrived < queue.HotPatience {
		j.putBack()
		return false
	}
	for _, tk := range tickets {
		c := tk.Handle.(*call)
		if c.combines, c.leftCrowd = false, true; tk.Deferred > 0 {
			c.admitter.Finish(l.s.now, tk, 0)
			c.admitter = nil
			c.moveTo(checked)
		}
	}
	j.discard()
	return false
}

// pricedBytes leaves out what an entry, which may be nil, holds for a backup, since that must get no write refused.
// A lone write's patch is free, and may double its entry. So may a crowd's.
func pricedBytes(entry *wire.WriteCommand) int {
	if entry == nil {
		return 0
	}
	bytes, patches := entry.SizeVT(), 0
	for it := range entry.Items {
		bytes, patches = bytes-it.Undo.SizeVT(), patches+len(it.Change.GetPatches())
	}
	return max(bytes-patches, bytes/2)
}

// propose logs together all that has been evaluated since the group's last turn.
func (w *writeQueues) propose() {
	l, jobs := w.l, slices.DeleteFunc(w.evaluated, func(j *writeJob) bool { return j.redo() || j.combined && !j.payForEntry() })
	w.evaluated = nil
	var commands []*wire.Command
	add := func(cmd *wire.WriteCommand) bool {
		commands = append(commands, &wire.Command{Proposal: l.s.nextProposal(), Kind: &wire.Command_Write{Write: cmd}})
		return true
	}
	for _, j := range jobs {
		if j.entry != nil {
			add(j.entry)
		} else {
			j.items[0].commands(add)
		}
	}
	proposed := len(commands) == 0 || l.dater.date(commands...) && l.g.replica.AsLeader().Propose(l.s.now, commands...)
	for _, j := range jobs {
		if proposed {
			commands = j.logged(commands)
		} else {
			j.discard()
		}
	}
}

// logged takes the job's commands from the front of those that have been proposed, and returns the rest.
func (j *writeJob) logged(commands []*wire.Command) []*wire.Command {
	l, own, before := j.l, 0, len(j.l.proposed)
	for _, it := range j.items {
		for i, e := range it.evaluations {
			c := it.calls[i]
			if e.NoRoom {
				l.s.refuseForRoom(l.g, c)
				continue
			}
			if e.Command == nil {
				l.s.written(c, true, result{l.g.name.Partition, e.Outcome})
				continue
			}
			if own == 0 || j.entry == nil {
				own++
			}
			if it.queue.unapplied = append(it.queue.unapplied, e.Command); e.Command.Lock != nil || e.Command.Unlock {
				it.queue.locking++
			}
			l.sweep.wrote(e.Command)
			l.comparer.wrote(it.queue.place, e.Command)
			if it.queue.twinIsNext(c.req) {
				l.s.answer(c, result{l.g.name.Partition, e.Outcome})
				continue
			}
			c.moveTo(logged)
			c.crowdGap = j.gap
			l.impatience.begin(c)
			c.watch.enterWrite(l.s)
			l.proposed = append(l.proposed, proposal{id: commands[own-1].Proposal, call: c, outcome: e.Outcome})
			if e.Command.Unlock {
				l.locks.wake(string(it.queue.place))
			}
		}
		it.queue.release()
	}
	if writes := len(l.proposed) - before; writes > own {
		l.s.stats.Combined.Entries++
		l.s.stats.Combined.Writes += uint64(writes)
	}
	return commands[own:]
}
