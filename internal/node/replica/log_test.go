package replica

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	"pgregory.net/rapid"

	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

func TestTheLogAgreesWithTheLibrarysOwn(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		disk, model, term := newHost(), raft.NewMemoryStorage(), uint64(1)
		l := openLog(disk, Name{}, &wire.ReplicaRecord{})
		anyIndex := func(t *rapid.T) uint64 { return rapid.Uint64Range(l.record.Truncated, l.last.index).Draw(t, "index") }
		add := func(t *rapid.T, after uint64) {
			more := entries(term, after, rapid.IntRange(1, 4).Draw(t, "entries"), 1)
			l.append(more)
			must(model.Append(more))
		}
		t.Repeat(map[string]func(*rapid.T){
			"append":    func(t *rapid.T) { add(t, l.last.index) },
			"overwrite": func(t *rapid.T) { term++; add(t, anyIndex(t)) },
			"release":   func(t *rapid.T) { l.release(anyIndex(t)) },
			"reopen":    func(*rapid.T) { l = openLog(disk, Name{}, l.record) },
			"cut": func(t *rapid.T) {
				to := anyIndex(t)
				l.release(to)
				l.cut(to)
				_ = model.Compact(to)
			},
			"": func(t *rapid.T) {
				for i := range l.last.index + 2 {
					got, gotErr := l.Term(i)
					if want, err := model.Term(i); got != want || gotErr != err {
						t.Fatalf("entry %d has term %d (%v), want %d (%v)", i, got, gotErr, want, err)
					}
				}
				for from := l.record.Truncated + 1; from <= l.last.index; from++ {
					got, _ := l.Entries(from, l.last.index+1, math.MaxUint64)
					want, _ := model.Entries(from, l.last.index+1, math.MaxUint64)
					if len(got) != len(want) || got[0].GetTerm() != want[0].GetTerm() || got[0].GetIndex() != from {
						t.Fatalf("from %d it has %v, want %v", from, got, want)
					}
				}
			},
		})
	})
}

func TestALogIsCutOnlyWhenThatIsWorthwhile(t *testing.T) {
	disk := newHost()
	disk.limits.Cut, disk.limits.Spare = 100, 10
	l := openLog(disk, Name{}, &wire.ReplicaRecord{})
	l.append(entries(1, 0, 300, 1))
	for _, step := range []struct{ applied, wanted, cutTo uint64 }{{109, 300, 0}, {300, 99, 0}, {300, 150, 150}, {300, 300, 290}} {
		if l.trim(step.applied, step.wanted); l.record.Truncated != step.cutTo {
			t.Errorf("%+v: it is cut to %d", step, l.record.Truncated)
		}
	}
}

func TestUnappliedEntriesTakeBoundedMemory(t *testing.T) {
	const size = 1 << 20
	l := openLog(newHost(), Name{}, &wire.ReplicaRecord{})
	for range 3 * maxTailBytes / size / 2 {
		l.append(entries(1, l.last.index, 1, size))
	}
	if first, err := l.Entries(1, 2, 0); len(l.tail)*size > maxTailBytes || err != nil || len(first[0].Data) != size {
		t.Errorf("%d entries are in memory; reading the first: %v", len(l.tail), err)
	}
}

type quotingBatch struct {
	store.Batch
	key, value []byte
}

func (q *quotingBatch) SetJoined([]byte, ...[]byte) { panic("a log has no joined values") }

func (q *quotingBatch) QuoteFrom(key, head, data []byte) {
	q.key, q.value = key, slices.Concat(head, data)
}

// The store ignores an offer that differs from what it holds, and would then write every item twice.
func TestAnEntryIsOfferedForQuotingAsItIsStored(t *testing.T) {
	disk := newHost()
	q := &quotingBatch{Batch: disk.batch}
	disk.batch = q
	l, logged := openLog(disk, Name{}, &wire.ReplicaRecord{}), entries(300, 0, 1, store.MinQuoted)
	l.append(logged)
	l.offerToQuote(logged[0])
	if stored, _ := q.Get(l.key(1)); !bytes.Equal(q.key, l.key(1)) || !bytes.Equal(q.value, stored) {
		t.Errorf("%x was offered under %x, and %x is stored", q.value, q.key, stored)
	}
}
