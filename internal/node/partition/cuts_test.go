package partition

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

func (p *part) moveTo(cut *wire.Cut) { p.apply(&wire.Command{Kind: &wire.Command_Cut{Cut: cut}}) }

func (t *table) moveTo(cut *wire.Cut) {
	for _, p := range t.parts {
		p.moveTo(cut)
	}
}

// copyAt returns the items in order, and then the names of the records.
func (t *table) copyAt(cut *wire.Cut) []string {
	var items, records []string
	for _, p := range t.parts {
		s := must(TakeSnapshot(p.disk, p.state, p.state.Desc.Range(), cut, 0))
		s.Each(func(e item.Entry, size int) bool {
			items = append(items, fmt.Sprint(e.Hash, e.Key, e.Item, size))
			return true
		})
		s.EachRecord(keyspace.All.Last, func(e item.Entry) bool { records = append(records, fmt.Sprintf("%x", []byte(e.Key))); return true })
		s.Close()
	}
	slices.Sort(records)
	return append(items, slices.Compact(records)...)
}

func TestAKeptCutOutlastsWritesExpirySplitsAndMerges(t *testing.T) {
	for seed := range uint64(20) {
		tb, rng := newTable(), rand.New(rand.NewPCG(seed, 0))
		tb.setTTL("until")
		churn := func() {
			for range 60 {
				key, until := keyOf(rng.IntN(12), rng.IntN(4)), number("until", tb.now().Unix()+rng.Int64N(10)-2)
				tb.do([]write{put(key, until), increment(key), remove(key)}[rng.IntN(3)].as(fmt.Sprint(rng.Uint64())))
				switch rng.IntN(10) {
				case 0:
					tb.split(rng.Uint64())
				case 1:
					tb.merge(rng.Uint64())
				default:
					tb.wait(time.Duration(rng.IntN(200)) * time.Millisecond)
				}
			}
		}
		want := map[*wire.Cut][]string{}
		for _, scope := range wire.CutScopes {
			tb.moveTo(&wire.Cut{Scope: scope, Number: 1, Stage: wire.Cut_KEPT}) // whose old rows must not pass for the next one's
			churn()
			cut := &wire.Cut{Scope: scope, Number: 2, Stage: wire.Cut_KEPT}
			tb.moveTo(cut)
			want[cut] = tb.copyAt(nil)
		}
		churn()
		for cut, want := range want {
			if got := tb.copyAt(cut); !slices.Equal(got, want) {
				t.Fatalf("seed %d, at %v: got %q, want %q", seed, cut, got, want)
			}
			tb.moveTo(cut.At(wire.Cut_RELEASED))
		}
		churn()
		if n := tb.stored(store.Undo); n > 0 {
			t.Fatalf("seed %d: %d keys outlast their cuts", seed, n)
		}
	}
}

func TestAMergeBringsBothSidesToTheLaterCut(t *testing.T) {
	for ahead := range 2 {
		tb, later := newTable(), &wire.Cut{Number: 2, Stage: wire.Cut_KEPT}
		writeAll := func() {
			for p := range 20 {
				tb.do(increment(keyOf(p, 0)))
			}
		}
		tb.split(1 << 63)
		tb.moveTo(&wire.Cut{Number: 1, Stage: wire.Cut_KEPT})
		writeAll()
		want := tb.copyAt(nil)
		tb.parts[ahead].moveTo(later)
		tb.merge(0)
		writeAll()
		if got := tb.copyAt(later); !slices.Equal(got, want) {
			t.Errorf("with side %d ahead: got %q, want %q", ahead, got, want)
		}
	}
}

func TestACutThatIsGoneNeverComesBack(t *testing.T) {
	cut := &wire.Cut{Number: 1, Stage: wire.Cut_KEPT}
	for _, next := range []*wire.Cut{cut.At(wire.Cut_RELEASED), {Number: 2}} {
		p := newTable().parts[0]
		for _, to := range []*wire.Cut{cut, next, cut} {
			p.moveTo(to)
		}
		if _, err := TakeSnapshot(p.disk, p.state, keyspace.All, cut, 0); !errors.Is(err, ErrCutGone) {
			t.Errorf("after %v: got %v", next, err)
		}
	}
}

func TestARetryAfterTheCutLeavesItsWritesIDInTheBackup(t *testing.T) {
	tb, cut, w := newTable(), &wire.Cut{Number: 1, Stage: wire.Cut_KEPT}, increment(key).as("early")
	tb.do(w.signed(tb.now()))
	want := tb.copyAt(nil)
	tb.moveTo(cut)
	tb.wait(12 * time.Minute)
	retry := tb.evaluate(w.signed(tb.now()).request(), unlimited, unlimited)
	if retry.Command == nil || !tb.commit(retry) {
		t.Fatal("the retry wasn't recorded again")
	}
	if got := tb.copyAt(cut); !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestAStepWhoseOldRowsWouldNotFitOneEntryIsSentBack(t *testing.T) {
	tb := newTable()
	deletes := tb.fill(60, 390<<10, func(w write) write { return remove(w.key) })
	tb.moveTo(&wire.Cut{Number: 1, Stage: wire.Cut_KEPT})
	if result, _ := tb.decide("token", deletes); result.Status != wire.StepResult_TOO_LARGE {
		t.Errorf("it is %v", result.Status)
	}
}
