package shipped

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"heatsink/internal/backup/archive"
	"heatsink/internal/rpc/wire"
)

// Pruning takes two steps. First a manifest lets go of what is older than a table's recovery period, by the date and also by the time
// that has been measured, so that no jump of a clock hastens it. Later, when no reader can still be working from a manifest
// that had it, the files are deleted that neither that one nor any other cluster's needs.

// keptManifests lets a reader do without one that is damaged.
const keptManifests = 4

// An Edit is what pruning has found, for a later round to record.
type Edit func(*Round)

// Expire returns the edits that let go of a manifest's old bases and windows. It deletes nothing.
func (s *Store) Expire(ctx context.Context, m *wire.ShippingManifest) (edits []Edit, err error) {
	for _, t := range m.Tables {
		periodMs := uint64(t.Table.GetRecoveryDays()) * dayMs
		old := func(elapsedMs, us uint64) bool {
			return elapsedMs+periodMs <= m.ElapsedMs && int64(us/1000+periodMs) <= m.WrittenMs
		}
		for _, w := range t.Windows {
			over := w != OpenWindow(t) && old(w.ElapsedMs, w.ToUs)
			if !over && (w.Second == nil || !old(w.Second.ElapsedMs, w.Second.FromUs)) {
				continue
			}
			marks, unread := s.baseMarks(ctx, w)
			keep := 1 + slices.IndexFunc(marks, func(b *wire.BaseMark) bool { return old(b.ElapsedMs, b.FromUs) })
			if over {
				keep = 0
			}
			// Damage among the links that are to go only leaves their bases behind.
			if unread != nil && (!errors.Is(unread, archive.ErrDamaged) || !over && keep == 0) {
				err = cmp.Or(err, unread)
			} else if over || keep > 0 {
				edits = append(edits, func(r *Round) { r.shorten(t.Table.Id, w, t.Table.GetRecoveryDays(), marks[:keep], marks[keep:]) })
			}
		}
	}
	return edits, err
}

// baseMarks returns those of a window, the newest first, as far as they can be read.
func (s *Store) baseMarks(ctx context.Context, w *wire.RecoveryWindow) (marks []*wire.BaseMark, _ error) {
	for at := w.LastBase; len(marks) < int(w.Bases); {
		link, err := s.Link(ctx, at)
		if err != nil {
			return marks, err
		}
		marks, at = append(marks, link.Base.Mark), link.PreviousBase
	}
	return marks, nil
}

// shorten does nothing if the window has other bases by now, or the table another period.
func (r *Round) shorten(id uint64, was *wire.RecoveryWindow, days uint32, kept, dropped []*wire.BaseMark) {
	t := r.entries[id]
	at := slices.IndexFunc(t.GetWindows(), func(w *wire.RecoveryWindow) bool { return w.LastBase.EqualVT(was.LastBase) && w.Bases == was.Bases })
	if at < 0 || t.Table.GetRecoveryDays() != days {
		return
	}
	w, n := t.Windows[at], len(kept)
	for _, b := range dropped { // one that has served again has successive marks
		if (n == 0 || b.Id != kept[n-1].Id) && !slices.Contains(r.next.Discarded[max(len(r.next.Discarded)-1, 0):], b.Id) {
			r.next.Discarded = append(r.next.Discarded, b.Id)
		}
	}
	if n == 0 {
		t.Windows = slices.Delete(t.Windows, at, at+1)
		return
	}
	if w.Bases, w.Oldest, w.FromUs, w.Second = uint32(n), kept[n-1], kept[n-1].FromUs, nil; n > 1 {
		w.Second = kept[n-2]
	}
}

// A Sweeper deletes files for one line. It is for one goroutine.
type Sweeper struct {
	store   *Store
	emptied map[string]bool // the batches that lie beyond one which another cluster needs
	readers []Reader        // during this sweep
}

// NewSweeper returns one that has deleted nothing.
func (s *Store) NewSweeper() *Sweeper { return &Sweeper{store: s, emptied: map[string]bool{}} }

// DeleteManifests deletes a line's earlier ones, the oldest first.
func (s *Store) DeleteManifests(ctx context.Context, line uint64) error {
	return s.deleteManifests(ctx, line, keptManifests)
}

func (s *Store) deleteManifests(ctx context.Context, line uint64, keep int) error {
	rounds, err := s.Rounds(ctx)
	for i := len(rounds[line]) - 1; i >= keep && err == nil; i-- {
		err = s.bucket.Delete(ctx, manifestName(line, rounds[line][i]))
	}
	return err
}

// A Reader is a restore that is under way. It needs its base, and the files from that base's round to one by which it had begun.
type Reader struct {
	Base  string
	Round uint64
}

// Sweep deletes what a manifest had let go of. Nobody but the readers may still be going by an earlier one of its line.
// It returns the edits that record its progress, also if the store has refused some of the work.
func (sw *Sweeper) Sweep(ctx context.Context, m *wire.ShippingManifest, readers ...Reader) (edits []Edit, err error) {
	sw.readers = readers
	heads, err := sw.store.Heads(ctx)
	if err != nil {
		return nil, err
	}
	others := slices.DeleteFunc(heads, func(h *wire.ShippingManifest) bool { return h.Line == m.Line })
	pruned, err := sw.sweepLine(ctx, m, others, m.Line, m.Round, m.Pruned)
	edits = append(edits, func(r *Round) { maps.Copy(r.next.Pruned, pruned) })
	mayPrune := map[uint64]bool{m.Line: true}
	for _, a := range m.Ancestors {
		// This cluster may be a copy, and the original only away. So its files stay for as long as it could have wanted them.
		if m.ElapsedMs < a.ElapsedMs+wire.MaxRecoveryDays*dayMs || slices.ContainsFunc(others, func(h *wire.ShippingManifest) bool { return h.Line == a.Line }) {
			continue
		}
		mayPrune[a.Line] = true
		edit, failure := sw.sweepAncestor(ctx, m, others, a)
		edits, err = append(edits, edit), cmp.Or(err, failure)
	}
	gone := map[string]bool{}
	for _, id := range m.Discarded {
		line, _, _ := originOf(id)
		inherited := slices.ContainsFunc(m.Ancestors, func(a *wire.Ancestor) bool { return a.Line == line })
		read := slices.ContainsFunc(readers, func(r Reader) bool { return r.Base == id })
		if (mayPrune[line] || !inherited) && !read && !slices.ContainsFunc(others, func(h *wire.ShippingManifest) bool { return mayNeedBase(h, id) }) {
			failure := sw.store.archive.DeleteData(ctx, id)
			gone[id], err = failure == nil, cmp.Or(err, failure)
		}
	}
	return append(edits, func(r *Round) {
		r.next.Discarded = slices.DeleteFunc(r.next.Discarded, func(id string) bool { return gone[id] })
	}), err
}

func (sw *Sweeper) sweepAncestor(ctx context.Context, m *wire.ShippingManifest, others []*wire.ShippingManifest, a *wire.Ancestor) (Edit, error) {
	end := a.Round + 2*RoundsInBatch // the rounds that failed after its last manifest may have left files too
	pruned, err := sw.sweepLine(ctx, m, others, a.Line, end, a.Pruned)
	// While another cluster has that ancestor, both must know what they share.
	done := err == nil && !slices.ContainsFunc(slices.Collect(maps.Values(pruned)), func(round uint64) bool { return round <= a.Round }) &&
		!slices.ContainsFunc(others, func(h *wire.ShippingManifest) bool { return sharedRounds(h, a.Line) > 0 })
	if done {
		err = sw.store.deleteManifests(ctx, a.Line, 0)
	}
	return func(r *Round) {
		at := slices.IndexFunc(r.next.Ancestors, func(b *wire.Ancestor) bool { return b.Line == a.Line })
		if at >= 0 && done && err == nil {
			r.next.Ancestors = slices.Delete(r.next.Ancestors, at, at+1)
		} else if at >= 0 {
			r.next.Ancestors[at].Pruned = pruned
		}
	}, err
}

// sweepLine deletes a line's batches that end by some round, and returns where each shelf then begins.
func (sw *Sweeper) sweepLine(ctx context.Context, m *wire.ShippingManifest, others []*wire.ShippingManifest, line, end uint64, from map[uint32]uint64) (_ map[uint32]uint64, err error) {
	pruned := maps.Clone(from)
	for _, shelf := range slices.Sorted(maps.Keys(from)) {
		type rounds struct{ first, last uint64 }
		var needed []rounds
		for _, h := range others {
			needed = append(needed, rounds{firstNeeded(h, shelf), sharedRounds(h, line)})
		}
		for _, r := range sw.readers {
			_, first, _ := originOf(r.Base)
			needed = append(needed, rounds{first, r.Round})
		}
		until, unbroken := min(firstNeeded(m, shelf), m.Round, end), true
		for first := from[shelf] / RoundsInBatch * RoundsInBatch; first+RoundsInBatch <= until; first += RoundsInBatch {
			if slices.ContainsFunc(needed, func(n rounds) bool { return n.last > 0 && n.first < first+RoundsInBatch && first <= n.last }) {
				unbroken = false
				continue
			}
			folder := batchFolder(line, shelf, first)
			if !sw.emptied[folder] {
				if failure := sw.store.archive.DeleteFolder(ctx, folder); failure != nil {
					err = cmp.Or(err, failure)
					break
				}
			}
			if delete(sw.emptied, folder); unbroken {
				pruned[shelf] = first + RoundsInBatch
			} else {
				sw.emptied[folder] = true
			}
		}
	}
	return pruned, err
}

// firstNeeded returns the earliest round whose files on a shelf the manifest may lead to.
func firstNeeded(m *wire.ShippingManifest, shelf uint32) uint64 {
	first := uint64(math.MaxUint64)
	for _, t := range m.Tables {
		if len(t.Windows) > 0 && (shelf == LinkShelf || t.Shelves&(1<<shelf) != 0) {
			first = min(first, t.Windows[0].Oldest.FirstRound)
		}
	}
	return first
}

// sharedRounds returns the last round of a line whose files a manifest may lead to, or zero.
func sharedRounds(m *wire.ShippingManifest, line uint64) uint64 {
	if m.Line == line {
		return math.MaxUint64
	}
	for _, a := range m.Ancestors {
		if a.Line == line {
			return a.Round
		}
	}
	return 0
}

func mayNeedBase(m *wire.ShippingManifest, id string) bool {
	line, round, table := originOf(id)
	t := Find(m, table)
	if round > sharedRounds(m, line) || len(t.GetWindows()) == 0 {
		return false
	}
	_, oldest, _ := originOf(t.Windows[0].Oldest.Id)
	return oldest <= round
}
