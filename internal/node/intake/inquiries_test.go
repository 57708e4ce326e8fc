package intake

import (
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

// inquire has each router send what it wants to, but for the gap, for 4 s. It returns the batches that only inquired in the last 2 s, a second.
func inquire(r *InquiryRation, from time.Duration, wants []time.Duration, othersEach time.Duration) (lone int, gap time.Duration) {
	inquiry := &wire.RequestBatch{Requests: []*wire.Request{{Kind: wire.Request_INQUIRY}}}
	other := &wire.RequestBatch{Requests: []*wire.Request{{Kind: wire.Request_INQUIRY}, {Kind: wire.Request_GET}}}
	routers, next := make([]Inquirer, len(wants)), make([]time.Duration, len(wants))
	for now := from; now < from+4*time.Second; now += 100 * time.Microsecond {
		var told wire.ReplyBatch
		r.Tell(&told)
		if gap = time.Duration(told.InquiryGapNs); now%othersEach == 0 {
			r.Hear(now, new(Inquirer), other)
		}
		for i, every := range wants {
			if now >= max(next[i], from+every*time.Duration(i)/time.Duration(len(wants))) {
				r.Hear(now, &routers[i], inquiry)
				if next[i] = now + max(every, gap); now >= from+2*time.Second {
					lone++
				}
			}
		}
	}
	return lone / 2, gap
}

func alike(routers int, every time.Duration) (wants []time.Duration) {
	for range routers {
		wants = append(wants, every)
	}
	return wants
}

func TestInquiriesAreRationed(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		wants       []time.Duration
		othersEach  time.Duration
		least, most int
		longest     time.Duration
	}{
		"too few to matter":      {alike(100, 500*ms), 10 * ms, 200, 200, 0},
		"from 8 routers":         {alike(8, ms), 10 * ms, 350, 450, wire.InquiryWait},
		"from 24, with no 503":   {alike(24, ms), 10 * ms, 1100, 1300, wire.InquiryWait},
		"from 32":                {alike(32, ms), 10 * ms, 350, 450, 100 * ms},
		"from 200":               {alike(200, 10*ms), 10 * ms, 350, 450, 600 * ms},
		"on a busy node":         {alike(200, 10*ms), ms / 10, 4500, 5500, 50 * ms},
		"one uses what is spare": {append(alike(100, time.Second), ms), 10 * ms, 350, 450, 10 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			var r InquiryRation
			if lone, gap := inquire(&r, time.Second, c.wants, c.othersEach); lone < c.least || lone > c.most || gap > c.longest {
				t.Errorf("%d came a second, with a gap of %v", lone, gap)
			}
			if _, gap := inquire(&r, 5*time.Second, nil, c.othersEach); gap != 0 {
				t.Errorf("the gap was still %v after they had ended", gap)
			}
		})
	}
}
