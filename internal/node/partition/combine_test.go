package partition

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"heatsink/internal/data/expr"
	"heatsink/internal/rpc/wire"
)

func (p *part) contents() (pairs []string) {
	p.disk.View(Spans(p.state)).Each(func(key, value []byte) bool {
		pairs = append(pairs, fmt.Sprintf("%x=%x", key, value))
		return true
	})
	return pairs
}

func TestCombinedWritesLeaveWhatTheyWouldOneByOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		apart, together, key := newTable(), newTable(), keyOf(1, 1)
		for _, tb := range []*table{apart, together} {
			settings := tb.parts[0].state.Settings
			settings.TtlAttribute = "n"
			settings.Indexed = (&wire.Table{
				PartitionKey: &wire.KeyAttribute{Name: "p", Type: "N"}, SortKey: &wire.KeyAttribute{Name: "s", Type: "N"},
				Indexes: []*wire.Index{{Name: "by-n", SortKey: "n", SortType: "N"}},
			}).Indexed()
			tb.do(put(keyOf(2, 2), number("n", 1))) // which puts those settings in force
		}
		for round := range 3 {
			p := together.parts[0]
			basis := BasisOf(p.state, epoch.UnixMilli())
			stored, _ := p.disk.Get(Place(7, hashOf(key), key))
			row, commands := stored, []*wire.WriteCommand(nil)
			for i := range rapid.IntRange(1, 8).Draw(t, "writes") {
				w := rapid.SampledFrom([]write{
					increment(key), increment(key).when(expr.Exists, "n"), remove(key).returning(wire.Write_ALL_OLD),
					put(key, number("n", epoch.Unix()+5)).when(expr.NotExists, "n"), put(key, padding(2000)),
				}).Draw(t, "write")
				id := rapid.SampledFrom([]string{"id %d%d", "0191%d%d00-0000-7000-8000-000000000000"}).Draw(t, "ID")
				ahead := rapid.SampledFrom([]time.Duration{0, -time.Second, 10 * time.Minute}).Draw(t, "date")
				req := w.as(fmt.Sprintf(id, round, i)).signed(epoch.Add(ahead)).request()
				e := basis.Evaluate(p.disk, req, row, unlimited, unlimited)
				if commands = append(commands, e.Command); e.Command.Change != nil {
					row = e.Command.Change.Row
				}
				apart.serve(req)
			}
			together.commit(Evaluation{Command: basis.Combine(stored, commands)})
			want := apart.parts[0]
			p.state.Expiry.Earliest = want.state.Expiry.Earliest // only a bound, which states that were passed through lower too
			if !slices.Equal(p.contents(), want.contents()) || !p.state.EqualVT(want.state) {
				t.Fatalf("got\n%v\n%v\nwant\n%v\n%v", p.contents(), p.state, want.contents(), want.state)
			}
		}
	})
}

func TestASeatInACrowdTakesAboutTwentyBytes(t *testing.T) {
	p := newTable().parts[0]
	basis := BasisOf(p.state, epoch.UnixMilli())
	var commands []*wire.WriteCommand
	var row []byte
	for i := range 1000 {
		w := increment(keyOf(1, 1)).as(fmt.Sprintf("%036d", i)).signed(epoch)
		commands = append(commands, basis.Evaluate(p.disk, w.request(), row, unlimited, unlimited).Command)
		row = commands[i].Change.Row
	}
	if each := basis.Combine(nil, commands).SizeVT() / len(commands); each > 20 {
		t.Errorf("each takes %d bytes", each)
	}
}
