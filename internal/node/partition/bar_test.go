package partition

import (
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

// bar asks for a bar up to the write's date, and reports whether there now is one.
func (t *table) bar(w write) bool {
	req := w.request()
	req.Kind, req.Body, req.Bar = wire.Request_PROBE, nil, wire.Refusal_HOT_KEY
	return len(t.serve(req).Body) == 0
}

func TestABarStopsEarlierAttemptsAndNoOthers(t *testing.T) {
	for _, pause := range []time.Duration{time.Second, 12 * time.Minute} { // after which records go to the other volume
		tb := newTable()
		late := increment(key).as("a").signed(tb.now())
		expect(t, tb.bar(late), true)
		expect(t, tb.bar(late.signed(tb.now().Add(-time.Minute))), true) // which must not lower it
		tb.wait(pause)
		tb.split(hashOf(key))
		expect(t, tb.serve(late.request()).Refusal, wire.Refusal_HOT_KEY)
		expect(t, tb.do(late.as("b")), counted(1))
		expect(t, tb.do(late.signed(tb.now())), counted(2))
		expect(t, tb.do(late), counted(2)+" again")
		expect(t, tb.bar(late), false)
	}
}

func TestABarLeavesItsDateBehind(t *testing.T) {
	tb := newTable()
	late := increment(key).as("a").signed(tb.now())
	expect(t, tb.bar(late), true)
	tb.wait(2 * time.Hour)
	expect(t, tb.do(late), string(errStale))
	expect(t, tb.bar(late), false)
}
